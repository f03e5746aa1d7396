#include "engine/waiters.h"

#include <utility>

namespace taketurns {
namespace {

// A queue limit can grow, and a receive can time out, with no change to the stream.
constexpr Duration kTimeBetweenSweeps = std::chrono::milliseconds(50);

}  // namespace

bool Waiter::sleep_until(Time deadline, const std::stop_token& stop) {
  const auto interrupt = woken_.wake_on(stop, mutex_);
  std::unique_lock lock(mutex_);
  // Even a wait whose deadline has passed would sleep for the timer's slack.
  if (std::chrono::steady_clock::now() < deadline)
    woken_.wait_until(lock, deadline, [&] { return is_over_ || stop.stop_requested(); });
  return is_over_;
}

void Waiters::add(Waiter& waiter) {
  std::list<Waiter*> node{&waiter};
  if (waiter.subject_ != nullptr) waiter.subject_->waiters.push_back(&waiter);
  waiter.place_ = node.begin();
  waiter.list_ = waiter.subject_ != nullptr ? &resting_ : &without_subject_;
  waiter.list_->splice(waiter.list_->end(), node);
}

void Waiters::end(Waiter& waiter) noexcept {
  waiter.list_->erase(waiter.place_);
  if (waiter.subject_ != nullptr) std::erase(waiter.subject_->waiters, &waiter);
  const std::lock_guard lock(waiter.mutex_);
  waiter.is_over_ = true;
  waiter.woken_.notify_one();
}

void Waiters::move(Waiter& waiter, std::list<Waiter*>& to) noexcept {
  if (waiter.list_ != &to) to.splice(to.end(), *std::exchange(waiter.list_, &to), waiter.place_);
}

void Waiters::on_change(const WaitSubject& subject) noexcept {
  for (Waiter* waiter : subject.waiters) move(*waiter, due_);
}

void Waiters::on_change_to_all() noexcept {
  for (std::list<Waiter*>* list : {&without_subject_, &resting_}) {
    while (!list->empty()) move(*list->front(), due_);
  }
}

// An attempt may make others due, and may call this again.
void Waiters::check() noexcept {
  if (std::exchange(is_checking_, true)) return;
  while (!without_subject_.empty()) move(*without_subject_.front(), due_);
  if (const Time now = resting_.empty() ? Time::min() : std::chrono::steady_clock::now(); now >= next_sweep_) {
    next_sweep_ = now + kTimeBetweenSweeps;
    on_change_to_all();
  }
  while (!due_.empty()) {
    Waiter& waiter = *due_.front();
    waiter.attempt_() ? end(waiter) : move(waiter, waiter.subject_ != nullptr ? resting_ : without_subject_);
  }
  is_checking_ = false;
}

}  // namespace taketurns
