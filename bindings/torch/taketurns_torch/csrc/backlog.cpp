#include "backlog.h"

#include "task.h"

namespace taketurns::pytorch {

void Backlog::add(Task& task) {
  std::unique_lock lock(mutex_);
  const ByCall::value_type entry(task.number(), task.weak_from_this());
  if (!task.is_collective()) (task.is_receive() ? receives_ : sends_).insert(entry);
  if (task.is_receive()) receives_memory_.add(task.number(), task.buffers().uses().front().footprint);
  if (task.is_collective() || task.buffers().has_staging()) unfinished_.insert(entry);
  if (!task.is_collective()) {
    lock.unlock();
    if (task.is_receive() && task.buffers().has_staging()) follow_message(task);
    return;
  }
  unsettled_.insert(entry);
  due_.emplace(task.stamp(), task.number());
  for (const Buffers::Use& use : task.buffers().uses()) {
    // Such an input has been copied already. On a device, that copy has only been given to the caller's stream.
    if (use.staging.defined() && !use.is_written() && use.tensor.is_cpu()) continue;
    auto& index = !use.is_written() ? inputs_in_place_ : use.is_staged() ? staged_outputs_ : outputs_in_place_;
    index.add(task.number(), use.footprint);
  }
}

void Backlog::catch_up_with(const Task& ended) const {
  std::unique_lock lock(mutex_);
  const bool has_messages = unfinished_.size() > due_.size();
  lock.unlock();
  if (has_messages) ended.operation().await_due_callbacks();
}

void Backlog::add_future(Task& task) {
  if (task.is_collective()) return;
  std::unique_lock lock(mutex_);
  unfinished_.emplace(task.number(), task.weak_from_this());
  lock.unlock();
  follow_message(task);
}

void Backlog::follow_message(const Task& message) {
  message.operation().notify([self = shared_from_this(), stamp = message.stamp(), call = message.number()] {
    const std::lock_guard lock(self->mutex_);
    if (self->unfinished_.contains(call)) self->due_.emplace(stamp, call);
  });
}

void Backlog::note_written_back(const Task& task) {
  const std::lock_guard lock(mutex_);
  sends_.erase(task.number());
  receives_.erase(task.number());
  unsettled_.erase(task.number());
  for (FootprintIndex* index : {&receives_memory_, &staged_outputs_, &outputs_in_place_, &inputs_in_place_})
    index->remove(task.number());
}

void Backlog::note_finished(const Task& task) {
  const std::lock_guard lock(mutex_);
  unfinished_.erase(task.number());
  due_.erase({task.stamp(), task.number()});
}

Tasks Backlog::list(const ByCall& tasks, uint64_t below_call) const {
  Tasks alive;
  const std::lock_guard lock(mutex_);
  for (auto entry = tasks.begin(); entry != tasks.end() && entry->first < below_call; ++entry, ++lookups_) {
    if (auto task = entry->second.lock()) alive.push_back(std::move(task));
  }
  return alive;
}

Tasks Backlog::prerequisites_of(const Buffers& buffers) const {
  const std::lock_guard lock(mutex_);
  std::set<uint64_t> calls;
  for (const Buffers::Use& use : buffers.uses()) {
    staged_outputs_.find(use.footprint, calls);
    if (use.is_staged()) outputs_in_place_.find(use.footprint, calls);
    if (use.is_staged() && use.is_written()) inputs_in_place_.find(use.footprint, calls);
  }
  return find(unsettled_, calls);
}

Tasks Backlog::receives_into(const Buffers& buffers) const {
  const std::lock_guard lock(mutex_);
  std::set<uint64_t> calls;
  for (const Buffers::Use& use : buffers.uses()) receives_memory_.find(use.footprint, calls);
  return find(receives_, calls);
}

Tasks Backlog::find(const ByCall& tasks, const std::set<uint64_t>& calls) {
  Tasks found;
  lookups_ += calls.size();
  for (const uint64_t call : calls) {
    if (auto task = tasks.at(call).lock()) found.push_back(std::move(task));
  }
  return found;
}

std::shared_ptr<Task> Backlog::first_due(const std::function<bool(Task&)>& is_wanted, uint64_t below_stamp) const {
  for (std::pair<uint64_t, uint64_t> last;; ++lookups_) {
    std::unique_lock lock(mutex_);
    const auto next = due_.upper_bound(last);
    if (next == due_.end() || next->first >= below_stamp) return nullptr;
    last = *next;
    std::shared_ptr<Task> task = unfinished_.at(last.second).lock();
    lock.unlock();
    if (task && is_wanted(*task)) return task;
  }
}

}  // namespace taketurns::pytorch
