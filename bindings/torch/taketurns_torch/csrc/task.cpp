#include "task.h"

#include <ATen/core/jit_type.h>

#include <algorithm>
#include <thread>

#include "activity.h"
#include "base/per_process.h"
#include "completer.h"

namespace taketurns::pytorch {
namespace {

/// A callback waits for others in these steps. Counting them leaves out the time in which the process was frozen.
constexpr Duration kCallbackStep = std::chrono::seconds(2);

std::atomic<uint64_t> tasks_made = 0;
thread_local std::weak_ptr<Task> completing;

/// The tasks of which a callback has been started ahead of PyTorch's order, each with the thread that runs the rest.
struct Reordered {
  std::mutex mutex;
  std::map<std::weak_ptr<Task>, std::thread::id, std::owner_less<>> tasks;
  std::atomic<bool> has_any = false;
};

void forget_reordering(const std::weak_ptr<Task>& task) {
  auto& reordered = per_process<Reordered>();
  if (!reordered.has_any) return;
  const std::lock_guard lock(reordered.mutex);
  reordered.tasks.erase(task);
  reordered.has_any = !reordered.tasks.empty();
}

void run_callbacks(std::weak_ptr<Task> task, const std::function<void()>& callbacks) {
  completing = std::move(task);
  Activity::begin();
  try {
    callbacks();
  } catch (const std::exception& error) {
    LOG(ERROR) << "taketurns: a future's callback failed: " << error.what();
  }
  Activity::end();
  completing.reset();
}

}  // namespace

Task::Task(Kind kind, const Sequencer::Call& call, Buffers buffers, std::shared_ptr<SharedGroup> group)
    : kind_(kind),
      sequence_(call.permit ? SharedGroup::Sequence::callbacks : SharedGroup::Sequence::program),
      is_from_callback_(Turn::current() != nullptr || !completing.expired()),
      needs_delivery_(call.is_blocking && buffers.is_open_to_handlers()),
      number_(++tasks_made),
      stamp_(call.stamp),
      operations_(call.operations),
      buffers_(std::move(buffers)),
      group_(std::move(group)) {}

// A hold also keeps calls from starting, so one that has not cannot end under it.
uint64_t Task::place_in_line() const { return operations_->last() ? number_ : UINT64_MAX; }

void Task::expect_callbacks() const {
  std::unique_lock lock(mutex_);
  if (is_finished_ || !is_collective() || (!future_ && kind_ != Kind::barrier)) return;
  lock.unlock();
  group_->sequencer().yield_hold_to_callbacks();
}

// A handler may wait for a callback, which nothing shows, so the hold of one needs a limit.
bool Task::hold() {
  Sequencer& sequencer = group_->sequencer();
  if (!is_collective()) return message().hold(needs_python() ? sequencer.timeout() : kForever);
  if (needs_delivery_ && !digest_before_handlers_) digest_before_handlers_ = buffers_.digest_of_outputs();
  const bool holds_callback = std::ranges::any_of(group_->backlog().tasks(), [](const std::shared_ptr<Task>& task) {
    return task->is_collective() && task->needs_python() && !task->has_ended();
  });
  return sequencer.hold(*operations_, holds_callback ? sequencer.timeout() : kForever);
}

void Task::ask_for() const {
  expect_callbacks();
  if (has_ended()) return;
  python::SignalGate::let_go(line(), place_in_line());
  if (const std::optional<Operation> last = operations_->last()) last->ask_for();
}

void Task::note_python_callback() {
  needs_python_ = true;
  ask_for();
}

bool Task::await_end(Duration limit, Operation::Counted counted) {
  expect_callbacks();
  if (has_ended()) return true;
  const auto ends_within = [&](Duration slice) {
    return limit == kForever ? operations_->wait_slice(slice) : operations_->wait_for(slice, counted);
  };
  const Awaited end{.happens_within = ends_within,
                    .progress = [this] { return operations_->progress(); },
                    .hold = [this] { return hold(); },
                    .release = [this] { is_collective() ? group_->sequencer().release() : message().release(); },
                    .line = line(),
                    .number = place_in_line()};
  return group_->wait(end, limit);
}

void Task::note_wait() const {
  const std::optional<Error> error = operations_->error();
  if (!error || is_collective()) return;
  operations_->wait_for(Duration(1));
  group_->sequencer().spread_failure(*error);
}

void Task::await_settled() {
  await_end(kForever, Operation::Counted::yes);
  settle();
}

bool Task::await_finished(Duration limit) {
  const Time start = std::chrono::steady_clock::now();
  if (!await_end(limit, limit == kForever ? Operation::Counted::yes : Operation::Counted::no)) return false;
  if (is_finished()) return true;
  if (Completer::current_queue() == queue()) Completer::make_way();
  const auto finishes_within = [this](Duration slice) {
    std::unique_lock lock(mutex_);
    return finishing_.wait_for(lock, slice, [this] { return is_finished_; });
  };
  // Callbacks may be changing the tensors, so their first moments count as progress.
  const Awaited callbacks{finishes_within,
                          [readings = uint64_t{0}]() mutable { return std::min<uint64_t>(++readings, 2); }};
  if (limit != kForever || Turn::current() == nullptr)
    return group_->wait(callbacks, std::max(limit - (std::chrono::steady_clock::now() - start), Duration(0)));
  const Activity::Pause pause;
  for (Duration stuck{}; stuck < group_->timeout(); stuck = Activity::is_any() ? Duration(0) : stuck + kCallbackStep) {
    if (group_->wait(callbacks, kCallbackStep)) return true;
  }
  give_up_on_callbacks();
}

void Task::give_up_on_callbacks() const {
  const std::string cause = "a future's callback has waited for another beyond the timeout of " +
                            to_string(group_->timeout()) + ". They may be waiting for each other";
  group_->abort(cause);
  C10_THROW_ERROR(DistBackendError, "taketurns: " + cause);
}

bool Task::is_finished() {
  if (!has_ended()) return false;
  advance();
  const std::lock_guard lock(mutex_);
  return is_finished_ || runs_callbacks_here(weak_from_this());
}

void Task::deliver() {
  if (needs_delivery_ && !failure() && !is_delivered_.exchange(true)) buffers_.write_back();
}

void Task::release_storages() {
  if (!has_released_storages_.exchange(true)) buffers_.release_storages();
}

std::exception_ptr Task::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

c10::intrusive_ptr<c10::ivalue::Future> Task::future() {
  std::unique_lock lock(mutex_);
  if (future_) return future_;
  future_ = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors());
  if (is_finished_) {  // It has no callbacks yet.
    failure_ ? future_->setError(failure_) : future_->markCompleted(c10::IValue(buffers_.results()));
    return future_;
  }
  group_->backlog().add(*this);
  lock.unlock();
  after_end(queue(), &Task::complete_future);
  return future_;
}

