#pragma once

#include "control/guard_sample.h"
#include "control/params.h"

namespace taketurns {

/// How long a starved flow waits before it probes. It is what the flow remembers of its neighbours between bursts.
///
/// It grows with each probe that drains the queue, and is halved by each that finds competing traffic. A flow also
/// learns how long a queue its Taketurns neighbours hold, from the bursts whose turn did come.
class Patience {
 public:
  enum class Competitor : uint8_t { none, suspected, confirmed };

  explicit Patience(const Params& params) : params_(params) {}

  Competitor competitor() const;
  /// `solo_time` is that of the present burst.
  Seconds limit(Seconds solo_time, Seconds round_trip) const;

  /// The flow counts only a queue above this as high, since its bursts have lately had their turn behind shorter ones.
  Seconds trusted_queue() const { return trusted_queue_; }

  void on_burst();
  /// `is_claiming` says that the flow is taking more than the law gives it.
  void on_served(Seconds served, bool is_claiming);
  /// The flow has waited behind a queue that Taketurns flows could be holding.
  void on_waited(Seconds time, Seconds queue);
  /// The buffer has been nearly full for long, so this burst says nothing about the queues of Taketurns flows.
  void on_sawtooth() { has_met_sawtooth_ = true; }

  // The outcomes of a probe.
  void on_neighbours_yielded();
  void on_queue_held();
  /// The others have multiplied what they have in flight, which confirms a competitor at once.
  void on_queue_grown();

 private:
  const Params& params_;
  double scale_ = 1;  // Of Params::patience.
  Seconds trusted_queue_{};

  // Of the present burst.
  Seconds waited_{};
  Seconds mean_queue_{};  // During that wait.
  Seconds served_{};
  Seconds claimed_{};
  bool has_met_sawtooth_ = false;
};

}  // namespace taketurns
