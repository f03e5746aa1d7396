#pragma once

#include <array>
#include <cstddef>

#include "taketurns/units.h"

namespace taketurns {

/// A receiver sends this with its Acks. Entry k is the least progress, in 255ths, of any burst within k hops downstream
/// of it. Counting hops keeps an old value from circling a ring for ever.
using ProgressReport = std::array<std::byte, 4>;

/// Learns how far the slowest of a job's nearby workers has come. A job ends with its slowest flow, so one that runs
/// ahead gains nothing, and only takes a link from another job. Reports expire, so a lost one does no harm.
class JobProgress {
 public:
  explicit JobProgress(Duration lifetime) : lifetime_(lifetime), round_trip_(lifetime) {}

  void on_round_trip(Duration time);
  /// `source` tells one peer from another.
  void on_report(const void* source, const ProgressReport& report, Time now);
  void forget() { entries_ = {}; }
  Duration lifetime() const { return lifetime_; }

  /// For these, `own` is the fraction of this endpoint's burst that is delivered.
  ProgressReport make_report(double own, Time now) const;
  double slowest(double own, Time now) const { return least(own, entries_.back(), now); }

 private:
  struct Entry {
    double fraction = 1;
    const void* source = nullptr;
    Time expires;
  };

  static double least(double own, const Entry& entry, Time now);

  Duration lifetime_;
  Duration round_trip_;  // About the longest of the recent ones.
  std::array<Entry, std::tuple_size_v<ProgressReport>> entries_;
};

}  // namespace taketurns
