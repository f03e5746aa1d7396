#include "scenario/link_samples.h"

#include <fmt/format.h>

#include <cinttypes>
#include <cmath>
#include <cstring>
#include <fstream>

#include "base/csv.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

constexpr std::string_view kFileName = "links.csv";

}  // namespace

Duration link_sample_interval(const Scenario& scenario) {
  constexpr size_t kMostPerLink = 2'000;
  constexpr size_t kMostInAll = 200'000;
  const size_t trunks = std::max<size_t>(scenario.trunk_count(), 1);
  const auto samples = static_cast<int64_t>(std::clamp<size_t>(kMostInAll / trunks, 1, kMostPerLink));
  return std::max<Duration>(scenario.duration / samples, std::chrono::milliseconds(1));
}

LinkSample LinkMeter::sample(Port& port, Time now, Duration time) {
  const PortCounters& counters = port.counters();
  const Duration busy = Bytes(counters.bytes - last_.bytes) / port.rate() + last_backlog_ - port.backlog(now);
  const LinkSample sample{
      .time = time,
      .link = link_,
      .utilization = now > last_time_ ? std::clamp(to_seconds(busy) / to_seconds(now - last_time_), 0.0, 1.0) : 0,
      .queue = port.take_longest_wait(),
      .drops = counters.overflowed + counters.lost - last_.overflowed - last_.lost};
  last_time_ = now;
  last_backlog_ = port.backlog(now);
  last_ = counters;
  return sample;
}

void write_link_samples(const std::filesystem::path& run_folder, const Scenario& scenario,
                        std::span<const LinkSample> samples) {
  std::vector<std::string> names;
  for (LinkId link = 0; link < scenario.links.size(); ++link) names.push_back(csv_field(scenario.link_name(link)));
  std::string text = "time,link,utilization,queue,drops,name\n";
  for (const LinkSample& sample : samples) {
    fmt::format_to(std::back_inserter(text), "{:.4f},{},{:.3f},{:.6f},{},{}\n", to_seconds(sample.time), sample.link,
                   sample.utilization, to_seconds(sample.queue), sample.drops, names[sample.link]);
  }
  const std::filesystem::path path = run_folder / kFileName;
  if (!(std::ofstream(path) << text << std::flush)) {
    throw Error(ErrorCode::storage, fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
  }
}

std::vector<LinkSample> read_link_samples(const std::filesystem::path& run_folder, const Scenario& scenario) {
  std::vector<LinkSample> samples;
  std::ifstream file(run_folder / kFileName);
  for (std::string row; std::getline(file, row);) {
    LinkSample sample;
    double time = 0;
    double queue = 0;
    const int fields = std::sscanf(row.c_str(), "%lf,%" SCNu32 ",%lf,%lf,%" SCNu64, &time, &sample.link,
                                   &sample.utilization, &queue, &sample.drops);
    const bool is_sane = time >= 0 && queue >= 0 && std::isfinite(sample.utilization);
    if (fields != 5 || !is_sane || sample.link >= scenario.links.size()) continue;
    sample.time = from_seconds(time);
    sample.queue = from_seconds(queue);
    samples.push_back(sample);
  }
  return samples;
}

}  // namespace taketurns
