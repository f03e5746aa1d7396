#pragma once

#include <map>
#include <set>

#include "taketurns/units.h"

namespace taketurns::collective {

/// The ranks that this one may be unable to work with, once its group has failed.
class Complaints {
 public:
  /// An error has named the rank, or it was silent. That only says whom to probe before a vote.
  void suspect(int rank) { suspects_.insert(rank); }
  /// This rank's own data does not reach the other, although probes do.
  void on_blocked(int rank) { blocked_.insert(rank); }
  /// Call it again and again while that is so, but has not yet lasted long enough to fail the group.
  void on_stalled(int rank, Time now) {
    Stall& stall = stalls_.try_emplace(rank, Stall{now, now}).first->second;
    stall = {now > stall.last + kMaxGap ? now : stall.first, now};
  }
  /// One fault stalls several streams, but only the first of them fails the group.
  void on_failure(Time now, Duration silence) {
    for (const auto& [rank, stall] : stalls_) {
      if (now <= stall.last + kMaxGap && now >= stall.first + silence / 2) on_blocked(rank);
    }
  }

  const std::set<int>& suspects() const { return suspects_; }
  const std::set<int>& blocked() const { return blocked_; }

 private:
  static constexpr Duration kMaxGap = std::chrono::seconds(1);

  struct Stall {
    Time first;
    Time last;
  };

  std::set<int> suspects_;
  std::set<int> blocked_;
  std::map<int, Stall> stalls_;
};

}  // namespace taketurns::collective
