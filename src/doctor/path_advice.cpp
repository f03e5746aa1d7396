#include <fmt/format.h>

#include <algorithm>

#include "doctor/advice.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

// Smaller differences of delay come from the hosts.
constexpr Duration kDelayResolution = 100us;
// Two equally likely routers are both seen in this many answers, 97 times in 100. Linux gives no more at once.
constexpr int kEnoughAnswers = 6;

std::vector<Port> ports_where(const Direction& direction, bool answered) {
  std::vector<Port> chosen;
  std::ranges::copy_if(direction.ports, std::back_inserter(chosen),
                       [&](const Port& port) { return (port.answered > 0) == answered; });
  return chosen;
}

/// If the dead ports all lie outside the span of the working ones, returns that span. A hash scatters its victims.
std::optional<std::pair<int, int>> passing_range(const Direction& direction) {
  constexpr size_t kTooFewToTell = 3;
  std::vector<int> working;
  std::vector<int> dead;
  for (size_t i = 1; i < direction.ports.size(); ++i) {
    (direction.ports[i].answered > 0 ? working : dead).push_back(direction.ports[i].number);
  }
  if (std::min(working.size(), dead.size()) < kTooFewToTell) return std::nullopt;
  const std::pair range(std::ranges::min(working), std::ranges::max(working));
  const bool scattered = std::ranges::any_of(dead, [&](int port) { return range.first < port && port < range.second; });
  return scattered ? std::nullopt : std::optional(range);
}

Finding judge_ports(const Direction& direction) {
  const std::vector<Port> dead = ports_where(direction, false);
  const size_t total = direction.ports.size();
  if (dead.empty() && total == 1) return {"ports", Verdict::note, "Only one port may be used, so a flow has one path."};
  if (dead.empty()) return {"ports", Verdict::ok, fmt::format("All {} source ports work.", total)};

  const std::string open_ports =
      "Let UDP pass between the hosts from any port to any port, or open one range and set " +
      setting("ports", "FIRST-LAST") + ".";
  if (dead.size() == total) {
    return {"ports", Verdict::change,
            "No source port gets an answer, so this host cannot send data. Nothing else was measured this way.",
            open_ports};
  }
  if (2 * direction.probes_answered() < direction.probes_sent()) {
    return {"ports", Verdict::change,
            fmt::format("{} of {} source ports get no answer. The others lose most probes or answers too, so the cause "
                        "need not lie with those ports.",
                        dead.size(), total),
            "Remove the loss, which may be a rate limit on UDP, and run the doctor again."};
  }
  if (dead.size() + 1 == total && direction.ports.front().answered > 0) {
    return {"ports", Verdict::change,
            fmt::format("Only the listening port, {}, works, as behind a firewall. A flow has one path.",
                        direction.ports.front().number),
            open_ports};
  }
  std::vector<int> numbers(dead.size());
  std::ranges::transform(dead, numbers.begin(), &Port::number);
  std::ranges::sort(numbers);
  const auto unanswered = std::ranges::count_if(dead, &Port::arrived);
  const std::string text =
      fmt::format("{} of {} source ports fail: {} on the way there, and {} on the way back. They are {}.", dead.size(),
                  total, std::ssize(dead) - unanswered, unanswered, fmt::join(numbers, ", "));
  if (const auto range = passing_range(direction)) {
    return {"ports", Verdict::change,
            fmt::format("{} All from {} to {} work, as behind a firewall that passes a range.", text, range->first,
                        range->second),
            "Set " + setting("ports", fmt::format("{}-{}", range->first, range->second)) +
                ", or to the firewall's whole range."};
  }
  return {"ports", Verdict::change, text + " They are scattered, as when one of several ECMP paths is dead.",
          "Flows avoid such ports, but other traffic cannot. Find the link or switch with "
          "`traceroute -U --sport=SOURCE_PORT -p LISTENING_PORT PEER`."};
}

/// Counts the sets of ports that differ in their number of routers, or clearly in their delay.
int distinct_delays(std::vector<Port> working, Duration jitter) {
  std::ranges::sort(working, {}, [](const Port& port) { return std::pair(port.routers, port.extra_delay); });
  int groups = 1;
  for (size_t i = 1; i < working.size(); ++i) {
    const Duration gap = working[i].extra_delay - working[i - 1].extra_delay;
    groups += working[i].routers != working[i - 1].routers || gap > std::max(kDelayResolution, jitter) ? 1 : 0;
  }
  return groups;
}

