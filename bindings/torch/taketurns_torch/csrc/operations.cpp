#include "operations.h"

#include <utility>

namespace taketurns::pytorch {

bool Operations::start(Group& group) {
  std::vector<Operation> begun;
  std::optional<Error> refusal;
  try {
    for (const Call& call : calls_) begun.push_back(call(group));
  } catch (const Error& error) {
    refusal = error;  // Those that began still need their buffers.
  }
  const bool has_begun = !begun.empty();
  conclude(std::move(begun), std::move(refusal));
  return has_begun;
}

void Operations::cancel(const Error& error) { conclude({}, error); }

void Operations::conclude(std::vector<Operation> begun, std::optional<Error> refusal) {
  std::unique_lock lock(mutex_);
  begun_ = std::move(begun);
  refusal_ = std::move(refusal);
  is_waiting_ = false;
  changed_.notify_all();
  std::vector<std::function<void()>> actions = std::move(actions_);
  lock.unlock();
  for (std::function<void()>& action : actions) notify(std::move(action));
}

std::optional<Operation> Operations::last() const {
  const std::lock_guard lock(mutex_);
  return begun_.empty() ? std::nullopt : std::optional(begun_.back());
}

std::optional<Error> Operations::refusal() const {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

bool Operations::await_start(Duration& limit) const {
  std::unique_lock lock(mutex_);
  if (!is_waiting_) return true;
  const Time end = std::chrono::steady_clock::now() + limit;
  changed_.wait_until(lock, end, [this] { return !is_waiting_; });
  limit = end - std::chrono::steady_clock::now();
  return !is_waiting_;
}

bool Operations::wait_for(Duration limit, Operation::Counted counted) const {
  return await_start(limit) && (begun_.empty() || begun_.back().wait_for(limit, counted));
}

bool Operations::wait_slice(Duration slice) const {
  return await_start(slice) && (begun_.empty() || begun_.back().wait_slice(slice));
}

std::optional<Error> Operations::error() const {
  const std::lock_guard lock(mutex_);
  for (const Operation& operation : begun_) {
    if (std::optional<Error> error = operation.error()) return error;
  }
  return refusal_;
}

uint64_t Operations::progress() const {
  const std::optional<Operation> operation = last();
  return operation ? operation->progress() : 0;
}

void Operations::notify(std::function<void()> action) {
  std::unique_lock lock(mutex_);
  if (is_waiting_) return actions_.push_back(std::move(action));
  lock.unlock();
  begun_.empty() ? action() : begun_.back().notify(std::move(action));
}

}  // namespace taketurns::pytorch
