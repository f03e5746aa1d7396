#pragma once

#include <utility>

#include "control/claim.h"
#include "control/drain.h"
#include "control/route_check.h"
#include "control/starvation.h"

namespace taketurns {

/// Keeps the bound behind a delay that yielding cannot remove: traffic that ignores delay, such as TCP, or a route that
/// has grown longer. Each RateLaw has one.
///
/// A contest begins when a queue outlasts a Drain, or with proof from OverflowWatch or Starvation. The flow then
/// sends at least its Claim, until several drains have succeeded. Without a contest, only the drains touch the law.
class Contest {
 public:
  explicit Contest(const FlowSetup& setup)
      : has_own_class_(setup.own_class), claim_(setup.nic_rate, throughput_, overflows_) {}
  Contest(const Contest&) = delete;
  Contest& operator=(const Contest&) = delete;

  /// The flow has data again after a pause that made the law begin anew.
  void on_resume(Time now);
  void on_timing(const FlowSample& flow, LawView law);
  void on_outcome(const Outcome& packets);

  const Drain& drain() const { return drain_; }
  bool competes() const { return credit_ > 0; }
  /// The last word on the law's pace.
  Rate bound(Rate pace) const;
  /// The factor on the law's window. A full buffer can take a whole window, and the flow would wait for a timeout.
  double slack() const;

  /// For ControllerStatus::guard.
  std::string_view state() const { return competes() ? "competing" : "yielding"; }
  /// See Controller::take_route_change().
  bool take_route_change() { return std::exchange(route_has_grown_, false); }

 private:
  void on_emptied(Seconds residue);
  void on_held(Seconds residue);
  void count_slow_drain(bool was_slow);
  void count_overflow();
  void count_starvation(double periods);
  void convict();
  void look_for_route(double periods);
  bool is_among_claims() const;
  bool has_missed_the_end() const;
  /// A flow that TCP starves from its start also sees drains succeed, when other flows' claims empty the queue.
  bool is_settled() const { return has_had_calm_burst_ || claim_.has_seen_link(law_); }

  const bool has_own_class_;
  Throughput throughput_;
  OverflowWatch overflows_;
  Drain drain_;
  Claim claim_;
  RouteCheck route_;
  Starvation starvation_;

  LawView law_;
  Bytes packet_;
  int busy_flows_ = 1;

  double queued_trips_ = 0;  // For which it has sent, since it first met an unusual queue.
  double credit_ = 0;        // Each proof of other traffic adds to it, and each drain that succeeds takes from it.
  bool is_opening_ = false;  // No timing has come since a pause of a round trip.
  double slow_drains_ = 0;
  bool has_competed_ = false;
  bool has_had_calm_burst_ = false;
  double trust_ = 0;  // See Drain::Stance.
  bool route_has_grown_ = false;
};

}  // namespace taketurns
