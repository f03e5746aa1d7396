// What a backend shares with its works, which may outlive it.
#pragma once

#include <unistd.h>

#include <functional>
#include <mutex>

#include "backlog.h"
#include "interpreter.h"
#include "sequencer.h"

namespace taketurns::pytorch {

/// One process group. Every call here is thread-safe.
class SharedGroup {
 public:
  /// Where a collective was called.
  enum class Sequence : uint8_t { program, callbacks };

  /// `id` is PyTorch's name for the process group.
  static std::shared_ptr<SharedGroup> open(std::string id, std::shared_ptr<GroupEndpoint> endpoint,
                                           const GroupOptions& options);
  SharedGroup(std::string id, std::shared_ptr<GroupEndpoint> endpoint, const GroupOptions& options);

  /// Those of this process, from the oldest to the newest.
  static std::vector<std::shared_ptr<SharedGroup>> all();
  /// PyTorch gives a name out again only when its last owner is destroyed or aborted, so this finds the newest.
  static std::shared_ptr<SharedGroup> named(const std::string& id);

  Sequencer& sequencer() const { return *sequencer_; }
  /// Like wait_interruptibly(). An exception aborts the group, so that nothing goes on writing to the caller's tensors.
  bool wait(const Awaited& awaited, Duration limit);
  /// These four are the Sequencer's, but count a detached group as closed.
  void abort(const std::string& reason);
  bool has_failed() const { return !is_open() || sequencer_->has_failed(); }
  std::shared_ptr<GroupEndpoint> endpoint() const { return is_open() ? sequencer_->endpoint() : nullptr; }
  std::optional<std::string> loss_among(const std::vector<int>& ranks) const;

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

  Duration timeout() const { return sequencer_->timeout(); }
  void set_timeout(Duration timeout) const { sequencer_->set_timeout(timeout); }
  Backlog& backlog() { return backlog_; }
  /// Names a Completer's queue for each sequence.
  const void* queue_of(Sequence sequence) const { return &queue_names_.at(static_cast<size_t>(sequence)); }
  bool is_inherited() const { return getpid() != process_; }

 private:
  const std::string id_;
  const pid_t process_ = getpid();
  const std::array<char, 2> queue_names_{};
  Backlog backlog_;
  const std::shared_ptr<Sequencer> sequencer_;
  std::atomic<bool> is_for_finalizers_ = false;
  mutable std::mutex mutex_;
  std::shared_ptr<void> membership_;  // Destroying it closes the Sequencer.
};

}  // namespace taketurns::pytorch
