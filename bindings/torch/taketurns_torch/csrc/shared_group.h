// What a backend shares with its works, which may outlive it.
#pragma once

#include <taketurns/group.h>
#include <unistd.h>

#include <functional>
#include <mutex>

#include "backlog.h"
#include "interpreter.h"

namespace taketurns::pytorch {

/// Collectives are paired by their order. A program's calls and those of its futures' callbacks interleave differently
/// on each rank, so each kind has a Group of its own. The two fail together. Every call here is thread-safe.
class SharedGroup : public std::enable_shared_from_this<SharedGroup> {
 public:
  enum class Sequence : uint8_t { program, callbacks };

  /// `id` is PyTorch's name for the process group.
  static std::shared_ptr<SharedGroup> open(std::string id, std::shared_ptr<GroupEndpoint> endpoint,
                                           const GroupOptions& options);
  SharedGroup(std::string id, std::shared_ptr<GroupEndpoint> endpoint, const GroupOptions& options);

  /// Those of this process, from the oldest to the newest.
  static std::vector<std::shared_ptr<SharedGroup>> all();
  /// PyTorch gives a name out again only when its last owner is destroyed or aborted, so this finds the newest.
  static std::shared_ptr<SharedGroup> named(const std::string& id);

  /// Calls `action` with the Group, whose timeout is meanwhile `own_timeout`. Returns false if the group is closed.
  bool use(Sequence sequence, std::optional<Duration> own_timeout, const std::function<void(Group&)>& action);
  /// Like wait_interruptibly(). An exception aborts the group, so that nothing goes on writing to the caller's tensors.
  bool wait(const Awaited& awaited, Duration limit);
  /// Returns once no operation uses its buffers.
  void abort(const std::string& reason);
  /// After one Group has failed with this error.
  void spread_failure(const Error& error);
  bool has_failed() const;

  /// Leaves the group, and cancels what is not done.
  void close();
  /// Refuses further calls, but stays in the group until the result is destroyed.
  std::shared_ptr<void> detach();

  Duration timeout() const;
  void set_timeout(Duration timeout);
  /// Null once the group is closed.
  std::shared_ptr<GroupEndpoint> endpoint() const;
  /// Returns a message if one of these ranks has died or left.
  std::optional<std::string> loss_among(const std::vector<int>& ranks) const;
  Backlog& backlog() { return backlog_; }
  /// Names a Completer's queue for each sequence.
  const void* queue_of(Sequence sequence) const { return &queue_names_.at(static_cast<size_t>(sequence)); }
  bool is_inherited() const { return getpid() != process_; }

 private:
  struct Open {
    std::shared_ptr<GroupEndpoint> endpoint;
    std::unique_ptr<Group> program;
    std::unique_ptr<Group> callbacks;  // Few programs need it, so the first such call opens it.
  };

  void open_for_callbacks();
  void guard_join(const Operation& joined);

  const std::string id_;
  const pid_t process_ = getpid();
  const std::array<char, 2> queue_names_{};
  Backlog backlog_;
  mutable std::mutex mutex_;
  GroupOptions options_;
  std::shared_ptr<Open> open_;
};

}  // namespace taketurns::pytorch
