#pragma once

#include "control/guard_sample.h"
#include "control/params.h"

namespace taketurns {

/// Decides when a flow has waited for longer than other Taketurns flows would explain.
///
/// Those make a flow wait too, but their queue is usually short, it dips whenever one of their bursts ends, and the
/// flow's turn does come. So only time behind a high queue that never dips counts, and a flow whose turn has come after
/// long waits becomes more patient.
class StarvationWatch {
 public:
  /// `trunks` is the number of links between routers on the path, each of which may hold a queue.
  StarvationWatch(const Params& params, Seconds queue_budget, int trunks, bool knows_rate);

  bool is_starved(const GuardSample& sample) const;
  /// A queue above this is longer than Taketurns flows usually hold.
  Seconds high_queue(const GuardSample& sample) const;
  /// The mean over a time that smooths the others' bunches.
  Seconds slow_queue() const { return slow_queue_; }
  /// Competing traffic has been found, and is still expected.
  bool is_wary() const { return patience_ < params_.patience; }
  /// Beside competing traffic, a flow that was told no rate cannot have measured the path's.
  bool knows_rate() const { return knows_rate_; }

  void on_resume() { starved_for_ = slow_queue_ = highest_queue_ = {}; }
  void on_burst();
  /// `is_claiming` says that the flow is taking more than the law gives it.
  void on_sample(const GuardSample& sample, Seconds mean_queue, bool is_claiming);
  /// The wait is explained, so it starts again.
  void forgive() { starved_for_ = {}; }
  /// `is_proof` says that the flow itself had filled the queue, with no loss.
  void on_drained(bool is_proof);
  void on_competitor() { patience_ = params_.wary_patience * std::max(patience_, params_.patience); }

 private:
  Seconds patience(const GuardSample& sample) const;

  const Params& params_;
  const Seconds queue_budget_;
  const int trunks_;
  bool knows_rate_;
  double patience_;  // In solo times.

  Seconds slow_queue_{};
  Seconds highest_queue_{};  // Since the last dip.
  Seconds starved_for_{};

  // Of the present burst.
  bool has_drained_ = false;
  double wait_ = 0;  // In solo times.
  Seconds served_{};
  Seconds claimed_{};
};

}  // namespace taketurns
