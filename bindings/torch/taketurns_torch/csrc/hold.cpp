#include "hold.h"

#include <sys/syscall.h>

#include <algorithm>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kHoldCheck = std::chrono::microseconds(500);
/// A receive cannot take a detour just after its call, nor once it has matched a message, whose sender may be late.
constexpr Duration kUsualReceive = std::chrono::seconds(1);

struct Holds {
  std::mutex mutex;
  std::vector<Hold*> active;
  std::atomic<bool> has_any = false;
  std::atomic<int> reminder = 0;  // Zero unless handlers are put off.
  std::atomic<uint64_t> awaited_call = 0;
  std::atomic<uint64_t> new_calls = 0;  // All but the messages of the program's threads.
  std::atomic<Time> closed_until;
  const std::shared_ptr<void> admitted = std::make_shared<char>();  // Each call that is beginning holds a copy.
  std::map<std::string, int> overtaking_calls;  // By the group's id. Only the main thread uses this.

  bool is_closed() const { return has_any && std::chrono::steady_clock::now() < closed_until.load(); }
};

/// A task that has ended gets its result now, or else it could while the handlers run.
bool is_in_the_way(Task& task) {
  if (!task.has_ended()) return task.is_collective() && (task.has_future() || !task.buffers().uses().empty());
  if (!task.is_collective() && task.is_held()) return false;
  task.write_back();
  return task.has_future() && !task.is_held() && !task.is_finished();
}

}  // namespace

Hold::Hold(bool cuts_chains, double patience) : patience_(from_seconds(patience)), cuts_chains_(cuts_chains) {
  auto& holds = per_process<Holds>();
  const std::lock_guard lock(holds.mutex);
  holds.active.push_back(this);
  holds.closed_until = std::chrono::steady_clock::now() + patience_;
  holds.has_any = true;
}

// Other threads may call for ever.
bool Hold::is_ours(const Task& task) const {
  return task.number() <= last_call_ || task.is_from_callback() ||
         (task.is_collective() && per_process<Holds>().is_closed());
}

bool Hold::is_ready_within(Duration limit) {
  auto& holds = per_process<Holds>();
  for (const Time end = std::chrono::steady_clock::now() + limit;; std::this_thread::sleep_for(kHoldCheck)) {
    const uint64_t calls = holds.new_calls;
    const bool is_any_beginning = holds.admitted.use_count() > 1 && holds.is_closed();
    obstacle_.reset();
    find_obstacle(false);
    // A late rank may need what the callback of a receive does, so those are held last.
    const bool are_receives_held = !obstacle_ && secure_messages();
    find_obstacle(true);
    // A callback may have started a call in a group that has been looked at, and returned since.
    if (are_receives_held && !obstacle_ && !is_any_beginning && calls == holds.new_calls) break;
    if (std::chrono::steady_clock::now() >= end) return false;
  }
  holds.closed_until = std::chrono::steady_clock::now() + patience_;
  const std::lock_guard lock(holds.mutex);
  cuts_chains_ = false;
  return true;
}

double Hold::used_part_of_timeout() const {
  return to_seconds(std::chrono::steady_clock::now() - obstacle_->start()) / to_seconds(obstacle_->group().timeout());
}

void Hold::note_obstacle(const std::shared_ptr<Task>& task) {
  if (!obstacle_ || task->number() < obstacle_->number()) obstacle_ = task;
}

void Hold::find_obstacle(bool among_messages) {
  const auto is_obstacle = [&](const auto& task) {
    return task->is_collective() != among_messages && is_ours(*task) && is_in_the_way(*task);
  };
  for (const auto& group : SharedGroup::all()) {
    const Tasks tasks = group->unfinished();
    if (const auto found = std::ranges::find_if(tasks, is_obstacle); found != tasks.end()) note_obstacle(*found);
  }
}

// A message that is copied later must not overwrite a newer one that has arrived in place. So the last comes first.
bool Hold::secure_messages() {
  Tasks posted;
  for (const auto& group : SharedGroup::all()) {
    std::ranges::move(group->backlog().sends(), back_inserter(posted));
    std::ranges::move(group->backlog().receives(), back_inserter(posted));
  }
  std::ranges::sort(posted, {}, &Task::number);
  std::erase_if(posted, [this](const auto& message) {
    if (!is_ours(*message)) return true;
    const bool is_new = !message->has_ended() && message->hold();
    std::unique_lock lock(per_process<Holds>().mutex);
    if (is_new) held_.push_back(message);
    if (!message->has_ended()) return !message->is_receive();
    const bool is_in_an_outer_hold = message->is_held() && std::ranges::count(held_, message) == 0;
    lock.unlock();
    if (!is_in_an_outer_hold) message->return_to_tensors();
    return true;
  });
  const auto stuck = std::find_if_not(posted.rbegin(), posted.rend(), std::mem_fn(&Task::begin_detour));
  if (stuck != posted.rend() && std::chrono::steady_clock::now() - start_ > kUsualReceive) note_obstacle(*stuck);
  return stuck == posted.rend();
}

