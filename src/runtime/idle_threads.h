// Whether an application can still act by itself.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>

namespace taketurns {

/// From the least able to act to the most.
enum class ThreadActivity : uint8_t {
  idle,     // Only another thread can wake it: it is in a lock, a condition or a join with no time limit.
  dormant,  // It is a background thread in such a wait with a time limit, or in an event loop, as housekeepers are.
  active,   // It runs, sleeps, reads input or cannot be inspected.
};

/// The most active of this process's threads, but for the library's own and those in `waiting`.
ThreadActivity activity_of_other_threads(std::span<const pid_t> waiting);

inline bool are_other_threads_idle(std::span<const pid_t> waiting) {
  return activity_of_other_threads(waiting) == ThreadActivity::idle;
}

}  // namespace taketurns
