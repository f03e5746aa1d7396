#pragma once

#include "control/controller.h"
#include "control/loss_round.h"

namespace taketurns {

/// Says what losses cost a flow whose rate is otherwise set by delay.
class LossResponse {
 public:
  explicit LossResponse(const FlowView& flow);

  /// For these two, `queue` is the queueing delay in budgets.
  void on_received(double queue);
  void on_lost(double queue, Time sent, Time now);
  void on_found(Time sent);
  void on_round_trips(double count);
  void on_pause();
  void on_burst(Bytes size);

  /// The logarithm of the share that it gives up. This acts at once, and is soon forgotten.
  double penalty() const { return penalty_; }
  /// What is left of its tolerance where the buffer has kept overflowing, over several bursts. All the flows there
  /// shrink alike, which keeps their order and makes room for their number.
  double room() const;

 private:
  bool shows_overflow(double queue) const;
  void count(double queue, bool lost);

  FlowView flow_;
  LossRound round_;
  double longest_queue_ = 0;
  double penalty_ = 0;
  double penalty_before_cut_ = 0;

  // Shares of the recent packets.
  double lost_ = 0;
  double spoiled_;  // Lost with no queue behind them.
  double overflowed_ = 0;
  double burst_packets_ = 0;
};

}  // namespace taketurns
