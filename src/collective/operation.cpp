#include <fmt/format.h>

#include <algorithm>

#include "collective/lane.h"
#include "collective/operation_state.h"
#include "runtime/spare_core.h"

namespace taketurns {

void Operation::State::finish(const std::optional<Error>& error, int source) {
  std::vector<std::function<void()>> actions;
  {
    const std::lock_guard lock(mutex_);
    error_ = error;
    source_ = source;
    actions.swap(actions_);
    done_ = true;
  }
  finished_.notify_all();
  for (const auto& action : actions) action();
}

Duration Operation::State::waited() {
  const std::lock_guard lock(mutex_);
  return waiters_ == 0 ? waited_ : waited_ + (std::chrono::steady_clock::now() - waiting_since_);
}

void Operation::extend_timeout(Duration more) const {
  const std::lock_guard lock(state_->mutex_);
  state_->waited_ = std::max(state_->waited_ - std::clamp(more, Duration(0), kForever), -kForever);
}

bool Operation::done() const { return state_->done_; }

bool Operation::wait_for(Duration limit) const {
  const Time start = std::chrono::steady_clock::now();
  const Time sleep_at = start + std::min(limit, collective::kPollTime);
  while (!done() && std::chrono::steady_clock::now() < sleep_at && core_is_spare()) {
  }
  if (done()) return true;
  std::unique_lock lock(state_->mutex_);
  if (state_->waiters_++ == 0) state_->waiting_since_ = start;
  state_->finished_.wait_until(lock, start + std::min(limit, kForever), [this] { return done(); });
  if (--state_->waiters_ == 0) state_->waited_ += std::chrono::steady_clock::now() - state_->waiting_since_;
  return done();
}

void Operation::wait(Duration limit) const {
  if (!wait_for(limit))
    throw Error(ErrorCode::deadline, fmt::format("the operation is not done after {}", to_string(limit)));
  if (const std::optional<Error> failure = error()) throw Error(*failure);
}

std::optional<Error> Operation::error() const { return done() ? state_->error_ : std::nullopt; }

int Operation::source() const { return done() ? state_->source_ : -1; }

void Operation::on_done(std::function<void()> action) const {
  std::unique_lock lock(state_->mutex_);
  if (!state_->done_) return state_->actions_.push_back(std::move(action));
  lock.unlock();
  action();
}

}  // namespace taketurns
