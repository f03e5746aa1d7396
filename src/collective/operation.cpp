#include <fmt/format.h>

#include <algorithm>

#include "collective/endpoint_state.h"
#include "collective/place.h"

namespace taketurns {
namespace {

Time real_now() { return std::chrono::steady_clock::now(); }

}  // namespace

/// While it lives, the operation counts as waited for.
class Operation::State::Waiting {
 public:
  explicit Waiting(State& state) : state_(state) {
    const std::lock_guard lock(state_.mutex_);
    if (state_.waiters_++ == 0) state_.waiting_since_ = real_now();
  }
  Waiting(const Waiting&) = delete;
  ~Waiting() {
    const std::lock_guard lock(state_.mutex_);
    if (--state_.waiters_ == 0) state_.waited_ += real_now() - state_.waiting_since_;
  }

 private:
  State& state_;
};

Operation::State::State(std::shared_ptr<collective::GroupState> group, Kind kind)
    : group_(std::move(group)), kind_(kind), id_(group_->next_id()) {
  ++group_->operations_not_done;
}

Operation::State::~State() {
  if (phase_ != Phase::done && --group_->operations_not_done == 0) group_->operations_not_done.notify_all();
}

void Operation::State::end(const std::optional<Error>& error, int source) {
  error_ = error;
  source_ = source;
  phase_ = Phase::ended;
  if (kind_ == Kind::collective) {
    const Pointer previous = std::exchange(group_->last_ended_collective, weak_from_this()).lock();
    if (previous && previous->precede(shared_from_this())) return;
  }
  conclude(shared_from_this());
}

bool Operation::State::precede(Pointer next) {
  const std::lock_guard lock(mutex_);
  if (phase_ == Phase::done) return false;
  next_ = std::move(next);
  return true;
}

void Operation::State::conclude(Pointer operation) {
  while (operation) {
    if (std::optional<Pointer> next = operation->try_to_conclude()) {
      operation = std::move(*next);
    } else {
      operation->run_callbacks();
    }
  }
}

std::optional<Operation::State::Pointer> Operation::State::try_to_conclude() {
  const std::lock_guard lock(mutex_);
  if (!callbacks_.empty()) return std::nullopt;
  phase_ = Phase::done;
  concluded_.notify_all();
  if (--group_->operations_not_done == 0) group_->operations_not_done.notify_all();
  return std::move(next_);
}

void Operation::State::run_callbacks() {
  std::list<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(mutex_);
    callbacks.swap(callbacks_);
  }
  caller_ = std::this_thread::get_id();
  std::exception_ptr thrown;
  for (; !callbacks.empty(); callbacks.pop_front()) {
    try {
      callbacks.front()();
    } catch (...) {
      thrown = std::current_exception();
    }
  }
  caller_ = std::thread::id();
  if (!thrown) return;
  conclude(shared_from_this());
  std::rethrow_exception(thrown);
}

Duration Operation::State::waited() {
  const std::lock_guard lock(mutex_);
  return waiters_ == 0 ? waited_ : waited_ + (real_now() - waiting_since_);
}

void Operation::extend_timeout(Duration more) const {
  const std::lock_guard lock(state_->mutex_);
  state_->waited_ = std::max(state_->waited_ - std::clamp(more, Duration(0), kForever), -kForever);
}

bool Operation::done() const { return state_->is_done(); }

bool Operation::wait_for(Duration limit, Counted counted) const {
  if (done() || limit <= Duration(0)) return done();
  limit = std::min(limit, kForever);
  const Time end = real_now() + limit;
  std::optional<State::Waiting> waiting;
  if (counted == Counted::yes) waiting.emplace(*state_);
  if (const auto endpoint = state_->group_->endpoint.lock()) endpoint->wait_for(*state_, limit);
  if (done()) return true;
  // Callbacks may still be running after their endpoint has stopped.
  std::unique_lock lock(state_->mutex_);
  return state_->concluded_.wait_until(lock, end, [this] { return done(); });
}

void Operation::wait(Duration limit) const {
  if (!wait_for(limit))
    throw Error(ErrorCode::deadline, fmt::format("the operation is not done after {}", to_string(limit)));
  if (const std::optional<Error> failure = error()) throw Error(*failure);
}

std::optional<Error> Operation::error() const { return done() ? state_->error_ : std::nullopt; }

int Operation::source() const { return done() ? state_->source_ : -1; }

bool Operation::withdraw() const {
  const auto endpoint = state_->group_->endpoint.lock();
  return endpoint && state_->kind_ == State::Kind::receive && endpoint->withdraw(state_, *state_->group_);
}

uint64_t Operation::progress() const { return state_->group_->progress; }

void Operation::on_done(std::function<void()> action) const {
  if (done() || state_->kind_ != State::Kind::collective) return notify(std::move(action));
  notify([place = std::make_shared<collective::Place>(state_->group_, state_->id_), action = std::move(action)] {
    place->fill(action);
  });
}

void Operation::notify(std::function<void()> action) const {
  std::list<std::function<void()>> callback;
  callback.push_back(std::move(action));
  std::unique_lock lock(state_->mutex_);
  if (!done()) return state_->callbacks_.splice(state_->callbacks_.end(), callback);
  lock.unlock();
  callback.front()();
}

}  // namespace taketurns
