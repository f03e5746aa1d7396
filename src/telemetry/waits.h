// What one process waits for, and when it last worked. `status` and the alerts both judge by this.
#pragma once

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

struct Wait {
  enum class Kind : uint8_t { collective, message, outside };

  const GroupActivity* group;  ///< Null for an outside wait.
  Kind kind;
  int peer = -1;  ///< Of a message, as its group numbers it. It is negative for any.
  Duration length{};
  /// The process has gone on with its work since the wait began, or during earlier ones like it, so only a spare thread
  /// is held up.
  bool is_spare = false;
  const RanksWait* outside = nullptr;
};

/// This process's present ones. Of those for the same ranks, only the longest is listed.
std::vector<RanksWait> outside_waits();

/// The waits point into the snapshot.
std::vector<Wait> waits_of(const Snapshot& snapshot);

/// The time from its last work to its last sample. Work is a call that succeeds, or data that is being delivered.
/// A group that only carries heartbeats or figures beside a far busier one does none.
Duration time_without_work(const Snapshot& snapshot);

/// Whether it is a rank that uses streams in place of groups, as under NCCL.
bool is_rank_without_groups(const Snapshot& snapshot);

}  // namespace taketurns::telemetry
