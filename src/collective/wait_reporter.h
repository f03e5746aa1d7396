#pragma once

#include <functional>

#include "membership/membership.h"

namespace taketurns::collective {

/// Logs whom one operation is waiting for, so that a hung job leaves a record even if it is killed before its timeout.
class WaitReporter {
 public:
  /// Further reports come whenever the wait has doubled.
  static constexpr Duration kFirstReport = std::chrono::seconds(30);

  /// How much longer the operation can wait before check() has something to do.
  Duration time_left(Duration waited) const;
  /// `sequence` is the collective's number, or zero for a message. `goal` gives a phrase such as "in barrier".
  void check(Duration waited, Membership& membership, uint64_t sequence, const std::function<std::string()>& goal);

 private:
  Duration next_report_ = kFirstReport;
  std::optional<Duration> inquired_at_;
};

}  // namespace taketurns::collective
