#include <fmt/format.h>
#include <fmt/ranges.h>

#include "doctor/advice.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

// The most that Linux's adaptive moderation chooses.
constexpr Duration kLongestAdaptiveHold = 256us;
// What a switch's port is taken to hold, if no load has filled it.
constexpr Bytes kUsualPortBuffer{2'500'000};

Finding judge_gso(const End& end) {
  const std::optional<Batches>& batches = end.outbound.batches;
  if (!end.settings.gso) return {"GSO", Verdict::note, "It is turned off, which costs several times the CPU."};
  if (!batches) return {"GSO", Verdict::unknown, "No batch could be tried, since the path did not answer."};
  if (!batches->accepted) {
    return {"GSO", Verdict::change,
            "The kernel refuses batches of datagrams on this route, so sending costs several times the CPU.",
            fmt::format("Use Linux 4.18 or later, with checksum offload: `ethtool -K {} tx on`. IPsec routes may take "
                        "no batches at all.",
                        end.host.interface)};
  }
  if (!batches->arrive) {
    return {"GSO", Verdict::change,
            "Batches of datagrams vanish while single ones pass. Each sender loses some round trips to find that out.",
            fmt::format("Try `ethtool -K {} tx-udp-segmentation off`. If they still vanish, set {}.",
                        end.host.interface, setting("gso", "0"))};
  }
  if (end.host.udp_segmentation == false) {
    return {"GSO", Verdict::note, "Batches arrive, but the kernel splits them although the interface could.",
            fmt::format("To save CPU, run `ethtool -K {} tx-udp-segmentation on`.", end.host.interface)};
  }
  if (!end.host.udp_segmentation) {
    return {"GSO", Verdict::note,
            fmt::format("Batches arrive, but {} cannot split them, so the kernel does. That costs CPU for each packet.",
                        end.host.interface),
            "Use the largest MTU that the fabric allows."};
  }
  return {"GSO", Verdict::ok, "The kernel takes datagrams in batches, and they arrive."};
}

Finding judge_gro(const End& end, const End& peer) {
  const std::optional<Load>& load = peer.outbound.load;
  if (load && load->datagrams_per_read >= 1.5) {
    return {"GRO", Verdict::ok,
            fmt::format("Under load, each read brought {:.1f} datagrams.", load->datagrams_per_read)};
  }
  if (end.host.gro == false && end.host.nic_rate) {
    return {"GRO", Verdict::change,
            fmt::format("{} does not merge datagrams, so receiving costs several times the CPU.", end.host.interface),
            fmt::format("Run `ethtool -K {} gro on`.", end.host.interface)};
  }
  if (end.host.gro == false) {
    return {"GRO", Verdict::note, fmt::format("It is off on {}, which is a virtual interface.", end.host.interface),
            fmt::format("If receiving is short of CPU, try `ethtool -K {} gro on`.", end.host.interface)};
  }
  return {"GRO", Verdict::unknown,
          load ? fmt::format("No datagrams were merged at {}. They may have come too far apart.",
                             to_string(load->delivery_rate))
               : "No load came this way, so it is not known whether datagrams are merged."};
}

/// How long the buffer on the way to `end` is, if that was measured or the NIC states its rate.
std::optional<Duration> buffer_toward(const End& end, const End& peer) {
  const std::optional<Load>& load = peer.outbound.load;
  if (load && load->overflowed() && !load->overran_receiver && load->queue >= kShortestBuffer) return load->queue;
  const Rate rate = end.settings.nic_rate > Rate() ? end.settings.nic_rate : end.host.nic_rate.value_or(Rate());
  return rate > Rate() ? std::optional<Duration>(kUsualPortBuffer / rate) : std::nullopt;
}

// Senders read the queue from arrival times, so a hold that varies with the load looks like one.
Finding judge_moderation(const End& end, const End& peer) {
  const NicSettings& nic = end.host.nic;
  const std::string& name = end.host.interface;
  const Moderation moderation = nic.moderation.value_or(Moderation{});
  const Duration by_nic = moderation.is_adaptive ? kLongestAdaptiveHold : moderation.hold;
  const Duration hold = std::max(by_nic, nic.deferred_polling);
  if (hold == Duration()) return {"IRQs", Verdict::ok, name + " reports no interrupt moderation."};

  const std::optional<Duration> buffer = buffer_toward(end, peer);
  const Duration allowed = buffer.value_or(kLongestAdaptiveHold) / 4;
  const std::string text = fmt::format("{} holds packets for up to {} before they are timed", name, to_string(hold));
  if (hold <= allowed) return {"IRQs", Verdict::ok, text + "."};
  std::vector<std::string> commands;
  if (by_nic > allowed) {
    commands.push_back(fmt::format("`ethtool -C {}{} rx-usecs {}`", name,
                                   moderation.is_adaptive ? " adaptive-rx off" : "", allowed / 2 / 1us));
  }
  if (nic.deferred_polling > allowed)
    commands.push_back(fmt::format("`echo 0 > /sys/class/net/{}/gro_flush_timeout`", name));
  return {"IRQs", buffer ? Verdict::change : Verdict::note,
          fmt::format("{}, which senders take for a queue. {}", text,
                      buffer ? fmt::format("A switch's whole buffer holds about {}.", to_string(*buffer))
                             : fmt::format("That matters on buffers of under {}.", to_string(4 * hold))),
          fmt::format("Run {}.", fmt::join(commands, " and "))};
}

Finding judge_receive_queues(const Host& host) {
  if (host.nic.hashes_ports == true) return {"RSS", Verdict::ok, "A peer's paths are spread over the receive queues."};
  return {"RSS", Verdict::change,
          fmt::format("{} puts all UDP from one peer in one receive queue, so one core must take it.", host.interface),
          fmt::format("Run `ethtool -N {} rx-flow-hash udp{} sdfn`.", host.interface,
                      host.address.find(':') == std::string::npos ? 4 : 6)};
}

// Each path to each peer is a connection of its own to whatever tracks them.
Finding judge_limits(const Host& host) {
  const NicSettings& nic = host.nic;
  if (nic.tracked_connections > nic.max_tracked_connections / 2) {
    return {"limits", Verdict::change,
            fmt::format("The kernel tracks {} of at most {} connections, and each path to each peer adds one.",
                        nic.tracked_connections, nic.max_tracked_connections),
            fmt::format("Run `sysctl -w net.netfilter.nf_conntrack_max={}`, or exempt the jobs' ports from tracking.",
                        4 * nic.tracked_connections)};
  }
  if (nic.exceeded_limits.empty()) return {"limits", Verdict::ok, "The host reports no limit that it has reached."};
  return {"limits", Verdict::note,
          fmt::format("The cloud has held back or dropped this host's packets before: {}.",
                      fmt::join(nic.exceeded_limits, ", ")),
          fmt::format("Watch `ethtool -S {}` during a job. A larger MTU saves packets. To save connections, set {}.",
                      host.interface, setting("paths", "8"))};
}

}  // namespace

std::vector<Finding> judge_nic(const End& end, const End& peer) {
  std::vector findings{judge_gso(end), judge_gro(end, peer), judge_moderation(end, peer), judge_limits(end.host)};
  if (end.host.nic.hashes_ports.has_value()) findings.push_back(judge_receive_queues(end.host));
  return findings;
}

}  // namespace taketurns::doctor
