// A group's calls that have yet to finish.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "buffers.h"
#include "footprint_index.h"

namespace taketurns::pytorch {

class Task;
using Tasks = std::vector<std::shared_ptr<Task>>;

/// A Group sees neither futures' callbacks nor the copies to and from staging tensors, so this keeps the tasks that
/// later calls, and leaving, may have to wait for. A late rank can leave any number of them, so what a call asks of
/// this must not look at them all. Lists are in the order of the calls. Every call here is thread-safe.
class Backlog : public std::enable_shared_from_this<Backlog> {
 public:
  /// Call it for each new task, while no other call of the group can start.
  void add(Task& task);
  /// Call it when a task gets a future.
  void add_future(Task& task);
  void note_written_back(const Task& task);
  void note_finished(const Task& task);

  /// The collectives, and the messages with futures or staging tensors.
  Tasks unfinished() const { return list(unfinished_); }
  Tasks sends() const { return list(sends_); }
  Tasks receives() const { return list(receives_); }
  /// Those that share memory with the buffers.
  Tasks receives_into(const Buffers& buffers) const;
  /// The collectives before this call whose results have not been written back.
  Tasks unsettled_before(uint64_t call) const { return list(unsettled_, call); }
  /// Those that share memory with the buffers in a way that the Group does not order: one of the two writes it, and one
  /// reaches it through a staging tensor.
  Tasks prerequisites_of(const Buffers& buffers) const;
  /// Another thread notes the ends of messages. This waits until it has noted those that ended before this task.
  void catch_up_with(const Task& ended) const;
  /// Among the collectives and the messages that have ended, the first by Task::stamp() that is wanted.
  std::shared_ptr<Task> first_due(const std::function<bool(Task&)>& is_wanted, uint64_t below_stamp = UINT64_MAX) const;

  /// How many tasks this process has looked up in all, for tests of the above.
  static uint64_t lookups() { return lookups_; }

 private:
  using ByCall = std::map<uint64_t, std::weak_ptr<Task>>;

  Tasks list(const ByCall& tasks, uint64_t below_call = UINT64_MAX) const;
  /// It needs the mutex.
  static Tasks find(const ByCall& tasks, const std::set<uint64_t>& calls);
  void follow_message(const Task& message);

  static inline std::atomic<uint64_t> lookups_ = 0;

  mutable std::mutex mutex_;  // No task is freed under it, since freeing a tensor can need the GIL.
  ByCall unfinished_;
  ByCall sends_;
  ByCall receives_;
  FootprintIndex receives_memory_;
  ByCall unsettled_;
  std::set<std::pair<uint64_t, uint64_t>> due_;  // Each has its stamp and its call.
  /// The memory of the unsettled collectives.
  FootprintIndex staged_outputs_;
  FootprintIndex outputs_in_place_;
  FootprintIndex inputs_in_place_;
};

}  // namespace taketurns::pytorch
