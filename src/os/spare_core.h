// Decides whether a thread may busy-poll. Polling saves a wake-up of tens of microseconds, but must use only processor
// time that nobody else wants.
#pragma once

#include <optional>

#include "taketurns/units.h"

namespace taketurns {

/// False for a while after another thread has wanted this one's core, or the process has run out of its CPU quota.
bool may_poll();
/// Lets any other thread that wants the core have it. Call it before each idle pass, with no lock held.
void offer_core();
/// Does both, and returns whether to go on polling.
inline bool core_is_spare() {
  if (!may_poll()) return false;
  offer_core();
  return true;
}

/// Stops one thread from polling once others want its core. A thread that yields waits for a whole time slice, where
/// one that slept would have run at once, so each further trial comes later than the last.
class CoreContention {
 public:
  bool allows_polling(Time now) const { return now >= resting_until_; }
  /// Another thread has had the core for `lost`, until `now`.
  void on_loss(Duration lost, Time now);

 private:
  Duration rest_{};
  Time resting_until_;
};

/// Stops a process from polling if that would use up time which its control group needs for work.
class QuotaPressure {
 public:
  /// Takes readings of cpu_quota() and times_throttled().
  bool allows_polling(std::optional<double> quota, uint64_t throttled, Time now);

 private:
  std::optional<uint64_t> throttled_;
  Time resting_until_;
};

}  // namespace taketurns
