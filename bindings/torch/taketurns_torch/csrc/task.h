// One call of the backend, from its start until its results are in place and its future's callbacks have run.
#pragma once

#include <ATen/core/ivalue.h>

#include <mutex>

#include "base/steady_condition.h"
#include "buffers.h"
#include "operations.h"
#include "shared_group.h"

namespace taketurns::pytorch {

/// A task passes three stages. It has *ended* once the Group and its Mirror are done with it. It is *settled* once its
/// results, and those of all earlier calls, are in the caller's tensors. It is *finished* once its future's callbacks
/// have returned.
///
/// Whoever looks at a task settles it, which runs none of the caller's code. Only a Completer completes its future.
class Task : public std::enable_shared_from_this<Task> {
 public:
  enum class Kind : uint8_t { collective, barrier, send, receive };

  /// Construct it while no other call of the group can start.
  Task(Kind kind, Operations operations, Buffers buffers, std::shared_ptr<SharedGroup> group);

  /// It counts the calls of the whole process.
  uint64_t number() const { return number_; }
  static uint64_t last_number();
  /// See Callback::stamp_now().
  uint64_t stamp() const { return stamp_; }
  bool is_collective() const { return kind_ == Kind::collective || kind_ == Kind::barrier; }
  bool is_receive() const { return kind_ == Kind::receive; }
  bool is_from_callback() const { return is_from_callback_; }
  Time start() const { return start_; }
  std::thread::id thread() const { return thread_; }
  SharedGroup& group() const { return *group_; }
  /// The last of its operations. A send or receive has only one.
  const Operation& operation() const { return operations_.last(); }
  const Buffers& buffers() const { return buffers_; }

  bool has_ended() const { return pytorch::has_ended(operation()) && copies_end_within(Duration(0)); }
  /// Call it once the program itself has waited. Only then does a failed send or receive fail the group.
  void note_wait() const;
  /// The same, for a wait that has other tasks to get through first.
  void note_wait_at_its_end();
  /// These throw what SharedGroup::wait() does. A limit replaces the group's timeout for a send or receive.
  void await_settled();
  bool await_finished(Duration limit = kForever);
  /// Within a callback, waits for this task's by repeating `is_over_soon`. Throws after the group's timeout if those
  /// wait for the caller in turn.
  void await_callbacks(const std::function<bool()>& is_over_soon) const;
  /// It counts as finished within its own callbacks.
  bool is_finished();
  /// Puts its results into the caller's tensors. Call it once the task has ended.
  void write_back();
  /// Frees the memory that the program has replaced during the call. That can run its finalizers, so settling must not.
  void free_replaced_data();
  /// Null unless it is settled and has failed.
  std::exception_ptr failure() const;
  void note_failure(std::exception_ptr failure);

  c10::intrusive_ptr<c10::ivalue::Future> future();
  /// A future that knows of a device gives its callbacks streams, and makes its waits order the caller's after those.
  std::vector<c10::Device> devices() const;
  bool has_future() const;
  /// Whether Python code is attached to its future, or to one that is derived from it. A sparse sum cannot outlast the
  /// interpreter either, since it has further calls to make.
  bool needs_python() const { return needs_python_ || buffers_.derives_result(); }
  void note_python_callback();
  /// Whether its future has callbacks, or may have some that only C++ knows of.
  bool has_followers() const { return needs_python_ || is_future_in_cpp_; }
  void note_future_in_cpp() { is_future_in_cpp_ = true; }

  /// See Hold. Returns false if it is held already.
  bool hold();
  bool is_held() const { return is_held_; }
  void let_go();
  /// For a receive. Returns false if it must be tried again, since data is moving or is about to. One with a staging
  /// tensor needs no other memory, but counts as on a detour too.
  bool begin_detour();
  /// Lets go of it. A receive then goes on in its tensor, or its message is copied there, once no data is moving. If
  /// the tensor's memory has gone meanwhile, this aborts the group instead.
  void return_to_tensors();
  /// A call must not overtake the earlier receives that write its memory. So this returns those.
  static void end_detours_over(const Buffers& buffers, uint64_t below_call = UINT64_MAX);

  /// See SharedGroup::note_doubt().
  void keep_results_if_it_fails() { keeps_results_ = true; }
  /// Makes it stay alive, and finish, by itself.
  void release();
  /// Whether this thread is completing some task's future.
  static bool is_running_callbacks();
  /// The Completer's queue for its future.
  const void* queue() const { return group_->queue_for(is_from_callback_ && is_collective()); }

 private:
  /// A method for a Completer, and its queue.
  struct Step {
    const void* queue;
    void (Task::*method)();
  };

  bool copies_end_within(Duration limit) const {
    return buffers_.mirror() == nullptr || buffers_.mirror()->rests_within(limit);
  }
  bool await_end(Duration limit, Operation::Counted counted);
  /// Takes the step once the task has ended, and is not held.
  void after_end(Step step);
  void end_detour();
  bool try_to_end_detour();
  void settle();
  void check_success() const;
  void release_storages();
  /// Finishes a task that has ended, unless that needs a Completer.
  void advance();
  void complete_future();
  void give_outcome(const std::exception_ptr& error) const;
  /// An earlier task that a barrier must still wait for.
  std::shared_ptr<Task> obstacle() const;
  /// Whether its callbacks wait, through any others, for themselves.
  bool is_in_a_cycle() const;
  /// It needs the mutex.
  void mark_finished();

  const Kind kind_;
  const bool is_from_callback_;
  const std::thread::id thread_ = std::this_thread::get_id();
  const Time start_ = std::chrono::steady_clock::now();
  const uint64_t number_;
  const uint64_t stamp_;
  const Operations operations_;
  const Buffers buffers_;
  const std::shared_ptr<SharedGroup> group_;
  std::once_flag written_back_;
  std::atomic<bool> is_released_ = false;
  std::atomic<bool> has_released_storages_ = false;
  std::atomic<bool> needs_python_ = false;
  std::atomic<bool> is_future_in_cpp_ = false;
  std::atomic<bool> is_awaited_with_others_ = false;
  std::atomic<bool> keeps_results_ = false;

  std::mutex detour_mutex_;
  std::atomic<bool> is_on_detour_ = false;
  std::unique_ptr<std::byte[]> detour_;  // It stands for a tensor that is written in place.

  mutable std::mutex mutex_;
  SteadyCondition finishing_;
  std::exception_ptr failure_;
  mutable std::weak_ptr<const Task> awaited_;  // One of its callbacks is waiting for that task's.
  std::vector<c10::Storage> replaced_data_;
  c10::intrusive_ptr<c10::ivalue::Future> future_;  // Null until somebody asks for it.
  std::vector<Step> put_off_;                       // Until its hold ends.
  std::atomic<bool> is_held_ = false;               // It changes only under the mutex.
  bool is_finished_ = false;
};

}  // namespace taketurns::pytorch
