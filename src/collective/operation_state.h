#pragma once

#include <atomic>
#include <mutex>

#include "taketurns/group.h"

namespace taketurns {

class Operation::State {
 public:
  explicit State(std::weak_ptr<GroupEndpoint::State> endpoint) : endpoint_(std::move(endpoint)) {}

  bool is_done() const { return done_; }
  void finish(const std::optional<Error>& error, int source);
  /// For how long some thread has waited for it, less any extension of its timeout.
  Duration waited();

 private:
  friend class Operation;

  std::weak_ptr<GroupEndpoint::State> endpoint_;  // It outlives every operation that is not done.
  std::mutex mutex_;
  std::atomic<bool> done_ = false;  // Once it is set, the next two never change.
  std::optional<Error> error_;
  int source_ = -1;
  int waiters_ = 0;
  Time waiting_since_;
  Duration waited_{};  // In all the waits before waiting_since_.
  std::vector<std::function<void()>> actions_;
};

}  // namespace taketurns
