#include "task.h"

#include <ATen/core/jit_type.h>
#include <c10/core/StreamGuard.h>
#include <c10/util/ScopeExit.h>

#include <algorithm>
#include <thread>

#include "backward.h"
#include "completer.h"
#include "hold.h"
#include "sole_wait.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kCycleCheck = std::chrono::milliseconds(100);

std::atomic<uint64_t> tasks_made = 0;
thread_local const Task* completing = nullptr;  // This thread is running its callbacks.

}  // namespace

Task::Task(Kind kind, Operations operations, Buffers buffers, std::shared_ptr<SharedGroup> group)
    : kind_(kind),
      is_from_callback_(Callback::current() != nullptr || completing != nullptr),
      number_(++tasks_made),
      stamp_(Callback::stamp_now()),
      operations_(std::move(operations)),
      buffers_(std::move(buffers)),
      group_(std::move(group)) {
  if (buffers_.mirror() == nullptr) return;
  buffers_.mirror()->run(operation(), group_->timeout(), [weak = std::weak_ptr(group_)](const std::string& fault) {
    Completer::run(nullptr, [weak, fault] {
      if (const auto failed = weak.lock()) failed->abort(fault);
    });
  });
}

uint64_t Task::last_number() { return tasks_made; }

bool Task::await_end(Duration limit, Operation::Counted counted) {
  note_end_of_computing();
  SoleWait sole(operation(), *group_);
  const auto ends_within = [&](Duration slice) {
    if (operation().wait_for(slice, counted)) return copies_end_within(slice);
    if (limit == kForever && !is_collective()) sole.after_slice();
    return false;
  };
  Hold::on_wait();
  return has_ended() || group_->wait(ends_within, limit);
}

void Task::note_wait() const {
  if (!is_collective() && operations_.error()) operation().wait_for(Duration(1));
}

void Task::note_wait_at_its_end() {
  if (is_collective() || is_awaited_with_others_.exchange(true)) return;
  operation().notify([awaited = operation()] { awaited.wait_for(Duration(0), Operation::Counted::yes); });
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
  if (limit == kForever && completing != nullptr)
    await_callbacks([&] { return group_->wait(finishes_within, kCycleCheck); });
  return group_->wait(finishes_within, std::max(limit - (std::chrono::steady_clock::now() - start), Duration(0)));
}

void Task::await_callbacks(const std::function<bool()>& is_over_soon) const {
  if (completing == nullptr) return;
  const auto note = [](const std::weak_ptr<const Task>& awaited) {
    const std::lock_guard lock(completing->mutex_);
    completing->awaited_ = awaited;
  };
  note(weak_from_this());
  const auto guard = c10::make_scope_exit([&] { note({}); });
  const Time start = std::chrono::steady_clock::now();
  while (!is_over_soon()) {
    TORCH_CHECK_WITH(
        DistBackendError, std::chrono::steady_clock::now() - start < group_->timeout() || !completing->is_in_a_cycle(),
        "taketurns: the callbacks of futures wait for each other (the process group's timeout has passed)");
  }
}

bool Task::is_in_a_cycle() const {
  std::vector<std::shared_ptr<const Task>> seen;
  std::shared_ptr<const Task> next = shared_from_this();
  while (next && std::ranges::count(seen, next) == 0) {
    const Task& task = *seen.emplace_back(next);
    const std::lock_guard lock(task.mutex_);
    next = task.awaited_.lock();
  }
  return next.get() == this;
}

bool Task::is_finished() {
  if (!has_ended()) return false;
  advance();
  const std::lock_guard lock(mutex_);
  return is_finished_ || completing == this;
}

std::exception_ptr Task::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void Task::note_failure(std::exception_ptr failure) {
  const std::lock_guard lock(mutex_);
  failure_ = std::move(failure);
}

c10::intrusive_ptr<c10::ivalue::Future> Task::future() {
  std::unique_lock lock(mutex_);
  if (future_) return future_;
  future_ = c10::make_intrusive<c10::ivalue::Future>(c10::ListType::ofTensors(), devices());
  if (is_finished_) {  // It has no callbacks yet.
    give_outcome(failure_);
    return future_;
  }
  lock.unlock();
  group_->backlog().add_future(*this);
  after_end({queue(), &Task::complete_future});
  return future_;
}

std::vector<c10::Device> Task::devices() const {
  if (buffers_.mirror() == nullptr) return {};
  return {buffers_.mirror()->device()};
}

// A future makes its users wait for the stream that is current now. The results are in place, so that should be idle.
void Task::give_outcome(const std::exception_ptr& error) const {
  c10::OptionalStreamGuard guard;
  if (buffers_.mirror() != nullptr && !error) guard.reset_stream(buffers_.mirror()->idle_stream());
  error ? future_->setError(error) : future_->markCompleted(c10::IValue(buffers_.results()));
}

bool Task::is_running_callbacks() { return completing != nullptr; }

bool Task::has_future() const {
  const std::lock_guard lock(mutex_);
  return future_ != nullptr;
}

