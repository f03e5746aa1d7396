#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "collective/group_state.h"

namespace taketurns {

/// An operation first ends, which fixes its outcome and frees its buffers. It is done once its callbacks have run too,
/// and, if it is a collective, once the group's earlier collectives are done.
class Operation::State : public std::enable_shared_from_this<State> {
 public:
  enum class Kind : uint8_t { collective, send, receive, closing };

  State(std::shared_ptr<collective::GroupState> group, Kind kind);
  ~State();

  collective::CallOrder::Id id() const { return id_; }
  /// It is true too while the calling thread runs the operation's callbacks.
  bool is_done() const { return phase_ == Phase::done || caller_ == std::this_thread::get_id(); }
  /// Call it with the endpoint locked, and for a group's collectives in their order.
  void end(const std::optional<Error>& error, int source);
  /// For how long some thread has waited for it, less any extension of its timeout.
  Duration waited();

  bool has_begun = false;  // Whether its group has been given it. The endpoint's lock guards this.

 private:
  friend class Operation;
  class Waiting;
  using Pointer = std::shared_ptr<State>;

  enum class Phase : uint8_t { running, ended, done };

  /// Returns false if the operation is done already.
  bool precede(Pointer next);
  /// Takes an operation whose predecessors are done, and then its successors, as far as they go without a callback.
  static void conclude(Pointer operation);
  /// Makes it done and returns its successor, unless it has callbacks to run.
  std::optional<Pointer> try_to_conclude();
  void run_callbacks();

  const std::shared_ptr<collective::GroupState> group_;
  const Kind kind_;
  const collective::CallOrder::Id id_;
  std::mutex mutex_;
  std::condition_variable concluded_;
  std::atomic<Phase> phase_ = Phase::running;  // Once it has ended, the next two never change.
  std::optional<Error> error_;
  int source_ = -1;
  std::list<std::function<void()>> callbacks_;
  std::atomic<std::thread::id> caller_;  // The thread that runs them.
  Pointer next_;                         // The collective that has ended after this one, and waits for it to be done.
  int waiters_ = 0;
  Time waiting_since_;
  Duration waited_{};  // In all the waits before waiting_since_.
};

}  // namespace taketurns
