#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "taketurns/group.h"

namespace taketurns {

class Operation::State {
 public:
  void finish(const std::optional<Error>& error, int source);
  /// For how long some thread has waited for it, less any extension of its timeout.
  Duration waited();

 private:
  friend class Operation;

  std::mutex mutex_;
  std::condition_variable finished_;
  std::atomic<bool> done_ = false;  // Once it is set, the next two never change.
  std::optional<Error> error_;
  int source_ = -1;
  int waiters_ = 0;
  Time waiting_since_;
  Duration waited_{};  // Before that.
  std::vector<std::function<void()>> actions_;
};

}  // namespace taketurns
