// Carries events from an endpoint, which must wait for neither Python nor a log, to the thread that writes them.
#pragma once

#include <taketurns/events.h>

#include <mutex>
#include <utility>
#include <vector>

#include "base/steady_condition.h"

namespace taketurns::python {

/// Any thread may push, and one at a time reads.
class LogQueue {
 public:
  void push(const LogEvent& event) {
    const std::lock_guard lock(mutex_);
    if (events_.size() < kMaxWaiting) events_.push_back(event);
    changed_.notify_all();
  }

  /// Also says that the events that were taken before have been written.
  void await_events(Duration limit) {
    std::unique_lock lock(mutex_);
    is_writing_ = false;
    changed_.notify_all();
    changed_.wait_for(lock, limit, [this] { return !events_.empty(); });
  }

  std::vector<LogEvent> take() {
    const std::lock_guard lock(mutex_);
    is_writing_ = true;
    return std::exchange(events_, {});
  }

  void await_written(Duration limit) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, limit, [this] { return events_.empty() && !is_writing_; });
  }

 private:
  /// If a stuck reader lets this many events pile up, later ones are dropped.
  static constexpr size_t kMaxWaiting = 4096;

  std::mutex mutex_;
  SteadyCondition changed_;
  std::vector<LogEvent> events_;
  bool is_writing_ = false;
};

}  // namespace taketurns::python
