// Keeps the tensors of this process's calls as they are, while signal handlers run.
#pragma once

#include "task.h"

namespace taketurns::pytorch {

/// Handlers may run once no collective is pending and no callback is running. A posted message may never end, so it is
/// held instead: a receive goes on a detour, and futures stay open, until the hold ends or the program asks for them.
///
/// Holds nest. These are called without the GIL.
class Hold {
 public:
  /// A chain of callbacks need never end. To cut it, this holds the futures of the collectives that they start next.
  /// Other threads' next collectives wait for `patience` seconds, and for as long again once it is ready.
  Hold(bool cuts_chains, double patience);
  Hold(const Hold&) = delete;
  ~Hold() { let_go(); }

  /// Returns whether the handlers may run. It polls, since the program is in no wait that Ctrl-C should abort.
  bool is_ready_within(Duration limit);
  /// The number of the oldest call that was in the way, or zero.
  uint64_t obstacle() const { return obstacle_ ? obstacle_->number() : 0; }
  /// How old that call is, as a part of its group's timeout.
  double used_part_of_timeout() const;
  void end();

  /// The handlers are put off until take_up(). The main thread gets this signal once the obstacle has finished.
  void put_off(int reminder);
  void take_up(bool is_last_handler);
  static void on_finish(uint64_t call);
  /// Call it for each collective. A handler whose rank has made some while it was put off has lost its place among
  /// them, so its own get a label. The others get an empty one.
  static std::string label_collective(const SharedGroup& group);
  /// Call it before a collective takes its tensors, and keep the result until that has begun.
  static std::shared_ptr<void> admit_collective();
  static void on_call(const std::shared_ptr<Task>& task);
  /// A handler's wait may need what the callbacks of held tasks do. Call this before any wait.
  static void on_wait();

 private:
  bool is_ours(const Task& task) const;
  static bool has_one_on_this_thread();
  void note_obstacle(const std::shared_ptr<Task>& task);
  /// Looks at the messages, or else at the collectives.
  void find_obstacle(bool among_messages);
  bool secure_messages();
  /// Returns the tasks that it held.
  Tasks let_go();

  const uint64_t last_call_ = Task::last_number();
  const Time start_ = std::chrono::steady_clock::now();
  const std::thread::id thread_ = std::this_thread::get_id();
  const Duration patience_;
  std::shared_ptr<Task> obstacle_;
  std::map<std::string, int> overtaking_calls_;
  // A lock of all holds guards these.
  bool cuts_chains_;
  Tasks held_;
};

}  // namespace taketurns::pytorch
