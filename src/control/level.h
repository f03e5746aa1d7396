#pragma once

#include "control/params.h"

namespace taketurns {

/// Gives a flow's level, which is the queueing delay that it would cause alone with a weight of 1.
///
/// A flow's bid is its best rate times a power of its level. The level falls as that rate rises, so that neither a
/// faster NIC nor a higher measurement gives a larger share. But a queue must be longer than the hosts' noise to be
/// measured, and at high rates that sets the level.
class Level {
 public:
  Level(const Params& params, Rate nic_rate, bool is_stated);

  /// `best` is the best rate that the flow has measured.
  Seconds at(Rate best, Seconds noise);

 private:
  const Params& params_;
  const Rate nic_part_;  // A flow that has measured less than this bids as if it had measured this.
  Rate best_;            // This seldom changes, so the two values below are cached for it.
  Seconds quiet_level_{};
  double noise_scale_ = 1;
};

}  // namespace taketurns
