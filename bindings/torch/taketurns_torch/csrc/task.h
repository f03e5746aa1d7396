// One call of the backend, from its start until its results are in place and its future's callbacks have run.
#pragma once

#include <ATen/core/ivalue.h>

#include <condition_variable>
#include <mutex>

#include "buffers.h"
#include "operations.h"
#include "shared_group.h"
#include "turn.h"

namespace taketurns::pytorch {

/// A task passes three stages. It has *ended* once the Group is done with it. It is *settled* once its results, and
/// those of all earlier calls, are in the caller's tensors. It is *finished* once its future's callbacks have returned.
///
/// Whoever looks at a task settles it, which runs none of the caller's code. Only a Completer completes its future.
class Task : public std::enable_shared_from_this<Task> {
 public:
  enum class Kind : uint8_t { collective, barrier, send, receive };

  /// Construct it while no other call of the group can start.
  Task(Kind kind, const Sequencer::Call& call, Buffers buffers, std::shared_ptr<SharedGroup> group);

  /// Both count the calls of the whole process. See Turn::stamp_now().
  uint64_t number() const { return number_; }
  uint64_t stamp() const { return stamp_; }
  bool is_collective() const { return kind_ == Kind::collective || kind_ == Kind::barrier; }
  SharedGroup::Sequence sequence() const { return sequence_; }
  SharedGroup& group() const { return *group_; }
  const std::shared_ptr<Operations>& operations() const { return operations_; }
  /// That of a send or receive.
  Operation message() const { return operations_->last().value(); }
  const Buffers& buffers() const { return buffers_; }

  /// Looking does not count as waiting for a send or receive.
  bool has_ended() const { return operations_->has_ended(); }
  /// Call it when the program polls the task or attaches a callback, so that no signal handler's hold keeps it back.
  void ask_for() const;
  /// Call it once the program itself has waited. Only then does a failed send or receive fail the group.
  void note_wait() const;
  /// These throw what SharedGroup::wait() does. A limit replaces the group's timeout for a send or receive.
  void await_settled();
  bool await_finished(Duration limit = kForever);
  /// Fails the group and throws, since a callback has waited the whole timeout for this task's.
  [[noreturn]] void give_up_on_callbacks() const;
  /// It counts as finished within its own callbacks.
  bool is_finished();
  /// A signal's handler may change the tensors of a blocking call and put them back. So settling such a call leaves its
  /// results in their copies, and only this moves them. It does nothing for other calls.
  void deliver();
  /// Such a call's Buffers::digest_of_outputs(), from just before handlers could first run.
  std::optional<uint64_t> digest_before_handlers() const { return digest_before_handlers_; }
  bool is_delivered() const { return is_delivered_; }
  /// Call it where the program learns that the task is settled. It can run the program's finalizers, so settling must
  /// not.
  void release_storages();
  /// Null unless it is settled and has failed.
  std::exception_ptr failure() const;

  c10::intrusive_ptr<c10::ivalue::Future> future();
  bool has_future() const;
  /// Whether Python code is attached to its future, or to one that is derived from it.
  bool needs_python() const { return needs_python_; }
  void note_python_callback();
  /// Its owner is letting go, so it must stay alive, and finish, by itself.
  void release();
  /// The Completer's queue for its future.
  const void* queue() const { return group_->queue_of(sequence_); }
  /// Whether this thread is running that task's callbacks.
  static bool runs_callbacks_here(const std::weak_ptr<Task>& task);
  /// Runs one of the task's callbacks on another Completer, since this thread is busy with another of them.
  static void run_callback_elsewhere(std::shared_ptr<std::function<void()>> callback);
  /// The tasks for which another thread has called that, and is still running callbacks. A call that this thread makes
  /// now might have come after those of the callbacks, had PyTorch's order been kept.
  static std::vector<std::shared_ptr<Task>> reordered_elsewhere();

 private:
  /// See Awaited.
  const void* line() const { return is_collective() ? static_cast<const void*>(group_.get()) : this; }
  uint64_t place_in_line() const;
  bool hold();
  /// Call it before waiting or polling.
  void expect_callbacks() const;
  bool await_end(Duration limit, Operation::Counted counted);
  /// Calls the method on a Completer once the task has ended.
  void after_end(const void* queue, void (Task::*method)());
  void settle();
  void check_success() const;
  void write_back();
  /// Finishes a task that has ended, unless that needs a Completer.
  void advance();
  void complete_future();
  /// An earlier task that a barrier must still wait for.
  std::shared_ptr<Task> obstacle() const;
  /// It needs the mutex.
  void mark_finished();

  const Kind kind_;
  const SharedGroup::Sequence sequence_;
  const bool is_from_callback_;
  const bool needs_delivery_;
  const uint64_t number_;
  const uint64_t stamp_;
  const std::shared_ptr<Operations> operations_;
  const Buffers buffers_;
  const std::shared_ptr<SharedGroup> group_;
  std::once_flag written_back_;
  std::optional<uint64_t> digest_before_handlers_;  // Only the main thread uses it.
  std::atomic<bool> is_delivered_ = false;
  std::atomic<bool> has_released_storages_ = false;
  std::atomic<bool> needs_python_ = false;

  mutable std::mutex mutex_;
  std::condition_variable finishing_;
  std::exception_ptr failure_;
  c10::intrusive_ptr<c10::ivalue::Future> future_;  // Null until somebody asks for it.
  bool is_finished_ = false;
};

}  // namespace taketurns::pytorch
