// The processes' snapshots, sorted into jobs and put on one clock. Times are seconds from now, so past ones are
// negative.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <span>

#include "telemetry/snapshot.h"

namespace taketurns::status {

using telemetry::Snapshot;

/// A file that is older has missed at least two writes.
inline constexpr double kStaleAfter = 2.4 * to_seconds(telemetry::kIdleInterval);

/// A Segment on the common clock.
struct Span {
  double start = 0;
  double end = 0;
  double busy = 0;
  double bytes = 0;
  double queue = 0;
  double overlapped = 0;
};

/// What one rank has lately sent to another.
struct Flow {
  size_t from = 0;  ///< These index Job::ranks.
  size_t to = 0;
  double bytes = 0;
  double lost = 0;  ///< Other than behind a full queue.
  double busy = 0;
  double contested = 0;  ///< These three are as in TrafficCounts.
  double queue_there = 0;
  double queue_back = 0;
  double round_trip = 0;
  double noise = 0;
  bool is_silent = false;
  bool has_unread = false;
  bool is_delivering = false;
};

struct Rank {
  bool is_stale() const { return !snapshot->has_ended && written < -kStaleAfter; }
  bool is_running() const { return !snapshot->has_ended && !is_stale(); }
  std::pair<std::string_view, uint64_t> host() const { return {snapshot->process.host, snapshot->process.network}; }
  /// Null if it has no such group.
  const GroupActivity* group(uint64_t id) const {
    const auto found = std::ranges::find(groups, id, &GroupActivity::id);
    return found != groups.end() ? &*found : nullptr;
  }

  const Snapshot* snapshot = nullptr;
  int number = -1;  ///< Negative if unknown.
  std::string address;
  uint64_t site = 0;  ///< As in EndpointActivity.
  double started = 0;
  double written = 0;
  double sampled = 0;         ///< When its endpoints last reported.
  double nic_rate = 0;        ///< In bytes a second, or zero if unknown.
  std::vector<Span> sending;  ///< By start. Those of different endpoints may overlap.
  std::vector<Span> waiting;
  std::vector<GroupActivity> groups;
  double regrouped = -HUGE_VAL;  ///< When a later generation of its main group gave it a new number.
  bool expects_data = false;
  std::string failure;
  double failed = 0;
  bool has_failed_call = false;
};

struct Job {
  bool is_running() const { return std::ranges::any_of(ranks, &Rank::is_running); }
  bool has_both_backends() const {
    return std::ranges::any_of(ranks, [](const Rank& rank) { return rank.snapshot->is_merged; });
  }
  /// The part of its collectives that are as in EndpointActivity::unawaited.
  double unawaited_part() const;
  uint32_t user() const { return ranks.front().snapshot->user; }
  double written() const { return std::ranges::max_element(ranks, {}, &Rank::written)->written; }

  std::string name;  ///< It is unique, and safe to print.
  std::vector<Rank> ranks;
  std::vector<Flow> flows;
};

/// `now` is the Unix time by the folder's clock. Earlier runs and replaced processes are left out. The jobs point into
/// `snapshots`, and are sorted by name. Different users' files never join or replace each other.
std::vector<Job> find_jobs(std::span<const Snapshot> snapshots, Duration now);

/// Escapes all that a terminal would not show as itself.
std::string printable(std::string_view text);

/// The value that this fraction of them is below. There must be one.
inline double quantile(std::vector<double> values, double fraction) {
  std::ranges::sort(values);
  const double place = fraction * static_cast<double>(values.size() - 1);
  const auto below = static_cast<size_t>(place);
  const double above = values[std::min(below + 1, values.size() - 1)];
  return values[below] + (above - values[below]) * (place - static_cast<double>(below));
}

inline double mean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

inline double median(std::vector<double> values) { return quantile(std::move(values), 0.5); }

/// The same for pairs of a value and its weight. Zero if there are none.
inline double weighted_quantile(std::vector<std::pair<double, double>> values, double fraction) {
  std::ranges::sort(values);
  double left = 0;
  for (const auto& [value, weight] : values) left += fraction * weight;
  for (const auto& [value, weight] : values) {
    if ((left -= weight) <= 0) return value;
  }
  return values.empty() ? 0 : values.back().first;
}

/// Disjoint sets of the numbers below a size.
class Partition {
 public:
  explicit Partition(size_t size) {
    for (size_t item = 0; item < size; ++item) parents_.push_back(item);
  }
  size_t root(size_t item) {
    while (parents_[item] != item) item = parents_[item] = parents_[parents_[item]];
    return item;
  }
  void join(size_t first, size_t second) { parents_[root(first)] = root(second); }

 private:
  std::vector<size_t> parents_;
};

}  // namespace taketurns::status
