// Keeps the tensors of the calls that are under way as they are, while signal handlers run.
#pragma once

#include "task.h"

namespace taketurns::pytorch {

/// A call whose data is moving needs no more of any program, so it is waited for. Any other may need this program to go
/// on, so it is sent on a detour, where it goes on moving data. A task that is held stays there, and its future stays
/// open, until the hold ends or the program asks for it.
///
/// Only the main thread makes holds, and they nest. These are called without the GIL.
class Hold {
 public:
  Hold();
  Hold(const Hold&) = delete;
  ~Hold() { let_go(); }

  /// Returns whether the handlers may run. It polls, since the program is in no wait that Ctrl-C should abort.
  bool is_ready_within(Duration limit);
  void end();

  /// A wait may need what callbacks do. Call this before one, with null if it is not for any particular task.
  static void on_wait(const Task* awaited);
  /// Whether a callback that waits for this held task may go on, since one of those waits may need it.
  static bool lets_callbacks_follow(const Task& task);

 private:
  bool secure_collectives(SharedGroup& group);
  bool secure_receives();
  /// Holds a task, unless it has ended. Returns whether it has.
  bool take(const std::shared_ptr<Task>& task);
  /// Whether the callbacks of a task that has ended may be running, and are still worth waiting for.
  bool awaits_callbacks_of(Task& ended);
  bool awaits_callbacks_of_messages();
  bool is_patient_with_callbacks();
  /// Returns the tasks that it held.
  std::map<uint64_t, std::shared_ptr<Task>> let_go();

  const Time start_ = std::chrono::steady_clock::now();
  const uint64_t last_call_ = Task::last_number();
  std::optional<Time> callbacks_seen_;
  // A lock of all holds guards these.
  std::map<uint64_t, std::shared_ptr<Task>> held_;
  bool has_waited_ = false;
  bool has_awaited_callbacks_ = false;
};

}  // namespace taketurns::pytorch
