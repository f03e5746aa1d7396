#pragma once

#include <pthread.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <stop_token>

namespace taketurns {

/// A condition variable whose waits are timed by the monotonic clock. The standard one uses the wall clock when it is
/// built for a glibc before 2.30, as the portable wheel is, so setting that clock back would prolong every wait.
class SteadyCondition {
 public:
  using Lock = std::unique_lock<std::mutex>;
  using Clock = std::chrono::steady_clock;

  SteadyCondition() {
    pthread_condattr_t attributes;
    pthread_condattr_init(&attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&condition_, &attributes);
    pthread_condattr_destroy(&attributes);
  }
  SteadyCondition(const SteadyCondition&) = delete;
  SteadyCondition& operator=(const SteadyCondition&) = delete;
  ~SteadyCondition() { pthread_cond_destroy(&condition_); }

  void notify_one() noexcept { pthread_cond_signal(&condition_); }
  void notify_all() noexcept { pthread_cond_broadcast(&condition_); }

  void wait(Lock& lock) { pthread_cond_wait(&condition_, lock.mutex()->native_handle()); }
  void wait(Lock& lock, const auto& is_ready) {
    while (!is_ready()) wait(lock);
  }

  /// Returns false if the deadline has passed.
  bool wait_until(Lock& lock, Clock::time_point deadline) {
    const std::chrono::nanoseconds time = std::max(deadline, Clock::time_point()).time_since_epoch();
    const timespec end{time / std::chrono::seconds(1), (time % std::chrono::seconds(1)).count()};
    return pthread_cond_timedwait(&condition_, lock.mutex()->native_handle(), &end) == 0;
  }
  /// The rest return the last result of `is_ready`.
  bool wait_until(Lock& lock, Clock::time_point deadline, const auto& is_ready) {
    while (!is_ready()) {
      if (!wait_until(lock, deadline)) return is_ready();
    }
    return true;
  }
  bool wait_for(Lock& lock, Clock::duration time, const auto&... is_ready) {
    return wait_until(lock, Clock::now() + time, is_ready...);
  }

  /// While the result lives, a request to stop wakes all who wait. Make and destroy it without holding the mutex.
  [[nodiscard]] auto wake_on(const std::stop_token& stop, std::mutex& mutex) {
    return std::stop_callback(stop, [this, &mutex] {
      const std::lock_guard lock(mutex);
      notify_all();
    });
  }

 private:
  pthread_cond_t condition_;
};

}  // namespace taketurns
