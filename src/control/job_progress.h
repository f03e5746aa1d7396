#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "taketurns/units.h"

namespace taketurns {

/// A receiver sends this with its Acks. Entry k is the least progress, in 255ths, of any burst within k hops downstream
/// of it. Counting hops keeps an old value from circling a ring for ever.
using ProgressReport = std::array<std::byte, 4>;

/// Learns how far the slowest of a job's nearby workers has come. Reports expire, so a lost one does no harm.
///
/// It keeps each report as a gap to where this worker stood when the report was made. So a report's age does not count
/// as a lead, over however many hops it has come.
class JobProgress {
 public:
  explicit JobProgress(Duration lifetime) : lifetime_(lifetime), round_trip_(lifetime) {}

  // For these, `own` is the fraction of this endpoint's burst that is delivered.

  void on_round_trip(Duration time);
  /// `source` tells one peer from another. It is null for those that report by turns, and that report then `lasts`.
  void on_report(const void* source, const ProgressReport& report, double own, Time now, Duration lasts = {});
  void forget();
  Duration lifetime() const { return lifetime_; }
  Duration round_trip() const { return round_trip_; }

  /// A worker that is idle holds nobody up, and only passes on what it has heard.
  ProgressReport make_report(double own, bool is_idle, Time now) const;
  double slowest(double own, Time now) const;

 private:
  struct Entry {
    double gap = 1;  // Below zero if the others are behind.
    const void* source = nullptr;
    Time expires;

    double gap_at(Time now) const { return now < expires ? gap : 1; }
  };

  Duration lifetime_;
  Duration round_trip_;  // About the longest of the recent ones.
  std::array<Entry, std::tuple_size_v<ProgressReport>> entries_;
  Time heard_;                 // The latest report,
  std::optional<double> own_;  // this worker's progress then,
  double recent_ = 0;          // and the part of that which it made while the report was on its way.
};

}  // namespace taketurns