Tasks Hold::let_go() {
  auto& holds = per_process<Holds>();
  std::unique_lock lock(holds.mutex);
  if (std::erase(holds.active, this) == 0) return {};  // It has ended, or a handler has forked.
  holds.has_any = !holds.active.empty();
  lock.unlock();
  for (const auto& task : held_) task->let_go();
  return std::exchange(held_, {});
}

void Hold::end() {
  std::unique_lock lock(per_process<Holds>().mutex);
  const Tasks held = held_;
  lock.unlock();
  for (const auto& task : held) {  // A send goes on reading its tensor, and must not deliver freed memory.
    const bool is_a_send = !task->is_collective() && !task->is_receive();
    if (is_a_send && task->is_held() && !task->buffers().uses().front().place.is_valid())
      task->group().abort(Place::kLoss);
  }
  for (const auto& task : let_go()) task->return_to_tensors();
}

void Hold::put_off(int reminder) {
  auto& holds = per_process<Holds>();
  holds.reminder = reminder;
  holds.awaited_call = obstacle();
  if (obstacle_) obstacle_->release();  // Nobody may be waiting for it.
  if (!obstacle_ || obstacle_->is_finished()) on_finish(obstacle());
}

void Hold::take_up(bool is_last_handler) {
  auto& holds = per_process<Holds>();
  holds.reminder = 0;
  overtaking_calls_ = is_last_handler ? std::exchange(holds.overtaking_calls, {}) : holds.overtaking_calls;
}

// The first call takes effect at once, and the second ends a sleep.
void Hold::on_finish(uint64_t call) {
  const auto& holds = per_process<Holds>();
  const int reminder = holds.reminder;
  if (reminder == 0 || call != holds.awaited_call || interpreter_has_ended()) return;
  PyErr_SetInterruptEx(reminder);
  syscall(SYS_tgkill, getpid(), getpid(), reminder);
}

std::string Hold::label_collective(const SharedGroup& group) {
  auto& holds = per_process<Holds>();
  if ((holds.reminder == 0 && !holds.has_any) || !can_run_handlers()) return {};
  if (holds.reminder != 0) ++holds.overtaking_calls[group.id()];
  const std::lock_guard lock(holds.mutex);
  for (const Hold* const hold : holds.active) {
    if (hold->overtaking_calls_.contains(group.id()))
      return c10::str("signal handler put off by ", hold->overtaking_calls_.at(group.id()), " calls");
  }
  return {};
}

bool Hold::has_one_on_this_thread() {
  auto& holds = per_process<Holds>();
  if (!holds.has_any) return false;
  const std::lock_guard lock(holds.mutex);
  return std::ranges::count(holds.active, std::this_thread::get_id(), &Hold::thread_) > 0;
}

std::shared_ptr<void> Hold::admit_collective() {
  if (has_one_on_this_thread() || Callback::current() != nullptr) return nullptr;
  for (const auto& holds = per_process<Holds>();; std::this_thread::sleep_for(kHoldCheck)) {
    if (std::shared_ptr<void> admitted = holds.admitted; !holds.is_closed()) return admitted;
  }
}

void Hold::on_call(const std::shared_ptr<Task>& task) {
  auto& holds = per_process<Holds>();
  if (!holds.has_any || !(task->is_collective() || task->is_from_callback())) return;
  const std::lock_guard lock(holds.mutex);
  ++holds.new_calls;
  if (task->is_collective() && task->is_from_callback() && !holds.active.empty() && holds.active.back()->cuts_chains_ &&
      task->hold())
    holds.active.back()->held_.push_back(task);
}

// Any of the handlers' own waits may be for a rank that waits for an answer to its message. And any callback may be the
// one to complete a program's own future.
void Hold::on_wait() {
  if (!has_one_on_this_thread()) return;
  auto& holds = per_process<Holds>();
  Tasks followed;
  std::unique_lock lock(holds.mutex);
  for (const Hold* const hold : holds.active)
    std::ranges::copy_if(hold->held_, back_inserter(followed), &Task::has_followers);
  lock.unlock();
  for (const auto& task : followed) task->let_go();
}

}  // namespace taketurns::pytorch
