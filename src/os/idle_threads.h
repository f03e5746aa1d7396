// Whether an application can still act by itself.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>

#include "taketurns/units.h"

namespace taketurns {

/// From the least able to act to the most.
enum class ThreadActivity : uint8_t {
  /// Only another thread can wake it: it is in a lock, a condition or a join with no time limit, and has not run.
  idle,
  /// It is a background thread in an event loop or a timed wait, and has hardly run. A housekeeper looks like this, but
  /// so does a thread that waits for work.
  dormant,
  /// It runs, sleeps, reads input or cannot be inspected.
  active,
};

/// Whether a signal could make the application act while all its threads sleep.
bool has_signal_handler();

/// Threads are inspected one after another, and each may wake the next. So only two looks can show that all are asleep.
class ThreadWatch {
 public:
  /// The most active of this process's threads since an earlier look, but for the library's own and those in `waiting`.
  ThreadActivity look(std::span<const pid_t> waiting);

 private:
  std::map<pid_t, Duration> cpu_times_;
  Time since_;
  Time last_stirred_;  // The last look that did not find them idle.
};

}  // namespace taketurns
