// Holds back a worker that has fallen behind until its whole job is up. The others may have done their parts of the
// burst and gone down since, and a job must not go on without them.
#pragma once

#include "workload/barrier.h"

namespace taketurns {

/// All its times are scenario times.
class LivenessCheck {
 public:
  /// A worker made after its job's start is behind from the first.
  LivenessCheck(const Scenario& scenario, const Job& job, Barrier& barrier, Duration now);

  /// The worker will be ready to hand over at `ready`. Returns when to begin() a check, if it is behind. That is early
  /// enough for a healthy job to lose no time.
  std::optional<Duration> on_compute(Duration now, Duration ready);
  void begin(Duration now);
  /// Begins a check if one is needed. The barrier then reports the answer as a change.
  bool allows_hand_over(Duration now);
  void on_hand_over(Duration now, const Step& step);

 private:
  Barrier& barrier_;
  Duration slack_;       // More than a healthy job's workers are ever apart.
  Duration on_time_by_;  // The worker is behind if its next compute begins after this.
  Duration hand_over_by_{};
  Duration checked_at_{};
  int checks_ = 0;
};

}  // namespace taketurns
