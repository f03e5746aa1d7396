#pragma once

#include "control/controller.h"
#include "control/roll_call.h"

namespace taketurns {

/// Keeps a flow from starving beside a stranger that fills buffers, such as CUBIC.
///
/// A flow that has been starved for too long claims a part of the buffer, whatever the delay. It may only have been
/// waiting for its own kind, and there a claim does harm. But the claim fills the queue and so starts a roll call,
/// whose answer makes the flow more patient or less. The guard sees nothing of the urgency.
class StarvationGuard {
 public:
  explicit StarvationGuard(const FlowView& flow);

  /// A new burst begins.
  void on_burst();
  /// The path has a new sample, which stands for the time `elapsed`, or for `round_trips`.
  void on_delay(Time sent, Time now, Duration elapsed, double round_trips);
  void on_received(Bytes size) { received_ += size; }
  void on_lost();

  /// The flow must send nothing but probes.
  bool is_silent() const { return roll_call_.is_silent(); }
  /// The share of its full rate that the flow takes whatever the delay, at a round trip of so many seconds.
  double claim(double round_trip) const;

 private:
  RollCall::Role role() const;
  bool is_wary() const;
  void count_starvation(Duration elapsed);
  void learn(RollCall::Answer answer);

  struct Burst {
    double starved = 0;  // In units of the burst's time alone, as patience is.
    Duration longest_queue{};
    bool is_short = false;
    bool is_long = false;
    bool is_watched = false;  // It is taking turns, and its size is known.
    bool has_claimed = false;
    bool claiming = false;
    bool claimed_first = false;  // The queue had room, so no other claim was under way.
    bool asked = false;          // The claim has had its roll call.
    bool asked_again = false;
    bool learned = false;
  };

  FlowView flow_;
  RollCall roll_call_;
  Burst burst_;
  double patience_;
  double window_;   // Of a claim, in queue budgets.
  Bytes received_;  // Since the last sample.
};

}  // namespace taketurns
