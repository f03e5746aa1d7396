#include <fmt/format.h>

#include <algorithm>

#include "collective/endpoint_state.h"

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
  if (done() || limit <= Duration(0)) return done();
  const std::shared_ptr<GroupEndpoint::State> endpoint = state_->endpoint_.lock();
  if (!endpoint) return done();
  std::unique_lock lock(state_->mutex_);
  if (state_->waiters_++ == 0) state_->waiting_since_ = std::chrono::steady_clock::now();
  lock.unlock();
  endpoint->wait_for(*state_, std::min(limit, kForever));
  lock.lock();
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
