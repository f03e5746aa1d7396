// A lane is a thread that runs tasks for the core, such as sealing and opening packets. Only the serving thread, which
// calls the core, ever touches the core itself.
#pragma once

#include <atomic>
#include <exception>
#include <memory>
#include <utility>

#include "taketurns/units.h"

namespace taketurns {

/// Lanes are numbered from zero, which is whichever thread serves the core.
using LaneIndex = int;
inline constexpr LaneIndex kServingLane = 0;
inline constexpr LaneIndex kAnyLane = -1;

/// Lets the core keep the bytes of a received batch until a lane has opened them.
struct BatchLoan {
  std::shared_ptr<const void> owner;  ///< This is null if the bytes are not lent.
  LaneIndex lane = kAnyLane;          ///< The lane that has the bytes in its cache.
};

class Task {
 public:
  virtual ~Task() = default;
  /// Runs on any lane, so it may touch only the task, what is pinned for it, and what belongs to that lane alone.
  virtual void run(LaneIndex lane) = 0;
  /// Runs on the serving thread after run(), outside every other call of the core. It may destroy the task.
  virtual void on_finished() = 0;

 private:
  friend class LanePool;
  std::atomic<bool> has_run_ = false;
  std::exception_ptr failure_;
};

/// Runs tasks in any order, and reports them in any order. Core::poll() follows the reports.
class Lanes {
 public:
  virtual ~Lanes() = default;
  /// The number of lanes, including the serving thread.
  virtual int count() const = 0;
  /// Whether a batch of this size should go into a task. If not, the caller deals with it at once.
  virtual bool wants(Bytes batch) = 0;
  /// The task must stay in place until it is reported or withdrawn. `near` names a lane whose cache holds its input.
  /// If many tasks are waiting, this runs one, but it reports none.
  virtual void submit(Task& task, LaneIndex near) = 0;
  /// Returns once a submitted task has run, which unpins its buffers. Its report still follows.
  virtual void wait(Task& task) = 0;
  /// Returns once a submitted task is not running and never will be. No report follows.
  virtual void withdraw(Task& task) = 0;
};

}  // namespace taketurns
