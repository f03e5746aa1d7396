#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "taketurns/units.h"

namespace taketurns {

/// Looks at `condition` until it holds, and returns false if it still does not after `limit`.
inline bool eventually(const std::function<bool()>& condition, Duration limit = std::chrono::seconds(20)) {
  for (const Time end = std::chrono::steady_clock::now() + limit; !condition();) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

}  // namespace taketurns
