#include <fmt/format.h>

#include "control/params.h"
#include "doctor/advice.h"
#include "sockets/udp_socket.h"

namespace taketurns::doctor {
namespace {

// A thread that is absent this much cannot keep a link full by sending ahead.
constexpr double kStarvedFraction = 0.1;
// Below this, an endpoint's own statistics carry a warning.
constexpr Bytes kSmallBuffer{4'000'000};

/// The best estimate of the rate at which `from` sends, or zero.
Rate sending_rate(const End& from) {
  const std::optional<Load>& load = from.outbound.load;
  if (from.settings.nic_rate > Rate()) return from.settings.nic_rate;
  if (load && load->saturated() && !load->overran_receiver) return load->delivery_rate;
  return std::max(from.host.nic_rate.value_or(Rate()), load ? load->delivery_rate : Rate());
}

// On a short path all that is in flight must fit the receive buffer, and a standing queue is in flight too.
Finding judge_buffers(const End& end, const End& peer) {
  const Bytes wanted = UdpSocket::Options().buffer;
  constexpr Duration kShortPath = std::chrono::milliseconds(2);  // A longer one holds its data itself.
  const Bytes in_flight =
      sending_rate(peer) * (std::min(peer.outbound.round_trip, kShortPath) + peer.settings.queue_budget / 2);
  const Bytes needed = std::clamp(in_flight, kSmallBuffer, wanted);
  const Host& host = end.host;
  const std::string granted = fmt::format("A socket gets {} to receive in and {} to send from",
                                          to_string(host.receive_buffer), to_string(host.send_buffer));
  if (std::min(host.receive_buffer, host.send_buffer) >= needed) return {"buffers", Verdict::ok, granted + "."};
  return {"buffers", Verdict::change,
          fmt::format("{}, but this path needs {}. A smaller buffer limits the rate.", granted, to_string(needed)),
          fmt::format("Run `sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}`, outside any container.",
                      wanted.count())};
}

Finding judge_cores(const Host& host) {
  const std::string cores = fmt::format("This process may run on {} core{}", host.cores, host.cores == 1 ? "" : "s");
  if (!host.cpu_quota || *host.cpu_quota >= host.cores) return {"CPU", Verdict::ok, cores + ", and no quota stops it."};
  return {"CPU", Verdict::change,
          fmt::format("{}, but its control group has a quota of {:.3g}. A job that spends the quota is stopped until "
                      "the next period, transport and all.",
                      cores, *host.cpu_quota),
          "Remove the CPU limit (write `max` to the group's cpu.max), or give the job whole cores in a cpuset."};
}

Finding judge_timing(const Host& host) {
  const Timing& timing = host.timing;
  std::string text = fmt::format("Timers were usually {} late, and {} at worst. ", to_string(timing.usual_lateness),
                                 to_string(timing.worst_lateness));
  text += timing.longest_absence == Duration()
              ? fmt::format("A busy thread never lost its core for {}.", to_string(kShortestAbsence))
              : fmt::format("A busy thread lost its core for {:.1f}% of the time, and for {} at most.",
                            100 * timing.absent_fraction, to_string(timing.longest_absence));
  const double absent = std::max(timing.late_fraction, timing.absent_fraction);
  if (absent <= Params().busy_part) return {"timing", Verdict::ok, text};
  if (absent <= kStarvedFraction) {
    return {"timing", Verdict::note,
            text + " Senders cover such absences by sending ahead, if they know the NIC's rate."};
  }
  return {"timing", Verdict::change, text + " Other work competes for the cores.",
          fmt::format("Leave a core free for each endpoint, or run `chrt -f -p 1 TID` on the threads whose names begin "
                      "with taketurns.{}",
                      host.has_short_slice ? "" : " Linux 6.12 and later also wake those threads sooner.")};
}

}  // namespace

std::vector<Finding> judge_host(const End& end, const End& peer) {
  return {judge_buffers(end, peer), judge_cores(end.host), judge_timing(end.host)};
}

}  // namespace taketurns::doctor
