// links.csv: the use, queue and drops of each link between switches, over time.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

inline constexpr std::string_view kLinkSamplesFile = "links.csv";

/// Describes the interval that ends at `time`.
struct LinkSample {
  Duration time{};
  LinkId link = 0;
  double utilization = 0;  ///< From 0 to 1.
  Duration queue{};        ///< The longest wait.
  uint64_t drops = 0;      ///< For any cause.
};

/// Keeps a run to 2,000 samples a link and 200,000 in all.
Duration link_sample_interval(const Scenario& scenario);

/// Turns one port's counters into samples.
class LinkMeter {
 public:
  LinkMeter(LinkId link, Time now) : link_(link), last_time_(now) {}
  /// `now` is on the port's clock, and `time` is the same instant in the scenario.
  LinkSample sample(Port& port, Time now, Duration time);

 private:
  LinkId link_;
  Time last_time_;
  Duration last_backlog_{};
  PortCounters last_;
};

/// Throws Error(storage).
void write_link_samples(const std::filesystem::path& run_folder, const Scenario& scenario,
                        std::span<const LinkSample> samples);
/// Passes over a torn last line, and throws Error(invalid_argument) for any other that is not a sample of one of this
/// scenario's links. `file` is for that message.
std::vector<LinkSample> parse_link_samples(std::string_view text, const std::filesystem::path& file,
                                           const Scenario& scenario);

}  // namespace taketurns