Finding judge_multipath(const Direction& direction, const std::vector<Port>& working) {
  const auto [shortest, longest] = std::ranges::minmax(working, {}, &Port::routers);
  int paths = distinct_delays(working, direction.jitter);
  const bool delays_differ = paths > 1;
  // The last of several routers is left out. Linux answers from the address of its way back, of which it may have many.
  const std::vector<Hop>& hops = direction.hops;
  for (size_t i = 0; i < hops.size() - (hops.size() > 1 ? 1 : 0); ++i) paths = std::max(paths, hops[i].routers);
  if (paths > 1) {
    std::string text = fmt::format("Source ports take at least {} different paths.", paths);
    if (delays_differ) {
      text += fmt::format(" They cross {} to {} routers, and the slowest takes {} longer.", shortest.routers,
                          longest.routers, to_string(std::ranges::max(working, {}, &Port::extra_delay).extra_delay));
    }
    return {"paths", Verdict::ok, text};
  }
  const auto is_one_router = [](const Hop& hop) { return hop.answers >= kEnoughAnswers && hop.routers == 1; };
  const bool is_one_route = std::ssize(hops) == longest.routers && std::ranges::all_of(hops, is_one_router);
  if (longest.routers == 0 || !is_one_route) {
    return {"paths", Verdict::unknown,
            fmt::format("The paths cannot be counted: every port has the same delay, and {}.",
                        longest.routers == 0 ? "no router is visible between the hosts"
                                             : "the routers' answers to a traceroute do not settle it")};
  }
  if (longest.routers == 1) return {"paths", Verdict::ok, "One router lies between the hosts."};
  return {"paths", Verdict::note,
          fmt::format("Every source port that was traced crosses the same {} routers. Parallel links between two "
                      "routers would not show.",
                      longest.routers),
          "If there are other paths, make ECMP hash on UDP ports. On a Linux router, run "
          "`sysctl -w net.ipv4.fib_multipath_hash_policy=1`, or the same under net.ipv6."};
}

Finding judge_loss(const Direction& direction) {
  const int sent = direction.probes_sent();
  const int lost = direction.probes_lost();
  std::string text = fmt::format("The working ports lost {} of {} probes, without any load.", lost, sent);
  const std::string remedy =
      "Look for errors and drops with `ip -s link` and in the switches' counters, and for a rate limit on UDP.";
  const PacketKinds kinds = direction.kinds.value_or(PacketKinds());
  const bool lost_only_full = kinds.full_lost > 0 && kinds.plain_lost == 0;
  if (lost_only_full || kinds.loses_full_packets())
    text += fmt::format(" Of {} full packets, they lost {}.", kinds.sent, kinds.full_lost);
  if (kinds.loses_full_packets()) return {"loss", Verdict::change, text, remedy};
  if (lost == 0 && !lost_only_full) return {"loss", Verdict::ok, text};
  if (lost <= 1 || lost < kHeavyLoss * sent) return {"loss", Verdict::note, text};
  return {"loss", Verdict::change, text, remedy};
}

// Flows measure the noise and allow for it, so none calls for a change.
Finding judge_delay(const Direction& direction) {
  return {"delay", Verdict::ok,
          fmt::format("The round trip takes {}, and the delay this way varies by {}.", to_string(direction.round_trip),
                      to_string(direction.jitter))};
}

Finding judge_mtu(const End& from) {
  if (!from.outbound.mtu) return {"MTU", Verdict::unknown, "The path stopped answering during the search."};
  const auto [interface, reported, passes, narrow_ports] = *from.outbound.mtu;
  const std::string text = fmt::format("Packets of {} bytes pass.", passes.count());
  const bool is_set = from.settings.mtu > Bytes() && from.settings.mtu <= passes;
  if (passes == interface || is_set) return {"MTU", Verdict::ok, text};
  const std::string remedy =
      fmt::format("Raise the MTU along the path to {}, or run `ip link set {} mtu {}`, or set {}.", interface.count(),
                  from.host.interface, passes.count(), setting("mtu", fmt::format("{}B", passes.count())));
  if (narrow_ports == 0) {
    return {"MTU", Verdict::note,
            fmt::format("{} The route began at {}, but ICMP reports the limit, and senders follow it.", text,
                        interface.count()),
            remedy};
  }
  return {"MTU", Verdict::change,
          fmt::format("{} The route allows {}, but those vanish without an ICMP error, from {} of {} working ports. "
                      "Each sender loses some round trips to find this black hole.",
                      text, reported.count(), narrow_ports, ports_where(from.outbound, true).size()),
          remedy};
}

