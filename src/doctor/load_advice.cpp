#include <fmt/format.h>

#include "doctor/advice.h"

namespace taketurns::doctor {
namespace {

// The rate is measured to about a tenth, and other traffic lowers it.
constexpr double kRateTolerance = 1.25;
constexpr double kLossThatHidesOverflow = 0.05;

/// Returns why the load shows neither the path's rate nor its buffer, if so.
std::optional<std::string> why_inconclusive(const Direction& direction) {
  if (!direction.load) return "No load was sent.";
  const Load& load = *direction.load;
  const std::optional<PacketKinds>& kinds = direction.kinds;
  if (direction.probes_lost() > kLossThatHidesOverflow * direction.probes_sent() ||
      (kinds && kinds->full_lost > kLossThatHidesOverflow * kinds->sent))
    return "The path loses too much without load.";
  if (load.was_interrupted) return "The doctor kept losing its core while it sent the load.";
  if (load.saturated() && !load.overran_receiver) return std::nullopt;
  return fmt::format("The path carries at least {}. The doctor's one {} thread could not fill it.",
                     to_string(load.delivery_rate), load.overran_receiver ? "receiving" : "sending");
}

// Flows find a path's rate by themselves, so only a stated rate that holds them below it calls for a change.
Finding judge_rate(const End& from, const std::optional<std::string>& why_only_a_bound) {
  const bool is_set = from.settings.nic_rate > Rate();
  const Rate stated = is_set ? from.settings.nic_rate : from.host.nic_rate.value_or(Rate());
  const Rate measured = from.outbound.load.value_or(Load()).delivery_rate;
  const std::string text =
      fmt::format("The path carries {}{}", why_only_a_bound ? "at least " : "", to_string(measured));
  if (stated > Rate() && measured > stated * kRateTolerance) {
    return {"rate", Verdict::change,
            fmt::format("{}, but {} {}, so senders leave the rest idle.", text,
                        is_set ? "nic_rate is" : "the NIC states", to_string(stated)),
            fmt::format("Set {}, or to the NIC's true rate.", setting("nic_rate", to_string(measured)))};
  }
  return {"rate", why_only_a_bound ? Verdict::unknown : Verdict::ok, why_only_a_bound.value_or(text + ".")};
}

// Flows shorten their queue when it overflows, so no size calls for a change.
Finding judge_buffer(const Load& load) {
  const Bytes queued = load.delivery_rate * load.queue;
  if (load.held_by_sender > queued * 0.5) {
    return {"queue", Verdict::unknown,
            "The queue formed in the sending host, so the switches' buffers were not measured."};
  }
  if (load.queue < kShortestBuffer) {
    return {"queue", Verdict::unknown,
            "The path dropped packets with no queue to speak of. It has a policer, or a buffer too small to measure."};
  }
  return {"queue", Verdict::ok,
          fmt::format("The narrowest link queues {}{}, or {}.", load.overflowed() ? "" : "at least ",
                      to_string(load.queue), to_string(queued))};
}

// Weights act only through a queue that the jobs have in common.
Finding judge_sharing(const Direction& way) {
  const Load load = way.beside_idle_ports.value_or(Load());
  if (!load.marked_queue || load.overran_receiver || load.queue < std::max(kShortestBuffer, 4 * way.jitter))
    return {"sharing", Verdict::unknown, "No queue was built that could show whether jobs would share it."};
  const std::string text = fmt::format("Some ports built a queue of {}, and packets from others waited {}.",
                                       to_string(load.queue), to_string(*load.marked_queue));
  if (*load.marked_queue > load.queue / 2) {
    return {"sharing", Verdict::ok,
            text + " So ports share one queue. Two hosts cannot show whether other hosts share it too."};
  }
  return {"sharing", Verdict::note,
          text + " So ports have separate queues, as under fq_codel, and jobs find their turns slowly or not at all.",
          "Give the jobs one FIFO queue at the narrowest link."};
}

// Data is not ECN-capable, so a queue that would mark TCP's packets drops it instead.
std::optional<Finding> judge_early_drops(const Load& load) {
  if (!load.drops_from || load.queue < 4 * kShortestBuffer || *load.drops_from > load.queue / 4) return std::nullopt;
  return Finding{"drops", Verdict::note,
                 fmt::format("Packets were lost from a queue of {}, although it grew to {}. So a switch drops early, "
                             "as with RED or an ECN threshold, or one path has a smaller buffer.",
                             to_string(*load.drops_from), to_string(load.queue)),
                 "Let the data's class drop only when its buffer is full."};
}

std::optional<Finding> judge_packet_limit(const Direction& way, const Load& load) {
  const std::optional<Load>& half = way.half_size_load;
  if (!half || half->overran_receiver || half->delivery_rate > load.delivery_rate * (0.5 * kRateTolerance))
    return std::nullopt;
  if (half->was_interrupted || !half->saturated())
    return Finding{"packets", Verdict::unknown,
                   "The doctor had too little of its core to look for a limit on packets."};
  return Finding{"packets", Verdict::change,
                 fmt::format("Packets of half the size carry only {}, so the path limits packets and not bytes.",
                             to_string(half->delivery_rate)),
                 "Use the largest MTU that the fabric allows, or have the limit raised. Acks may count toward it too."};
}

}  // namespace

std::vector<Finding> judge_load(const End& from) {
  if (const std::optional<std::string> reason = why_inconclusive(from.outbound)) {
    return {judge_rate(from, reason),
            {"queue", Verdict::unknown, "No buffer was filled, so none was measured."},
            judge_sharing({})};
  }
  const Load& load = from.outbound.load.value();
  std::vector findings{judge_rate(from, std::nullopt), judge_buffer(load), judge_sharing(from.outbound)};
  for (const std::optional<Finding>& finding : {judge_early_drops(load), judge_packet_limit(from.outbound, load)}) {
    if (finding) findings.push_back(*finding);
  }
  return findings;
}

}  // namespace taketurns::doctor
