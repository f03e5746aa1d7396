// One rank of one group, as a state machine. No call here blocks.
#pragma once

#include "collective/call_meter.h"
#include "collective/call_order.h"
#include "collective/point_to_point.h"
#include "collective/scheduler.h"
#include "membership/succession.h"

namespace taketurns::collective {

/// Joins the group, runs its collectives beside its sends and receives, and leaves it. It must not be destroyed before
/// close() has reported, and may be from then on. Completions and callbacks must not call back into it.
class Communicator {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;
    std::function<void(int rank, const Error&)> on_death;  // Also for one that is lost for the silence.
    std::function<void(int rank)> on_departure = [](int) {};
    std::function<void()> on_joined = [] {};
    /// The next generation is agreed. A collective that has failed here took effect if its id is among these.
    std::function<void(const std::vector<uint64_t>& ids)> on_settled = [](const std::vector<uint64_t>&) {};
  };

  Communicator(Environment& environment, const GroupOptions& options, Callbacks callbacks,
               const Charter* charter = nullptr);

  Membership& membership() { return membership_; }

  /// What operations fail with once the group has been closed.
  static Error closed_error() { return {ErrorCode::cancelled, "the group was closed"}; }

  /// These three are CallOrder's.
  void submit(Plan plan, Completion completion, CallOrder::Id place = CallOrder::kEnd);
  void keep_place(CallOrder::Id place, CallOrder::Id outer, CallOrder::Id call) { order_.keep(place, outer, call); }
  void give_up_place(CallOrder::Id place);
  void send(Input data, int destination, int tag, const MessageTerms& terms, Completion completion,
            std::optional<CallOrder::Id> place = {});
  void receive(Output data, int source, int tag, const MessageTerms& terms, Completion completion,
               std::optional<CallOrder::Id> place = {});
  /// Forgets a receive that has matched no message, without finishing it. Returns whether there was one.
  bool withdraw(uint64_t id);
  bool redirect(uint64_t id, Output data) { return point_to_point_.redirect(id, data); }
  /// See Operation::resume().
  void on_loaded();
  void set_timeout(Duration timeout) { membership_.set_timeout(timeout); }
  void abort(std::string_view reason);
  /// The application has seen a send or receive fail.
  void fail(const Error& error);
  /// Fails the group on every rank, for a cause that lies in this process.
  void fail_locally(const Error& error);
  /// The join may be waiting for a connection.
  void on_witness_change() { scheduler_.resume(); }
  /// These three are Group's.
  void end_collectives();
  void end_calls(Completion completion);
  bool has_ended_calls(int rank);
  /// Once the collectives so far have ended, agrees on the next generation, which ends this one. Call it once at most.
  void change(const ChangeOptions& options, std::function<void(const Succession::Outcome&)> on_outcome);
  /// The same after a failed join, unless another rank has joined. Then `on_joined_elsewhere` is called instead, and
  /// change() may follow.
  void skip(std::function<void(const Succession::Outcome&)> on_outcome, std::function<void()> on_joined_elsewhere);
  void give_up_change(const Error& error) { succession_.withdraw(error); }
  void give_up_on_newcomer(int rank);
  size_t applicants() const { return succession_.own_applicants(); }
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
  void on_scheduler_change();
  void on_backlog_change();
  std::optional<Progress> progress() const;
  void on_progress_elsewhere(const Progress& progress);
  void continue_ending_calls();
  void on_outcome(const Succession::Outcome& outcome);
  void check_held_calls();
  void check_overtaking(const CallOrder::Mailbox& mailbox, std::optional<CallOrder::Id> place, CallOrder::Id call);
  void stop(const Error& error);
  void continue_closing();
  void leave(const Error& error);
  void finish_closing();
  void report_closed();

  Environment& environment_;
  int rank_;
  Callbacks callbacks_;
  CallMeter meter_;
  Backlog backlog_;
  Membership membership_;
  PointToPoint point_to_point_;
  Scheduler scheduler_;
  CallOrder order_;
  Succession succession_;
  DeadlineTimer timer_;
  TaskHandle job_;

  std::optional<Time> held_since_;  // Since then, no collective has run although some are held.
  WaitReporter held_reporter_;
  std::optional<Error> stopped_;
  uint64_t held_at_stop_ = 0;           // Scheduler::closing() then.
  std::vector<uint64_t> ids_in_doubt_;  // Those of the last of these collectives, which had not succeeded.
  Progress elsewhere_;                  // That of the ranks that have asked for a change.
  bool has_joined_ = false;
  /// It is set once the program has made its last call, and lists the ranks whose messages a change may cut off.
  std::optional<std::vector<int>> last_call_;
  bool is_limit_due_ = false;  // The program has called end_collectives(), and the others have yet to be told.
  std::vector<Completion> awaiting_idle_;
  std::optional<Succession::Outcome> outcome_;  // It is kept for change(), if it comes before that.
  std::function<void(const Succession::Outcome&)> on_outcome_;
  std::function<void(const Succession::Outcome&)> on_skipped_;
  Phase phase_ = Phase::open;
  std::function<void()> on_closed_;
  Time closing_since_{};
};

}  // namespace taketurns::collective
