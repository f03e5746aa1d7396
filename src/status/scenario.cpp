#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>
#include <map>
#include <set>

#include "status/report.h"
#include "taketurns/error.h"
#include "taketurns/settings.h"

namespace taketurns::status {
namespace {

constexpr double kIterations = 80;
constexpr double kMaxDuration = 1800;
// The scale keeps the simulation to about this many bytes, unless a burst would then have too few packets.
constexpr double kBytesToPlay = 4e9;
constexpr double kMinScaledBurst = 500e3;
constexpr double kNearlyTheLink = 0.8;
constexpr double kUnstatedNic = 4;  // Times the link.
constexpr double kUsualBuffer = 0.01;
constexpr double kMbitOnTheWire = 8e-6 * 1.05;  // For each byte a second of payload.

/// A TOML string with a name that a scenario accepts, and that no other job has.
std::string scenario_name(std::string name, std::set<std::string>& taken) {
  constexpr size_t kMaxBytes = 48;
  size_t size = std::min(name.size(), kMaxBytes);
  while (size > 0 && (name[size] & 0xc0) == 0x80) --size;  // No character is cut in two.
  name.resize(size);
  std::ranges::replace(name, '/', '_');
  if (name.empty() || name.find_first_of("=+-@.") == 0) name.insert(name.begin(), '_');
  const std::string stem = name;
  for (int copy = 2; !taken.insert(name).second; ++copy) name = fmt::format("{}_{}", stem, copy);
  return nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

/// Whether the ranks that get most of the job's bytes send too.
bool sends_both_ways(const Job& job) {
  std::vector<double> sent(job.ranks.size());
  for (const Flow& flow : job.flows) sent[flow.from] += flow.bytes;
  const auto largest = std::ranges::max_element(job.flows, {}, &Flow::bytes);
  return largest != job.flows.end() && sent[largest->to] > sent[largest->from] / 2;
}

}  // namespace

std::string to_scenario(const Report& report) {
  const std::vector<Traffic>& traffic = report.sharing.traffic;
  Partition partition(traffic.size());
  std::vector<double> origins(traffic.size());  // Jobs begin as they do in the drawing.
  for (const Meeting& meeting : report.sharing.meetings) {
    for (const size_t job : meeting.jobs) {
      origins[job] = meeting.from;
      if (meeting.is_certain || meeting.takes_turns() || traffic[job].meets_others)
        partition.join(job, meeting.jobs[0]);
    }
  }
  std::map<size_t, std::pair<double, double>> links;  // Each one's rate and round trip.
  for (size_t job = 0; job < traffic.size(); ++job) {
    if (traffic[job].period == 0) continue;
    auto& [rate, trip] = links[partition.root(job)];
    rate = std::max(rate, traffic[job].path_rate);
    trip = std::max(trip, traffic[job].history.round_trip);
  }
  std::set<std::string> names;
  std::string jobs;
  double duration = 0, bytes_per_second = 0, greatest_scale = HUGE_VAL, top_rate = 0, buffer = kUsualBuffer, noise = 0;
  for (size_t job = 0; job < traffic.size(); ++job) {
    const Traffic& own = traffic[job];
    const History& history = own.history;
    if (own.burst_bytes < history.senders || own.period == 0) continue;
    const size_t link = partition.root(job);
    const double burst = own.burst_bytes / history.senders;
    top_rate = std::max(top_rate, own.path_rate);
    duration = std::min(kMaxDuration, std::max(duration, kIterations * own.period));
    bytes_per_second += own.burst_bytes / own.period;
    greatest_scale = std::min({greatest_scale, burst / kMinScaledBurst, own.path_rate * 0.04 / kMinScaledBurst});
    std::vector<std::pair<double, double>> queues, noises;
    for (const Rank& rank : report.jobs[job].ranks) {
      for (const Span& span : rank.sending) queues.emplace_back(span.queue, span.bytes);
    }
    for (const Flow& flow : report.jobs[job].flows) noises.emplace_back(flow.noise, flow.bytes);
    buffer = std::max(buffer, weighted_quantile(queues, 0.995));
    noise = std::max(noise, weighted_quantile(noises, 0.5));
    // A job that gets nearly the link's rate is not limited by its NIC. Otherwise equal jobs would come out unequal.
    const double stated = std::ranges::max_element(report.jobs[job].ranks, {}, &Rank::nic_rate)->nic_rate;
    const double ample = stated > 0 ? stated : kUnstatedNic * links[link].first;
    const double nic = own.path_rate > kNearlyTheLink * links[link].first ? ample : own.path_rate;
    const double compute = std::max(0.0, own.period * (1 - own.sending_part));
    const auto pause = std::ranges::lower_bound(history.cuts, origins[job] + compute / 2);
    const double start = pause == history.cuts.end() ? 0 : *pause - compute / 2 - origins[job];
    jobs += fmt::format(
        "\n[[job]]\nname = {0}\nworkers = [\"left{1}\", \"right{1}\"]\npattern = \"{2}\"\nnic = \"{7:.3f}Mbit\"\n"
        "compute = \"{3:.3f}ms\"\njitter = \"{4:.3f}ms\"\nburst = \"{5:.0f}B\"\nstart = \"{6:.3f}ms\"\n",
        scenario_name(report.jobs[job].name, names), link, sends_both_ways(report.jobs[job]) ? "ring" : "pairs",
        compute * 1e3, std::min(history.jitter, compute) * 1e3, burst, start * 1e3, nic * kMbitOnTheWire);
  }
  if (jobs.empty())
    throw Error(ErrorCode::invalid_argument, "no job has used the network in the last minute, so there is no scenario");
  std::string text = fmt::format(
      "# Written by `taketurns status`. Each job is two of its ranks. Jobs that meet or take turns share a link.\n"
      "# The buffer is the longest queue that was seen, if that is over 10 ms.\n"
      "duration = \"{:.0f}s\"\nscale = {:.0f}\n\n[fabric]\nnic = \"{:.3f}Mbit\"\nbuffer = \"{:.1f}ms\"\n"
      "delay_jitter = \"{:.0f}us\"\nlinks = [\n",
      std::ceil(duration), std::max(1.0, std::min(duration * bytes_per_second / kBytesToPlay, greatest_scale)),
      top_rate * kMbitOnTheWire, std::min(buffer, to_seconds(kGreatestQueueBudget)) * 1e3, noise * 1e6);
  for (const auto& [link, path] : links) {
    text +=
        fmt::format("  {{ between = [\"left{0}\", \"right{0}\"], rate = \"{1:.3f}Mbit\", delay = \"{2:.0f}us\" }},\n",
                    link, path.first * kMbitOnTheWire, path.second / 2 * 1e6);
  }
  return text + "]\n" + jobs;
}
}  // namespace taketurns::status
