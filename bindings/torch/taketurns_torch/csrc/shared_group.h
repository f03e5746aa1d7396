// What a backend shares with its works, which may outlive it.
#pragma once

#include <taketurns/group.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "backlog.h"
#include "callback.h"
#include "interpreter.h"

namespace taketurns::pytorch {

/// One process group. Every call here is thread-safe.
class SharedGroup : public std::enable_shared_from_this<SharedGroup> {
 public:
  struct CallOptions {
    std::optional<Duration> timeout;  // In place of the group's.
    std::string label;                // See Group::set_label().
  };

  /// `id` is PyTorch's name for the process group.
  static std::shared_ptr<SharedGroup> open(std::string id, std::shared_ptr<GroupEndpoint> endpoint,
                                           const GroupOptions& options);
  static std::shared_ptr<SharedGroup> open(std::string id, std::shared_ptr<GroupEndpoint> endpoint, Group opened);
  SharedGroup(std::string id, std::shared_ptr<GroupEndpoint> endpoint, Group group);

  const std::string& id() const { return id_; }

  /// Those of this process, from the oldest to the newest.
  static std::vector<std::shared_ptr<SharedGroup>> all();
  /// PyTorch gives a name out again only when its last owner is destroyed or aborted, so this finds the newest.
  static std::shared_ptr<SharedGroup> named(const std::string& id);

  /// Runs `calls` while no other thread can make any. Returns false instead if the group is closed.
  bool call(const CallOptions& options, const std::function<void(Group&)>& calls);
  /// Like wait_interruptibly(). An exception aborts the group, so that nothing goes on writing to the caller's tensors.
  bool wait(const Awaited& awaited, Duration limit);
  /// Returns once no operation uses its buffers.
  void abort(const std::string& reason);
  bool has_failed() const;
  /// That includes the ranks that have been silent for too long.
  bool has_deaths() const;
  bool is_broken() const { return has_failed() || has_deaths(); }
  /// Null once it is closed.
  std::shared_ptr<GroupEndpoint> endpoint() const;
  /// Returns a message if one of these ranks has died or left.
  std::optional<std::string> loss_among(const std::vector<int>& ranks) const;
  /// The same if one of those with which this rank makes a subgroup has asked for a change instead.
  std::optional<std::string> change_among(const std::vector<int>& ranks) const;

  /// Leaves the group, and cancels what is not done.
  void close();
  /// Refuses further calls, but stays in the group until the result is destroyed.
  std::shared_ptr<void> detach();
  /// Like that, but the thread that ends the interpreter may make further calls.
  std::shared_ptr<void> keep_for_finalizers();

  /// Stops the calling thread for good if the group is closed to it and the interpreter is about to end.
  void stay_out_of_the_way() const;
  bool is_open() const;
  bool is_for_finalizers() const { return is_for_finalizers_; }

  GroupOptions options() const;
  Duration timeout() const;
  void set_timeout(Duration timeout);

  Backlog& backlog() const { return *backlog_; }
  Tasks unfinished() const { return backlog_->unfinished(); }
  /// Those of all groups that share memory with the buffers, in the order of their calls.
  static Tasks receives_into(const Buffers& buffers, uint64_t below_call = UINT64_MAX);
  /// One whose callbacks are running or bound to run, or else null.
  static std::shared_ptr<Task> task_with_due_callbacks(const std::vector<std::shared_ptr<SharedGroup>>& groups);
  void note_replaced_data(Task& task);
  /// Call it wherever the program learns that a call has ended, and so all earlier ones. See
  /// Task::free_replaced_data().
  void free_replaced_data();

  /// Call it for each collective call, with the last of its operations, or with none if it could not begin them all.
  void note_call(const std::optional<Operation>& last);
  uint64_t calls() const;
  static uint64_t calls_of_this_thread();
  /// The result makes every group forget the calls that this thread has made since. Call that with the GIL.
  static std::function<void()> keep_last_calls();
  /// Writes the results of a call that has taken effect. If it cannot, this aborts the group and throws, since the
  /// other ranks have gone on.
  void write_back(const Buffers& buffers);
  /// A collective has failed, and its results are not in the caller's tensors. It may yet turn out to have taken
  /// effect.
  void note_doubt(const Operation& operation, const Buffers& buffers);
  /// Once the group has changed, writes the results of those that did.
  void settle_doubts();
  /// Call it after that. Throws if the call took effect, but its caller cannot be given the result.
  bool last_call_took_effect() const;

  const std::shared_ptr<Attachments>& attachments() const { return attachments_; }
  /// Names a Completer's queue. The calls of callbacks have their own, so that a wait for one lets no callback pass.
  const void* queue_for(bool is_from_callback) const { return &queue_names_.at(is_from_callback ? 1 : 0); }
  bool is_inherited() const { return getpid() != process_; }

 private:
  struct Membership {
    Membership(std::shared_ptr<GroupEndpoint> shared, Group opened)
        : endpoint(std::move(shared)), group(std::move(opened)) {}

    const std::shared_ptr<GroupEndpoint> endpoint;
    Group group;
  };

  struct LastCall {
    uint64_t number = 0;
    std::optional<Operation> operation;
    bool is_in_backward = false;
    std::thread::id thread = std::this_thread::get_id();
  };

  /// False if it is closed, or only stands in for a default group that is still to be reconfigured. It needs the mutex.
  bool has_all(const std::vector<int>& ranks) const;

  const std::string id_;
  const pid_t process_ = getpid();
  const std::array<char, 2> queue_names_{};
  const std::shared_ptr<Attachments> attachments_;
  const std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
  std::atomic<bool> is_for_finalizers_ = false;

  mutable std::recursive_mutex mutex_;  // An operation's callback may run at once, and make further calls.
  GroupOptions options_;
  std::shared_ptr<Membership> membership_;
  CallOptions applied_;
  LastCall last_call_;
  std::string lost_result_;  // Why write_back() has failed, if it has.

  mutable std::mutex tasks_mutex_;
  std::list<std::weak_ptr<Task>> with_replaced_data_;
  std::list<std::pair<Operation, Buffers>> in_doubt_;
};

}  // namespace taketurns::pytorch
