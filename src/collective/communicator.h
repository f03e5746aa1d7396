// One rank of one group, as a state machine. No call here blocks.
#pragma once

#include "collective/call_order.h"
#include "collective/point_to_point.h"
#include "collective/scheduler.h"
#include "membership/membership.h"

namespace taketurns::collective {

/// Joins the group, runs its collectives beside its sends and receives, and leaves it. It must not be destroyed before
/// close() has reported, and may be from then on. Completions and callbacks must not call back into it.
class Communicator {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;
    std::function<void(int rank, const Error&)> on_death;  // Also for one that is lost for the silence.
    std::function<void(int rank)> on_departure = [](int) {};
  };

  Communicator(Environment& environment, const GroupOptions& options, Callbacks callbacks);

  /// What operations fail with once the group has been closed.
  static Error closed_error() { return {ErrorCode::cancelled, "the group was closed"}; }

  /// These three are CallOrder's.
  void submit(Plan plan, Completion completion, CallOrder::Id place = CallOrder::kEnd);
  void keep_place(CallOrder::Id place, CallOrder::Id outer, CallOrder::Id call) { order_.keep(place, outer, call); }
  void give_up_place(CallOrder::Id place);
  void send(Input data, int destination, int tag, ElementType type, Completion completion);
  void receive(Output data, int source, int tag, ElementType type, Completion completion);
  /// Forgets a receive that has matched no message, without finishing it. Returns whether there was one.
  bool withdraw(uint64_t id);
  void set_timeout(Duration timeout) { membership_.set_timeout(timeout); }
  void abort(std::string_view reason);
  void fail(const Error& error) { membership_.fail(error); }
  /// Fails the group on every rank, for a cause that lies in this process.
  void fail_locally(const Error& error);
  void on_witness_change();
  /// `on_closed` is posted within two seconds, when every operation has been finished. The endpoint goes on telling
  /// ranks that are cut off or late.
  void close(std::function<void()> on_closed);

 private:
  enum class Phase : uint8_t {
    open,
    draining,  // close() was called, and the join or a receipt is still needed by other ranks.
    leaving,   // The departure has been announced, and is still to be acknowledged.
    closed,
  };

  void on_departure(int rank, uint64_t collectives);
  void on_death(int rank, const Error& error);
  void on_grace_period();
  void check_held_calls();
  void stop(const Error& error);
  void continue_closing();

  Environment& environment_;
  int rank_;
  Callbacks callbacks_;
  Membership membership_;
  PointToPoint point_to_point_;
  Scheduler scheduler_;
  CallOrder order_;
  DeadlineTimer timer_;

  std::optional<Time> held_since_;  // Since then, no collective has run although some are held.
  WaitReporter held_reporter_;
  std::optional<Error> stopped_;
  Phase phase_ = Phase::open;
  std::function<void()> on_closed_;
  Time closing_since_{};
};

}  // namespace taketurns::collective
