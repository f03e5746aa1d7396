#include "backlog.h"

#include "task.h"

namespace taketurns::pytorch {

void Backlog::add(Task& task) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace(task.number(), task.weak_from_this());
}

void Backlog::remove(const Task& task) {
  const std::lock_guard lock(mutex_);
  tasks_.erase(task.number());
}

Backlog::Tasks Backlog::tasks() const { return tasks_below(std::numeric_limits<uint64_t>::max()); }

Backlog::Tasks Backlog::tasks_before(const Task& task) const { return tasks_below(task.number()); }

Backlog::Tasks Backlog::tasks_below(uint64_t number) const {
  Tasks alive;  // It outlives the lock, since freeing a tensor can need the GIL.
  const std::lock_guard lock(mutex_);
  for (auto entry = tasks_.begin(); entry != tasks_.end() && entry->first < number; ++entry) {
    if (auto task = entry->second.lock()) alive.push_back(std::move(task));
  }
  return alive;
}

}  // namespace taketurns::pytorch
