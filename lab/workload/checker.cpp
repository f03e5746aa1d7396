#include "workload/checker.h"

#include <sched.h>

namespace taketurns {
namespace {

/// Waking a thread costs the caller about a third of one check, so one wake-up serves this many.
constexpr size_t kChecksPerWakeUp = 6;

}  // namespace

Checker::Checker(int threads) {
  while (std::ssize(threads_) < threads) threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

void Checker::start(MessageCheck& check) {
  std::unique_lock lock(mutex_);
  waiting_.push_back(&check);
  const bool wakes = waiting_.size() % kChecksPerWakeUp == 0;
  lock.unlock();
  if (wakes) has_work_.notify_one();
}

void Checker::finish(const MessageCheck& check) {
  while (!check.is_done) {
    if (!run_next()) std::this_thread::yield();
  }
}

void Checker::work(const std::stop_token& stop) {
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_BATCH, &none);  // It must not preempt the thread that wakes it.
  for (std::unique_lock lock(mutex_); has_work_.wait(lock, stop, [this] { return !waiting_.empty(); }); lock.lock()) {
    lock.unlock();
    run_next();
  }
}

bool Checker::run_next() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return false;
  MessageCheck& next = *waiting_.front();
  waiting_.pop_front();
  lock.unlock();
  next.run();
  return true;
}

}  // namespace taketurns
