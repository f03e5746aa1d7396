#pragma once

#include "context/shared_bursts.h"

namespace taketurns {

/// Reports one stream's bytes to its endpoint's BurstTracker. While the receiver blocks the stream, its bytes are
/// removed from the burst. So one slow or dead reader cannot keep the burst of the other streams from ending.
class BurstAccount {
 public:
  struct Reading {
    Bytes backlog;  ///< Bytes that are queued and have not reached the receiving host.
    /// Bytes that reached it since the last reading. If the backlog fell by more, the rest was discarded.
    Bytes acknowledged;
    bool blocked = false;  ///< None of the backlog can move until the receiver acts.
  };

  BurstAccount(SharedBursts& tracker, BurstPart& part) : tracker_(tracker), part_(part) {}

  /// The stream's backlog bids by the split with which its last message was queued.
  void on_queued(FlowSplit split) { split_ = split; }
  /// Call this after each change to the stream, and periodically while it is blocked.
  void update(const Reading& reading, Time now);
  /// The part of the backlog that the tracker counts at the moment.
  Bytes counted() const { return state_ == State::active ? backlog_ : Bytes(); }

 private:
  enum class State : uint8_t {
    active,      // The tracker counts the backlog.
    held_back,   // The tracker will count the backlog again once the receiver unblocks it.
    background,  // The reader is slower than the job's bursts, so the stream counts toward none until it catches up.
  };

  Bytes in_background() const { return state_ == State::background ? backlog_ : Bytes(); }
  void follow(const Reading& reading, Time now);
  void bid();
  void report(Bytes acknowledged, Bytes change, Time now);

  SharedBursts& tracker_;
  BurstPart& part_;
  State state_ = State::active;
  FlowSplit split_;
  Bytes backlog_;
  Time backlogged_since_;
  Duration blocked_for_{};  // The total time blocked since `backlogged_since_`.
  std::optional<Time> last_blocked_;
  uint64_t held_in_burst_ = 0;
};

}  // namespace taketurns
