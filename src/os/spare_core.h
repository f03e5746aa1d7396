#pragma once

#include <thread>

#include "taketurns/units.h"

namespace taketurns {

/// Yields the core of a thread that is busy-polling, and returns whether it may go on polling. Polling avoids a
/// wake-up, which takes longer than a small collective. If another thread used the core, this returns false for long
/// enough that the time lost to yielding stays a small fraction of the total.
inline bool core_is_spare() {
  constexpr Duration kMaxYield = std::chrono::microseconds(300);
  constexpr int kRestPerLoss = 30;
  thread_local Time resting_until;
  const Time before = std::chrono::steady_clock::now();
  if (before < resting_until) return false;
  std::this_thread::yield();
  const Time after = std::chrono::steady_clock::now();
  if (after - before < kMaxYield) return true;
  resting_until = after + kRestPerLoss * (after - before);
  return false;
}

}  // namespace taketurns