void Task::release() {
  std::unique_lock lock(mutex_);
  if (is_finished_ || future_ || group_->is_inherited() || is_released_.exchange(true)) return;
  lock.unlock();
  after_end({nullptr, &Task::advance});
}

void Task::after_end(Step step) {
  // The library's thread must give its reference away, since freeing a tensor can need the GIL.
  operation().notify([step, kept = std::make_shared<std::shared_ptr<Task>>(shared_from_this())] {
    if (interpreter_has_ended()) {
      std::ignore = new std::shared_ptr(std::move(*kept));
      return;
    }
    Completer::run(step.queue, [step, task = std::move(*kept)] {
      while (!pytorch::has_ended(task->operation()))
        std::this_thread::yield();  // It counts as done once this notice has returned.
      std::unique_lock lock(task->mutex_);
      if (task->is_held_) return task->put_off_.push_back(step);
      lock.unlock();
      (*task.*step.method)();
    });
  });
}

void Task::settle() {
  let_go();
  if (is_collective()) {
    for (const auto& earlier : group_->backlog().unsettled_before(number_)) {
      if (pytorch::has_ended(earlier->operation())) earlier->write_back();
    }
  }
  write_back();
}

bool Task::hold() {
  const std::lock_guard lock(mutex_);
  return !is_held_.exchange(true);
}

void Task::let_go() {
  if (!is_held() || group_->is_inherited()) return;
  // A handler's kernels may not have run yet, and must not meet the message.
  if (is_receive() && buffers_.mirror() != nullptr) buffers_.mirror()->follow_current_stream();
  std::unique_lock lock(mutex_);
  is_held_ = false;
  const std::vector<Step> steps = std::exchange(put_off_, {});
  lock.unlock();
  for (const Step& step : steps) after_end(step);
}

void Task::note_python_callback() {
  needs_python_ = true;
  if (Callback::current() == nullptr) let_go();  // A handler may be about to wait for it by other means.
}

void Task::return_to_tensors() {
  let_go();
  if (!is_receive()) return;
  end_detour();
  if (pytorch::has_ended(operation())) write_back();
}

void Task::check_success() const {
  const std::optional<Error> error = operations_.error();
  if (!error) return;
  // Programs look for the word "timeout", which PyTorch's own backends use.
  const char* timeout = error->code() == ErrorCode::deadline ? " (the process group's timeout has passed)" : "";
  const Mirror* const mirror = buffers_.mirror();
  const bool is_late = error->code() == ErrorCode::deadline && mirror != nullptr && mirror->loaded() == 0;
  const std::string cause = is_late ? c10::str("; ", mirror->device(), " has not reached the call on this rank") : "";
  C10_THROW_ERROR(DistBackendError, c10::str("taketurns: ", error->what(), timeout, cause));
}

void Task::write_back() {
  if (is_receive()) end_detour();
  if (is_receive() && buffers_.has_staging()) {  // An earlier message must not be copied over this one.
    for (const auto& earlier : SharedGroup::receives_into(buffers_, number_)) {
      if (pytorch::has_ended(earlier->operation())) earlier->write_back();
    }
  }
  std::call_once(written_back_, [this] {
    copies_end_within(kForever);
    try {
      if (keeps_results_ && operation().error()) group_->note_doubt(operation(), buffers_);
      check_success();
      group_->write_back(buffers_);
    } catch (const std::exception&) {
      note_failure(std::current_exception());
    }
  });
  group_->backlog().note_written_back(*this);
  release_storages();
  std::unique_lock lock(mutex_);
  if (!future_ && kind_ != Kind::barrier) mark_finished();
}

void Task::release_storages() {
  if (has_released_storages_.exchange(true)) return;
  std::vector<c10::Storage> replaced = buffers_.take_storages();
  std::erase_if(replaced, [](const c10::Storage& storage) { return storage.use_count() > 1; });
  if (replaced.empty()) return;
  const std::lock_guard lock(mutex_);
  replaced_data_ = std::move(replaced);
  group_->note_replaced_data(*this);
}

void Task::free_replaced_data() {
  std::vector<c10::Storage> replaced;  // It outlives the lock.
  const std::lock_guard lock(mutex_);
  replaced.swap(replaced_data_);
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
  completing = this;
  try {
    give_outcome(failure());
  } catch (const std::exception& error) {
    LOG(ERROR) << "taketurns: a future's callback failed: " << error.what();
  }
  completing = nullptr;
  std::unique_lock lock(mutex_);
  mark_finished();
}

// That includes what earlier callbacks have started since. A callback's own barrier cannot wait for callbacks.
std::shared_ptr<Task> Task::obstacle() const {
  if (is_from_callback_ || failure()) return nullptr;
  group_->backlog().catch_up_with(*this);
  return group_->backlog().first_due([](Task& task) { return !task.is_held() || task.has_followers(); }, stamp_);
}

void Task::mark_finished() {
  if (std::exchange(is_finished_, true)) return;
  group_->backlog().note_finished(*this);
  Hold::on_finish(number_);
  finishing_.notify_all();
}

}  // namespace taketurns::pytorch
