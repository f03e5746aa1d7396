#pragma once

#include <thread>

#include "taketurns/units.h"

namespace taketurns {

/// For a thread that polls where it could sleep, since waking takes longer than a small collective. Offers its core to
/// others, and returns whether to poll on. Once another has taken the offer, it says no for long enough that the time
/// lost that way stays a small part of all.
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
