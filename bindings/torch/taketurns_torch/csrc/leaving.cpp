#include "leaving.h"

#include <cstdlib>
#include <future>
#include <list>
#include <thread>

#include "base/per_process.h"
#include "completer.h"
#include "log.h"
#include "task.h"
#include "thread_id.h"

namespace taketurns::pytorch {
namespace {

using Clock = std::chrono::steady_clock;

/// On the way out with an error, this rank may have skipped a call that the others need before they can go on.
constexpr Duration kGraceAfterError = std::chrono::seconds(2);
/// Leaving takes no longer than this if the other ranks answer.
constexpr Duration kUsualGoodbye = std::chrono::milliseconds(100);

/// Callbacks may start collectives whose callbacks start more, for ever. Leaving follows such a chain this far.
constexpr int kMaxGenerations = 16;

constexpr Duration kIdleCheck = std::chrono::milliseconds(50);

std::atomic<bool> has_other_thread_called = false;

Duration time_until(Time end) { return std::max(end - Clock::now(), Duration(0)); }

/// Waits for the group's collectives, and for what their callbacks start. Returns whether there were any, and all have
/// finished.
bool drain(SharedGroup& group, std::optional<Time> end) {
  const auto is_due = [](const std::shared_ptr<Task>& task) {
    return (task->is_collective() || task->has_ended()) && !task->is_finished();
  };
  for (int generation = 0; generation < kMaxGenerations; ++generation) {
    const Tasks tasks = group.unfinished();
    if (std::ranges::none_of(tasks, is_due)) return generation > 0;
    for (const auto& task : tasks) {
      if (is_due(task) && !task->await_finished(end ? time_until(*end) : kForever)) return false;
    }
  }
  return false;
}

/// Closing waits for silent ranks, so groups that are in trouble do it side by side.
std::future<void> close_in_background(const std::shared_ptr<SharedGroup>& group) {
  const auto closing =
      std::make_shared<std::packaged_task<void()>>([open = group->detach()]() mutable { open.reset(); });
  Completer::run(closing.get(), [closing] { (*closing)(); });
  return closing->get_future();
}

/// The closings of groups that have failed to join. Each keeps its endpoint's port for up to two seconds.
struct Abandoned {
  std::mutex mutex;
  std::vector<std::future<void>> closings;
};

/// PyTorch destroys the groups of a job one straight after the other, and they share one grace period.
void leave_after_error(const std::shared_ptr<SharedGroup>& group) {
  thread_local Time end_of_grace;
  thread_local Time last_left;
  if (Clock::now() - last_left > kUsualGoodbye) end_of_grace = Clock::now() + kGraceAfterError;
  drain(*group, end_of_grace);
  close_in_background(group).wait_for(std::max(time_until(end_of_grace), kUsualGoodbye));
  last_left = Clock::now();
}

/// A program that embeds Python may still choose its status. So collectives that need no Python are waited for after it
/// has ended, when the C library tells the status. A group that needs none of the Completer's threads stays open until
/// then, since Python has yet to run the `__del__` methods of the program's objects.
class Lingering {
 public:
  static void add(const std::shared_ptr<SharedGroup>& group, bool stays_open) {
    static auto* const instance = [] {
      auto* const made = new Lingering;
      on_exit([](int status, void* self) { static_cast<Lingering*>(self)->leave(status); }, made);
      return made;
    }();
    std::optional<Operation> last_collective;
    for (const auto& task : group->unfinished()) {
      if (task->is_collective()) last_collective = task->operation();
    }
    instance->groups_.push_back({group, stays_open ? group->keep_for_finalizers() : group->detach(), last_collective});
  }

 private:
  struct Open {
    std::shared_ptr<SharedGroup> group;
    std::shared_ptr<void> membership;
    std::optional<Operation> last_collective;
  };

  /// Each group is left as soon as it is idle, since another rank may be waiting in it for a call that will never come.
  void leave(int status) {
    if (getpid() != process_) return;
    const Time end = Clock::now() + (status == 0 ? kForever : kGraceAfterError);
    while (true) {
      groups_.remove_if([end](const Open& open) {
        if (open.last_collective && !has_ended(*open.last_collective) && Clock::now() < end) return false;
        open.group->close();
        return true;
      });
      if (groups_.empty()) return;
      groups_.front().last_collective->wait_for(kIdleCheck);
    }
  }

