#pragma once

#include "control/claim.h"
#include "control/controller.h"
#include "control/handover_watch.h"
#include "control/roll_call.h"
#include "control/trust.h"

namespace taketurns {

/// Keeps a flow from starving beside a stranger that fills buffers, such as CUBIC.
///
/// A flow that has been starved for too long may only be waiting for its own kind, and there a claim on the buffer does
/// harm. So it first asks, by a roll call, and takes its share only if the queue stands. The answer is remembered as
/// trust. The guard sees nothing of the urgency. Queues are in queue budgets.
class StarvationGuard {
 public:
  explicit StarvationGuard(const FlowView& flow) : flow_(flow), roll_call_(flow.settings.queue_budget) {}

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
  double in_budgets(Duration time) const { return to_seconds(time) / to_seconds(flow_.settings.queue_budget); }
  RollCall::Marks marks() const;
  RollCall::Role role() const;
  void wait(double queue, double elapsed, double served);
  void lose_patience(double queue);
  void on_own_kind();
  void on_stranger(double queue);

  struct Burst {
    double starved = 0;  // In units of the burst's time alone, as patience is.
    bool is_short = false;
    bool is_long = false;
    bool has_asked_again = false;
    bool is_watched = false;  // It is taking turns, and its size is known.
    bool has_claimed = false;
    bool has_lost = false;
    bool has_wary_answer = false;
    bool is_settled = false;  // Its claim needs no more roll calls.
    bool is_held = false;     // The queue has been high ever since a roll call left it so.
  };

  FlowView flow_;
  RollCall roll_call_;
  Trust trust_;
  Claim claim_;
  HandoverWatch handover_;
  Burst burst_;
  Bytes received_;  // Since the last sample.
};

}  // namespace taketurns
