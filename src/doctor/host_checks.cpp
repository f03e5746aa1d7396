#include "doctor/host_checks.h"

#include <net/if.h>

#include "doctor/nic_checks.h"
#include "doctor/percentile.h"
#include "lanes/lane_count.h"
#include "os/short_slice.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSleepSpan = 600ms;
constexpr Duration kTimerInterval = 1ms;
constexpr Duration kSpinSpan = 250ms;

double absent_fraction(const std::vector<Duration>& delays, Duration span) {
  Duration absent{};
  for (const Duration delay : delays) absent += std::max(delay - kShortestAbsence, Duration());
  return to_seconds(absent) / to_seconds(span);
}

// A thread that mostly sleeps is favoured by the scheduler, and a busy one is not. A sender is each by turns.
Timing measure_timing(Conversation& conversation) {
  std::vector<Duration> lateness;
  const Time began = now();
  while (now() < began + kSleepSpan) {
    const Time due = now() + kTimerInterval;
    conversation.wait(due);
    lateness.push_back(std::max(now() - due, Duration()));
  }
  const Time woke = now();

  std::vector<Duration> absences;
  Time last = woke;
  while (last < woke + kSpinSpan) {
    const Time before = std::exchange(last, now());
    if (last - before > kShortestAbsence) absences.push_back(last - before);
  }
  return {.usual_lateness = percentile(lateness, 50),
          .worst_lateness = percentile(lateness, 100),
          .late_fraction = absent_fraction(lateness, woke - began),
          .longest_absence = percentile(absences, 100),
          .absent_fraction = absent_fraction(absences, last - woke)};
}

std::string host_part(const Address& address) {
  std::string text = to_string(address);
  return text.erase(text.rfind(':'));
}

}  // namespace

Host measure_host(Conversation& conversation) {
  Link& link = conversation.link();
  const UdpSocket& socket = link.network().socket();
  Host host;
  const std::optional<HostRoute> route = find_route(link.peer(), socket.address(), link.interface());
  host.address = host_part(route ? route->source : socket.address());
  char name[IF_NAMESIZE];
  if (if_indextoname(egress_interface(link.peer(), socket.address()), name) != nullptr) host.interface = name;
  if (const Rate rate = link.network().nic_rate_toward(link.peer()); rate != kUnknownNicRate) host.nic_rate = rate;
  read_nic_settings(socket.descriptor(), link.peer().is_ipv4(), host);
  host.receive_buffer = socket.receive_capacity();
  host.send_buffer = socket.send_capacity() * 0.5;  // The kernel doubles what it grants, for its bookkeeping.
  host.cores = cores_of_this_thread();
  host.cpu_quota = cpu_quota();
  host.has_short_slice = scheduler_slice() > Duration() && scheduler_slice() < kShortestAbsence;
  host.timing = measure_timing(conversation);
  return host;
}

}  // namespace taketurns::doctor
