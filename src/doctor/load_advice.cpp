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

Finding judge_lower_bound(const End& from, const std::string& why_only_that) {
  const Rate stated = from.settings.nic_rate > Rate() ? from.settings.nic_rate : from.host.nic_rate.value_or(Rate());
  const std::optional<Load>& load = from.outbound.load;
  if (!load || stated == Rate() || load->delivery_rate <= stated * kRateTolerance) {
    return {"rate", Verdict::unknown, why_only_that};
  }
  return {"rate", Verdict::change,
          fmt::format("The path carries at least {}, but senders keep to {} and leave the rest idle.",
                      to_string(load->delivery_rate), to_string(stated)),
          fmt::format("Set {}, or to the NIC's true rate.", setting("nic_rate", to_string(load->delivery_rate)))};
}

Finding judge_rate(const End& from, Rate measured) {
  const std::string text = fmt::format("The path carries {}", to_string(measured));
  const std::string remedy = fmt::format("If no other traffic shared the path, and no other peer is faster, set {}.",
                                         setting("nic_rate", to_string(measured)));
  const bool is_set = from.settings.nic_rate > Rate();
  const std::optional<Rate> stated = is_set ? from.settings.nic_rate : from.host.nic_rate;
  if (!stated) {
    return {"rate", Verdict::note, text + ". The NIC states no rate, so each endpoint learns it in its first burst.",
            remedy};
  }
  const std::string both =
      fmt::format("{}, and {} {}.", text, is_set ? "nic_rate is" : "the NIC states", to_string(*stated));
  if (*stated > measured * kRateTolerance) {
    return {"rate", Verdict::change, both + " Senders must find the true rate in each new flow.", remedy};
  }
  if (measured > *stated * kRateTolerance)
    return {"rate", Verdict::change, both + " Senders leave the rest idle.", remedy};
  return {"rate", Verdict::ok, both};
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
  if (!half || !half->saturated() || half->overran_receiver || half->was_interrupted ||
      half->delivery_rate > load.delivery_rate * (0.5 * kRateTolerance))
    return std::nullopt;
  return Finding{"packets", Verdict::change,
                 fmt::format("Packets of half the size carry only {}, so the path limits packets and not bytes.",
                             to_string(half->delivery_rate)),
                 "Use the largest MTU that the fabric allows, or have the limit raised. Acks may count toward it too."};
}

}  // namespace

std::vector<Finding> judge_load(const End& from) {
  if (const std::optional<std::string> reason = why_inconclusive(from.outbound)) {
    return {judge_lower_bound(from, *reason),
            {"queue", Verdict::unknown, "No buffer was filled, so none was measured."}};
  }
  const Load& load = from.outbound.load.value();
  std::vector findings{judge_rate(from, load.delivery_rate), judge_buffer(load)};
  for (const std::optional<Finding>& finding : {judge_early_drops(load), judge_packet_limit(from.outbound, load)}) {
    if (finding) findings.push_back(*finding);
  }
  return findings;
}

}  // namespace taketurns::doctor
