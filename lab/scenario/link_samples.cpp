#include "scenario/link_samples.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <cstring>
#include <fstream>

#include "scenario/limits.h"
#include "taketurns/error.h"
#include "util/csv.h"

namespace taketurns {
namespace {

constexpr std::string_view kHeader = "time,link,utilization,queue,drops,name";

}  // namespace

Duration link_sample_interval(const Scenario& scenario) {
  constexpr size_t kMaxPerLink = 2'000;
  constexpr size_t kMaxInAll = 200'000;
  const size_t trunks = std::max<size_t>(scenario.trunk_count(), 1);
  const auto samples = static_cast<int64_t>(std::clamp<size_t>(kMaxInAll / trunks, 1, kMaxPerLink));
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
  names.reserve(scenario.links.size());
  for (LinkId link = 0; link < scenario.links.size(); ++link) names.push_back(csv_field(scenario.link_name(link)));
  std::string text = fmt::format("{}\n", kHeader);
  for (const LinkSample& sample : samples) {
    fmt::format_to(std::back_inserter(text), "{:.4f},{},{:.3f},{:.6f},{},{}\n", to_seconds(sample.time), sample.link,
                   sample.utilization, to_seconds(sample.queue), sample.drops, names[sample.link]);
  }
  const std::filesystem::path path = run_folder / kLinkSamplesFile;
  if (!(std::ofstream(path) << text << std::flush)) {
    throw Error(ErrorCode::storage, fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
  }
}

std::vector<LinkSample> parse_link_samples(std::string_view text, const std::filesystem::path& file,
                                           const Scenario& scenario) {
  const auto is_time = [](double seconds) { return seconds >= 0 && seconds <= 2 * to_seconds(scenario_limits::kTime); };
  std::vector<LinkSample> samples;
  for (CsvReader row(text, kHeader, file); row.next();) {
    LinkSample sample;
    double time = 0;
    double queue = 0;
    const std::array is_sound = {row.read(0, time) && is_time(time),
                                 row.read(1, sample.link) && sample.link < scenario.links.size(),
                                 row.read(2, sample.utilization) && std::isfinite(sample.utilization),
                                 row.read(3, queue) && is_time(queue),
                                 row.read(4, sample.drops),
                                 row.fields().size() >= row.columns().size()};
    if (const size_t bad = std::ranges::find(is_sound, false) - is_sound.begin(); bad < is_sound.size()) {
      const bool is_torn = !row.has_newline() && bad + 1 >= row.fields().size();
      if (is_torn) break;
      throw row.unreadable(bad);
    }
    sample.time = from_seconds(time);
    sample.queue = from_seconds(queue);
    samples.push_back(sample);
  }
  return samples;
}

}  // namespace taketurns