bool Task::has_future() const {
  const std::lock_guard lock(mutex_);
  return future_ != nullptr;
}

void Task::release() {
  std::unique_lock lock(mutex_);
  if (is_finished_ || future_ || group_->is_inherited()) return;
  lock.unlock();
  after_end(nullptr, &Task::advance);
}

bool Task::runs_callbacks_here(const std::weak_ptr<Task>& task) {
  return !completing.expired() && !completing.owner_before(task) && !task.owner_before(completing);
}

void Task::run_callback_elsewhere(std::shared_ptr<std::function<void()>> callback) {
  auto& reordered = per_process<Reordered>();
  std::unique_lock lock(reordered.mutex);
  reordered.tasks.emplace(completing, std::this_thread::get_id());
  reordered.has_any = true;
  lock.unlock();
  const Completer::Queue queue = callback.get();
  Completer::run(queue, [task = completing, callback = std::move(callback)] { run_callbacks(task, *callback); });
}

std::vector<std::shared_ptr<Task>> Task::reordered_elsewhere() {
  std::vector<std::shared_ptr<Task>> found;
  auto& reordered = per_process<Reordered>();
  if (!reordered.has_any) return found;
  const std::lock_guard lock(reordered.mutex);
  for (const auto& [entry, thread] : reordered.tasks) {
    if (thread != std::this_thread::get_id()) found.push_back(entry.lock());
  }
  std::erase(found, nullptr);
  return found;
}

