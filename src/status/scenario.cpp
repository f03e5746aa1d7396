#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>
#include <set>

#include "status/report.h"
#include "taketurns/error.h"

namespace taketurns::status {
namespace {

constexpr double kIterations = 80;
constexpr double kMaxDuration = 1800;
// The scale keeps the simulation to about this many bytes, unless a burst would then have too few packets.
constexpr double kBytesToPlay = 4e9;
constexpr double kMinScaledBurst = 500e3;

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

}  // namespace

std::string to_scenario(const Report& report) {
  const std::vector<Traffic>& traffic = report.sharing.traffic;
  Partition links(traffic.size());
  for (const Meeting& meeting : report.sharing.meetings) {
    for (const size_t job : meeting.jobs) links.join(job, meeting.jobs.front());
  }
  std::vector<double> rates(traffic.size());
  std::set<std::string> names;
  std::string jobs;
  double duration = 0, bytes_per_second = 0, greatest_scale = HUGE_VAL;
  for (size_t job = 0; job < traffic.size(); ++job) {
    const Traffic& own = traffic[job];
    if (own.burst_bytes < 1) continue;
    const size_t link = links.root(job);
    rates[link] = std::max(rates[link], own.rate_alone);
    duration = std::min(kMaxDuration, std::max(duration, kIterations * own.period));
    bytes_per_second += own.burst_bytes / own.period;
    greatest_scale =
        std::min({greatest_scale, own.burst_bytes / kMinScaledBurst, own.rate_alone * 0.04 / kMinScaledBurst});
    const double compute = std::max(0.0, own.period * (1 - own.lost_part) - own.burst_bytes / own.rate_alone);
    jobs += fmt::format(
        "\n[[job]]\nname = {0}\nworkers = [\"left{1}\", \"right{1}\"]\npattern = \"pairs\"\nnic = \"{2:.3f}Mbit\"\n"
        "compute = \"{3:.3f}ms\"\njitter = \"{4:.3f}ms\"\nburst = \"{5:.0f}B\"\nstart = \"{6:.3f}ms\"\n",
        scenario_name(report.jobs[job].name, names), link, own.rate_alone * 8e-6, compute * 1e3,
        std::min(own.jitter, compute) * 1e3, own.burst_bytes,
        std::fmod(own.phase + own.period - compute, own.period) * 1e3);
  }
  if (jobs.empty())
    throw Error(ErrorCode::invalid_argument, "no job has used the network in the last minute, so there is no scenario");
  std::string text = fmt::format(
      "# Written by `taketurns status`. Each job is one flow with the bytes and the rate of all its ranks together.\n"
      "# Jobs that meet, or that send at different times, share a link.\n"
      "duration = \"{:.0f}s\"\nscale = {:.0f}\n\n[fabric]\nnic = \"{:.3f}Mbit\"\nlinks = [\n",
      std::ceil(duration), std::max(1.0, std::min(duration * bytes_per_second / kBytesToPlay, greatest_scale)),
      std::ranges::max(rates) * 8e-6);
  for (size_t link = 0; link < rates.size(); ++link) {
    if (rates[link] > 0)
      text += fmt::format("  {{ between = [\"left{0}\", \"right{0}\"], rate = \"{1:.3f}Mbit\" }},\n", link,
                          rates[link] * 8e-6);
  }
  return text + "]\n" + jobs;
}

}  // namespace taketurns::status