/// If packets of that kind are lost more often than plain ones, returns how many, as in " (5 of 100)".
std::optional<std::string> dropped_part(const Direction& direction, const Marks& marks, int PacketKinds::*lost) {
  if (!direction.kinds) return marks.arrives_as ? std::nullopt : std::optional("");
  PacketKinds kinds = *direction.kinds;
  // A small sample's plain packets may all have passed by chance.
  if (const int probes = direction.probes_sent(); probes > 0)
    kinds.plain_lost = std::max(kinds.plain_lost, kinds.sent * direction.probes_lost() / probes);
  if (marks.arrives_as && !kinds.is_excessive(kinds.*lost)) return std::nullopt;
  return fmt::format(" ({} of {})", kinds.*lost, kinds.sent);
}

Finding judge_data_dscp(const End& from, size_t working_ports) {
  const Direction& direction = from.outbound;
  const int dscp = from.settings.dscp;
  const std::string otherwise =
      fmt::format("set {}{}.", setting("dscp", "0"), from.settings.own_class ? ", and own_class too" : "");
  const auto dropped = [&](const std::string& part) -> Finding {
    return {"data", Verdict::change,
            fmt::format("Packets with DSCP {} are dropped{}, and all data carries it.", dscp, part),
            "Let that class pass, or " + otherwise};
  };
  if (direction.ports_without_class > 0)
    return dropped(fmt::format(" from {} of {} working ports", direction.ports_without_class, working_ports));
  const std::optional<Marks>& marks = direction.data_marks;
  if (!marks) return {"data", Verdict::unknown, "The path stopped answering during the check of the data's DSCP."};
  if (const auto part = dropped_part(direction, *marks, &PacketKinds::data_lost)) return dropped(*part);
  if (marks->arrives_as == dscp) return {"data", Verdict::ok, fmt::format("The data's DSCP {} arrives intact.", dscp)};
  return {"data", Verdict::change,
          fmt::format("The data's DSCP {} arrives as {}, so later switches cannot give it its class.", dscp,
                      marks->arrives_as.value_or(0)),
          fmt::format("Make the switches trust DSCP {}. If you cannot, {}", dscp, otherwise)};
}

Finding judge_dscp(const End& from) {
  const int dscp = from.settings.ack_dscp;
  const std::optional<Marks>& marks = from.outbound.marks;
  if (dscp == 0) return {"DSCP", Verdict::note, "Acks are not marked, so they wait behind data."};
  if (!marks) return {"DSCP", Verdict::unknown, "The path stopped answering during the check."};
  if (const auto part = dropped_part(from.outbound, *marks, &PacketKinds::marked_lost)) {
    return {"DSCP", Verdict::change,
            fmt::format("Packets with DSCP {} are dropped{}, and all acks carry it.", dscp, *part),
            fmt::format("Let that class pass, or set {}.", setting("ack_dscp", "0"))};
  }
  const std::string rule = fmt::format("Make the switches trust DSCP {}, and give it a higher class than 0.", dscp);
  if (marks->arrives_as != dscp) {
    return {"DSCP", Verdict::change,
            fmt::format("The acks' DSCP {} arrives as {}, so switches cannot keep acks out of the queues that data "
                        "builds.",
                        dscp, marks->arrives_as.value_or(0)),
            fmt::format("{} If you cannot, set {}.", rule, setting("ack_dscp", "0"))};
  }
  const std::string text = fmt::format("The acks' DSCP {} arrives intact.", dscp);
  const std::optional<Load>& load = from.outbound.load;
  if (!load || !load->saturated() || load->overran_receiver || !load->marked_queue || load->queue < 1ms) {
    return {"DSCP", Verdict::ok, text + " No queue was built that could show whether it has priority."};
  }
  if (*load->marked_queue < load->queue / 4) return {"DSCP", Verdict::ok, text + " It overtakes a queue of data."};
  return {"DSCP", Verdict::note, text + " It has no priority, and waits behind data.", rule};
}

}  // namespace

std::vector<Finding> judge_paths(const End& from) {
  const Direction& direction = from.outbound;
  const std::vector<Port> working = ports_where(direction, true);
  if (working.empty()) return {judge_ports(direction)};
  std::vector findings{judge_ports(direction), judge_multipath(direction, working),
                       judge_loss(direction),  judge_delay(direction),
                       judge_mtu(from),        judge_dscp(from)};
  if (from.settings.dscp != 0) findings.push_back(judge_data_dscp(from, working.size()));
  return findings;
}

}  // namespace taketurns::doctor