void Task::after_end(const void* queue, void (Task::*method)()) {
  // The library's thread must give its reference away, since freeing a tensor can need the GIL.
  operations_->notify([queue, method, kept = std::make_shared<std::shared_ptr<Task>>(shared_from_this())] {
    if (interpreter_has_ended()) {
      std::ignore = new std::shared_ptr(std::move(*kept));
      return;
    }
    Completer::run(queue, [method, task = std::move(*kept)] {
      while (!task->has_ended()) std::this_thread::yield();  // It counts as done once this notice has returned.
      (*task.*method)();
    });
  });
}

void Task::settle() {
  if (is_collective()) {
    for (const auto& earlier : group_->backlog().tasks_before(*this)) {
      if (earlier->has_ended()) earlier->write_back();
    }
  }
  write_back();
}

void Task::check_success() const {
  const std::optional<Error> error = operations_->error();
  if (!error) return;
  if (is_collective() && error->code() != ErrorCode::invalid_argument) group_->sequencer().spread_failure(*error);
  // Programs look for the word "timeout", which PyTorch's own backends use.
  const char* timeout = error->code() == ErrorCode::deadline ? " (the process group's timeout has passed)" : "";
  C10_THROW_ERROR(DistBackendError, c10::str("taketurns: ", error->what(), timeout));
}

void Task::write_back() {
  std::call_once(written_back_, [this] {
    try {
      check_success();
      if (!needs_delivery_) buffers_.write_back();
    } catch (const std::exception&) {
      const std::lock_guard lock(mutex_);
      failure_ = std::current_exception();
    }
  });
  std::unique_lock lock(mutex_);
  if (!future_ && kind_ != Kind::barrier) mark_finished();
}

void Task::advance() {
  std::unique_lock lock(mutex_);
  if (is_finished_) return;
  lock.unlock();
  settle();
  if (kind_ != Kind::barrier) return;
  if (interpreter_has_ended()) {  // No Completer runs any more.
    while (const std::shared_ptr<Task> earlier = obstacle()) earlier->await_finished();
  }
  if (obstacle()) future();  // Its Completer then waits.
  lock.lock();
  if (!future_) mark_finished();
}

void Task::complete_future() {
  settle();
  if (kind_ == Kind::barrier) {
    while (const std::shared_ptr<Task> earlier = obstacle()) earlier->await_finished();
  }
  run_callbacks(weak_from_this(), [this] {
    const std::exception_ptr error = failure();
    error ? future_->setError(error) : future_->markCompleted(c10::IValue(buffers_.results()));
  });
  forget_reordering(weak_from_this());
  std::unique_lock lock(mutex_);
  mark_finished();
}

// That includes what earlier callbacks have started since. A callback's own barrier cannot wait for callbacks.
std::shared_ptr<Task> Task::obstacle() const {
  if (is_from_callback_ || failure()) return nullptr;
  for (std::shared_ptr<Task>& task : group_->backlog().tasks()) {
    if (task->stamp_ < stamp_ && (task->is_collective() || task->has_ended())) return std::move(task);
  }
  return nullptr;
}

void Task::mark_finished() {
  if (std::exchange(is_finished_, true)) return;
  group_->backlog().remove(*this);
  finishing_.notify_all();
}

}  // namespace taketurns::pytorch
