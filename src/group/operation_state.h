#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/steady_condition.h"
#include "engine/deliveries.h"
#include "group/attention.h"
#include "group/place.h"

namespace taketurns {

/// An operation first ends, which fixes its outcome and frees its buffers. It is done once its callbacks have run too,
/// and, if it is a collective, once the group's earlier collectives are done.
class Operation::State : public std::enable_shared_from_this<State> {
 public:
  enum class Kind : uint8_t { collective, send, receive };

  State(std::shared_ptr<collective::GroupState> group, Kind kind);
  ~State();

  collective::CallOrder::Id id() const { return id_; }
  bool has_ended() const { return phase_ != Phase::running; }
  /// It is true too while the calling thread runs the operation's callbacks.
  bool is_done() const { return phase_ == Phase::done || caller_ == std::this_thread::get_id(); }
  /// Call it with the endpoint locked, and for a group's collectives in their order.
  void end(Deliveries& deliveries, const std::optional<Error>& error, int source = -1) noexcept;
  collective::Attention attention() const { return attention_.read(); }

  bool has_begun = false;  // Whether its group has been given it. The endpoint's lock guards this.
  bool has_label = false;  // It never changes once the operation has ended.
  /// Adds a callback, or runs it if the operation is done.
  void attach(std::function<void()> action);
  void on_done(const collective::Places::Groups& groups, std::function<void()> action);

 private:
  friend class Operation;
  using Pointer = std::shared_ptr<State>;

  enum class Phase : uint8_t { running, ended, done };

  /// Returns false if the operation is done already.
  bool precede(Pointer next);
  /// Makes an operation whose predecessors are done, and then its successors, done. Returns the first that has
  /// callbacks to run instead, if there is one.
  static Pointer conclude(Pointer operation);
  /// Makes it done and returns its successor, unless it has callbacks to run.
  std::optional<Pointer> try_to_conclude();
  /// Runs the callbacks of an operation whose turn it is, and passes the turn on.
  static void deliver(Pointer operation);
  /// Returns what a callback threw.
  std::exception_ptr run_callbacks();
  /// As Operation::wait_for().
  bool wait_for(Duration limit, Counted counted);
  void block(Duration limit, Counted counted);
  bool poll(Counted counted);
  void list_on(Deliveries& deliveries) noexcept;
  /// A send or receive that lacks its peer ends alone, and fails the group once the application waits for it.
  void spread_failure() const;

  const std::shared_ptr<collective::GroupState> group_;
  const Kind kind_;
  const collective::CallOrder::Id id_;
  std::mutex mutex_;
  SteadyCondition concluded_;
  std::atomic<Phase> phase_ = Phase::running;  // Once it has ended, the next two never change.
  std::optional<Error> error_;
  int source_ = -1;
  std::list<std::function<void()>> callbacks_;
  std::atomic<std::thread::id> caller_;  // The thread that runs them.
  Pointer next_;                         // The collective that has ended after this one, and waits for it to be done.
  std::shared_ptr<Delivery> delivery_;   // It is made with the first callback, since ending must not need memory.
  collective::AttentionMeter attention_;
};

}  // namespace taketurns
