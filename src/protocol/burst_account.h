#pragma once

#include "control/burst_tracker.h"

namespace taketurns {

/// Reports one stream's bytes to its endpoint's BurstTracker. Bytes that the receiver holds back leave the burst for as
/// long as it does, so a slow, absent or dead reader of one stream cannot keep the bursts of the others from ending.
class BurstAccount {
 public:
  struct Reading {
    Bytes backlog;         ///< Queued, and not yet at the receiving host.
    Bytes acknowledged;    ///< Since the last reading. The rest of any fall in the backlog was discarded.
    bool blocked = false;  ///< None of the backlog can move until the receiver acts.
  };

  BurstAccount(BurstTracker& tracker, BurstPart& part) : tracker_(tracker), part_(part) {}

  /// Call it after each change, and now and then while the stream is blocked.
  void update(const Reading& reading, Time now);

 private:
  enum class State : uint8_t {
    active,      // The tracker has the backlog.
    held_back,   // The tracker gets the backlog again when it moves.
    background,  // The reader is slower than the job's bursts. The stream counts toward none until it has caught up.
  };

  void report(Bytes acknowledged, Bytes change, Time now);

  BurstTracker& tracker_;
  BurstPart& part_;
  State state_ = State::active;
  Bytes backlog_;
  Time backlogged_since_;
  Duration blocked_for_{};  // In all, since then.
  std::optional<Time> last_blocked_;
  uint64_t held_in_burst_ = 0;
};

}  // namespace taketurns
