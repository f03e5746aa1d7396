#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

namespace taketurns::pytorch {

class Task;

/// The tasks of one process group that are not finished, in the order of their calls. A Group orders the collectives
/// that share memory, but it sees neither futures' callbacks nor the copies to and from staging tensors.
class Backlog {
 public:
  using Tasks = std::vector<std::shared_ptr<Task>>;

  /// Adding a task again changes nothing.
  void add(Task& task);
  void remove(const Task& task);
  Tasks tasks() const;
  /// Those that were called before this one.
  Tasks tasks_before(const Task& task) const;

 private:
  Tasks tasks_below(uint64_t number) const;

  mutable std::mutex mutex_;
  std::map<uint64_t, std::weak_ptr<Task>> tasks_;
};

}  // namespace taketurns::pytorch