  std::list<Open> groups_;
  pid_t process_ = getpid();
};

bool needs_python(SharedGroup& group) { return std::ranges::any_of(group.unfinished(), &Task::needs_python); }

bool has_collectives_under_way(SharedGroup& group) {
  return std::ranges::any_of(group.unfinished(),
                             [](const auto& task) { return task->is_collective() && !task->is_finished(); });
}

/// As Lingering::leave(), for a process that will end without the C library's exit().
void close_each_once_idle(std::vector<std::shared_ptr<SharedGroup>> groups) {
  const auto all_close_within = [&groups](Duration slice) {
    std::erase_if(groups, [](const auto& group) {
      if (has_collectives_under_way(*group)) return false;
      group->close();
      return true;
    });
    if (!groups.empty()) std::this_thread::sleep_for(std::min(slice, kIdleCheck));
    return groups.empty();
  };
  while (!groups.empty()) wait_interruptibly(all_close_within, kForever);
}

void leave_after_success(const std::vector<std::shared_ptr<SharedGroup>>& groups, bool will_finalize) {
  const auto can_linger = [will_finalize](SharedGroup& group) { return will_finalize && !needs_python(group); };
  // A callback may start a collective in any group.
  if (!will_finalize && std::ranges::none_of(groups, [](const auto& group) { return needs_python(*group); }))
    return close_each_once_idle(groups);
  bool has_drained = true;
  for (int generation = 0; has_drained && generation < kMaxGenerations; ++generation) {
    has_drained = false;
    for (const auto& group : groups) has_drained |= !can_linger(*group) && drain(*group, {});
  }
  for (const auto& group : groups) {
    const bool stays_open = !group->has_failed() && std::ranges::none_of(group->unfinished(), &Task::has_future);
    const bool lingers = (stays_open || has_collectives_under_way(*group)) && can_linger(*group);
    lingers ? Lingering::add(group, stays_open) : group->close();
  }
}

}  // namespace

void note_calling_thread() {
  if (!has_other_thread_called && !Completer::is_own_thread() && thread_id() != getpid())
    has_other_thread_called = true;
}

bool has_another_thread_called() { return has_other_thread_called; }

void leave(const std::shared_ptr<SharedGroup>& group) {
  if (group->is_inherited()) return;
  follow_interrupts();
  if (is_handling_exception()) {
    leave_after_error(group);
  } else {
    drain(*group, {});
    group->close();
    drain(*group, {});  // Closing fails the sends and receives that are left, which may have callbacks.
  }
  await_abandoned();
}

void abandon(const std::shared_ptr<SharedGroup>& group) {
  auto& abandoned = per_process<Abandoned>();
  const std::lock_guard lock(abandoned.mutex);
  abandoned.closings.push_back(close_in_background(group));
}

void await_abandoned() {
  auto& abandoned = per_process<Abandoned>();
  std::unique_lock lock(abandoned.mutex);
  const std::vector<std::future<void>> closings = std::exchange(abandoned.closings, {});
  lock.unlock();
  for (const std::future<void>& closing : closings) closing.wait();
}

void leave_at_exit(bool has_failed, bool will_finalize) {
  const std::vector<std::shared_ptr<SharedGroup>> groups = SharedGroup::all();
  Copier::stop_all_at_exit();  // After the lingering groups, which still need copies.
  follow_interrupts();
  std::exception_ptr interruption;
  try {
    if (has_failed) {
      const Time end = Clock::now() + kGraceAfterError;
      for (const auto& group : groups) drain(*group, end);
    } else {
      leave_after_success(groups, will_finalize);
    }
  } catch (const std::exception&) {
    interruption = std::current_exception();
  }
  for (const auto& group : groups) {
    if (group->endpoint() && !group->is_for_finalizers()) close_in_background(group);
  }
  wait_interruptibly(&Completer::is_idle_within, kForever);
  flush_log(kUsualGoodbye);
  if (will_finalize) let_threads_settle();
  if (interruption) std::rethrow_exception(interruption);
}

}  // namespace taketurns::pytorch
