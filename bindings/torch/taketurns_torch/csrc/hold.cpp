#include "hold.h"

#include <algorithm>

#include "base/per_process.h"
#include "detours.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kHoldCheck = std::chrono::microseconds(500);
/// Ranks never call at quite the same moment, and a call that ends needs no copies. So none are made sooner than this.
constexpr Duration kUsualSkew = std::chrono::milliseconds(100);
/// A callback that is running already may be half way through a tensor. It may also need a lock that the handler's own
/// thread holds, so the wait for it must have an end.
constexpr Duration kPatienceWithCallbacks = std::chrono::seconds(5);

struct Holds {
  std::mutex mutex;
  std::vector<Hold*> active;
  std::atomic<bool> has_any = false;
};

}  // namespace

Hold::Hold() {
  auto& holds = per_process<Holds>();
  const std::lock_guard lock(holds.mutex);
  holds.active.push_back(this);
  holds.has_any = true;
}

bool Hold::is_ready_within(Duration limit) {
  for (const Time end = std::chrono::steady_clock::now() + limit;; std::this_thread::sleep_for(kHoldCheck)) {
    const uint64_t calls = Task::last_number();
    bool is_ready = true;
    for (const auto& group : SharedGroup::all()) is_ready &= secure_collectives(*group);
    is_ready &= secure_receives();
    is_ready &= !awaits_callbacks_of_messages();
    // A callback may have started a call in a group that has been looked at, and returned since.
    if (is_ready && (calls == Task::last_number() || !is_patient_with_callbacks())) return true;
    if (std::chrono::steady_clock::now() >= end) return false;
  }
}

bool Hold::take(const std::shared_ptr<Task>& task) {
  if (!task->has_ended() && task->hold()) {
    const std::lock_guard lock(per_process<Holds>().mutex);
    held_.emplace(task->number(), task);
  }
  if (!task->has_ended()) return false;
  // Its result goes in now, or else it could while the handlers run. A chain of callbacks need never end, though.
  const bool may_start_a_callback =
      (task->has_followers() || task->is_from_callback()) && callbacks_seen_ && !is_patient_with_callbacks();
  if (!task->is_held() || (held_.contains(task->number()) && !may_start_a_callback)) task->return_to_tensors();
  return true;
}

bool Hold::is_patient_with_callbacks() {
  const Time now = std::chrono::steady_clock::now();
  if (!callbacks_seen_) callbacks_seen_ = now;
  return now - *callbacks_seen_ < kPatienceWithCallbacks;
}

bool Hold::awaits_callbacks_of(Task& ended) {
  if (!ended.has_future() || ended.has_slow_callbacks || ended.is_held() || ended.is_finished()) return false;
  ended.has_slow_callbacks = !is_patient_with_callbacks();
  return !ended.has_slow_callbacks;
}

bool Hold::awaits_callbacks_of_messages() {
  bool has_callbacks = false;
  for (const auto& group : SharedGroup::all()) {
    for (const auto& task : group->backlog().unfinished())
      has_callbacks |= !task->is_collective() && task->has_ended() && awaits_callbacks_of(*task);
  }
  return has_callbacks;
}

bool Hold::secure_collectives(SharedGroup& group) {
  bool has_callbacks = false;
  bool is_exposed = false;
  for (const auto& task : group.backlog().unfinished()) {
    if (!task->is_collective()) continue;
    if (!take(task)) {
      if (task->buffers().uses().empty() || is_on_detour(*task)) continue;
      end_detour(*task);  // A call that shares some of its memory may have taken that back.
      is_exposed |= task->number() <= last_call_ || task->is_from_callback();  // Other threads may call for ever.
    } else {
      has_callbacks |= awaits_callbacks_of(*task);
    }
  }
  if (is_exposed && std::chrono::steady_clock::now() - start_ >= kUsualSkew) begin_detours(group);
  return !is_exposed && !has_callbacks;
}

// A message that is copied later must not overwrite a newer one that has arrived in place. So the last comes first.
bool Hold::secure_receives() {
  Tasks posted;
  for (const auto& group : SharedGroup::all()) std::ranges::move(group->backlog().receives(), back_inserter(posted));
  std::ranges::sort(posted, {}, &Task::number);
  std::erase_if(posted, [this](const auto& receive) { return take(receive); });
  return std::all_of(posted.rbegin(), posted.rend(), [this](const auto& receive) {
    return (receive->number() > last_call_ && !receive->is_from_callback()) || begin_detour(*receive);
  });
}

std::map<uint64_t, std::shared_ptr<Task>> Hold::let_go() {
  auto& holds = per_process<Holds>();
  std::unique_lock lock(holds.mutex);
  if (std::erase(holds.active, this) == 0) return {};  // It has ended, or a handler has forked.
  holds.has_any = !holds.active.empty();
  lock.unlock();
  for (const auto& [call, task] : held_) task->let_go();
  return std::exchange(held_, {});
}

// A collective's return costs copies, and the next signal would undo it. So it stays on its detour until it has ended.
void Hold::end() {
  for (const auto& [call, task] : let_go()) {
    if (task->is_receive() || task->has_ended()) task->return_to_tensors();
  }
}

// Any of the handlers' own waits may be for a rank that waits for an answer to its message. And any callback may be the
// one to complete a program's own future.
void Hold::on_wait(const Task* awaited) {
  auto& holds = per_process<Holds>();
  if (!holds.has_any) return;
  const bool is_handlers = can_run_handlers();
  Tasks followed;
  std::unique_lock lock(holds.mutex);
  for (Hold* const hold : holds.active) {
    if (!awaited || (awaited->number() <= hold->last_call_ && awaited->has_followers()))
      hold->has_awaited_callbacks_ = true;
    if (!is_handlers || (std::exchange(hold->has_waited_, true) && awaited)) continue;
    for (const auto& [call, task] : hold->held_) {
      if (task->has_followers() && (!awaited || task->is_receive())) followed.push_back(task);
    }
  }
  lock.unlock();
  for (const auto& task : followed) task->let_go();
}

bool Hold::lets_callbacks_follow(const Task& task) {
  auto& holds = per_process<Holds>();
  const std::lock_guard lock(holds.mutex);
  if (holds.active.empty()) return true;
  const Hold& hold = *holds.active.back();
  return hold.has_awaited_callbacks_ || (hold.has_waited_ && task.is_receive());
}

}  // namespace taketurns::pytorch
