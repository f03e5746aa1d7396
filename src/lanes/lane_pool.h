// An endpoint's worker threads. The serving thread passes tasks to a small mailbox for each, so that lanes share no
// lock and no queue. It runs whatever they have no room for, and wakes another lane only when that work piles up.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/prefetch.h"
#include "base/ring.h"
#include "os/home_process.h"
#include "platform/lanes.h"
#include "taketurns/units.h"

namespace taketurns {

/// Only the serving thread calls it. A lane's thread starts when it is first needed.
class LanePool final : public Lanes {
 public:
  /// A smaller batch is not worth the cost of passing a task between cores.
  static constexpr Bytes kMinTask{16 << 10};

  /// A lane calls `wake_server` when it finishes a task after may_sleep() has returned true. Tests replace `now`.
  LanePool(int count, std::function<void()> wake_server, Time (*now)() = std::chrono::steady_clock::now);
  ~LanePool() override;

  int count() const override { return count_; }
  bool wants(Bytes batch) override;
  void submit(Task& task, LaneIndex near) override;
  void wait(Task& task) override;
  void withdraw(Task& task) override;

  /// Distributes the waiting tasks, and runs some of those that are left over. Call it after each Core::poll().
  void dispatch(bool core_is_idle);
  /// Reports the tasks that have run. An exception from one is thrown here, after its report.
  void report_finished();
  /// The serving thread has nothing left to do at once.
  void on_caught_up() { batches_in_a_row_ = 0; }
  bool has_tasks() const { return !submitted_.empty(); }
  /// Whether the serving thread has tasks to run, or can expect a report sooner than it could wake from sleep.
  bool busy() const;
  /// Asks to be woken for the next report. Returns false if there is work already.
  bool may_sleep();
  int awake_count() const;
  /// Returns the first lane that is awake and has a short queue, or kAnyLane. Tasks that go there leave the lanes that
  /// are not needed without work, so that they sleep instead of polling.
  LaneIndex first_with_room() const;

 private:
  struct Lane {
    enum State : int { asleep, waking, awake };
    static constexpr size_t kSlots = 16;

    /// A ring of tasks, in which null marks a free slot. Whoever exchanges a task out of its slot runs it.
    alignas(kCacheLine) std::array<std::atomic<Task*>, kSlots> mailbox{};
    alignas(kCacheLine) std::atomic<State> state = waking;
    // The rest belongs to the serving thread.
    alignas(kCacheLine) size_t next_slot = 0;
    int load = 0;  // Tasks that were given to this lane and are not known to have run.
    std::jthread thread;
  };
  struct Submitted {
    Task* task;
    Lane* lane = nullptr;  // The lane whose load counts the task.
    bool prefers_lane = false;
  };

  static void execute(Task& task, LaneIndex lane) noexcept;
  void work(Lane& lane, LaneIndex index);
  Task* await_task(Lane& lane, std::atomic<Task*>& slot, Duration& earned);

  void distribute();
  Lane* least_loaded();
  bool give(Task& task, Lane& lane);
  void run_oldest();
  void steal(int min_load);
  void wake_another();
  static void wake(Lane& lane);
  /// Takes a task back, unless it has started.
  bool recall(Task& task);
  std::vector<Submitted>::iterator find(const Task& task);
  static void unload(Submitted& submitted);

  const HomeProcess home_;
  Time (*const now_)();
  const int count_;
  int max_started_;
  const std::function<void()> wake_server_;
  std::vector<std::unique_ptr<Lane>> lanes_;  // Index 0 is lane 1.
  std::vector<Submitted> submitted_;          // Tasks that have not been reported yet, in the order of submission.
  Ring<Task*> backlog_;                       // Submitted tasks that no lane has been given yet.
  int batches_in_a_row_ = 0;                  // Batches since the serving thread last caught up.
  Time backlogged_since_ = kNever;
  Time last_change_;  // The last report, or the submission that ended a time with no tasks.
  alignas(kCacheLine) std::atomic<bool> server_sleeps_ = false;
  std::atomic<bool> stopping_ = false;
  /// The serving thread is running a task, and will distribute more after it. Idle lanes stay awake for those.
  alignas(kCacheLine) std::atomic<bool> more_will_come_ = false;
};

}  // namespace taketurns
