// A peer that restarts may have forgotten a successor, so an end that was frozen must be able to rule one out by
// itself. journal/fencing.md has the argument.
#pragma once

#include "platform/timer.h"
#include "wire/frames.h"

namespace taketurns {

/// An end that holds a stream may be frozen for this long with no peer to watch for a successor.
inline constexpr Duration kLease = std::chrono::seconds(3);
/// A successor whose predecessor may be alive delivers nothing for this long. The margin is for clocks that drift.
inline constexpr Duration kSuccessorsWait = kLease + std::chrono::milliseconds(250);
/// No successor waits for an end that has never attached, so any freeze of this length, which shows as a stall,
/// must have been watched from its start.
inline constexpr Duration kMaxFreezeWithoutLease = std::chrono::milliseconds(800);

/// Whether a successor of which `peer` knows nothing may have taken over while `end` was frozen. A packet's delay can
/// only hide a lapse from the peer, and can only make one up at the end itself.
bool has_lapsed(const Credentials& end, const Credentials& peer);

/// The freezes of this process since the peer last showed that this end still holds the stream.
class Freezes {
 public:
  explicit Freezes(const Clock& clock) : clock_(clock), noted_(clock.freezes().at_most) {}

  /// Call this soon after a long freeze, or it counts as one with those that follow it.
  void note();
  /// Fills in the fields about freezes.
  void describe(Credentials& own) const;

  WakeCounts wake_counts() const { return counts_; }
  /// Only a heartbeat that repeats this end's count shows anything. Another may have waited out the freeze in a socket.
  void on_heartbeat(const WakeCounts& peer);
  void on_new_peer() { counts_.echoed = 0; }

 private:
  const Clock& clock_;
  Duration noted_;
  WakeCounts counts_;
  Duration longest_{};
  std::optional<Time> first_began_;  // This leaves out freezes that are too short to end any lease.
};

}  // namespace taketurns
