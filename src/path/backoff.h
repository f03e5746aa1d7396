#pragma once

#include "platform/timer.h"

namespace taketurns {

/// The one rule for all that a flow sends again, and for all its probes: each wait is lengthened by patience(). That
/// grows with the peer's delay and losses, so a host that falls behind is sent less. One cut or pause teaches it
/// nothing, and what it has learned fades.
class Backoff {
 public:
  explicit Backoff(const Clock& clock) : clock_(clock) {}

  /// Call this for every timed packet, path probes included. `least` is the path's round trip without a queue.
  void on_round_trip(Time sent, Duration least);
  /// An Ack has come, this long after the first packet since the last one.
  void on_ack(Duration waited);
  void on_challenged();
  void on_session_begun();

  /// It is nearly always zero. `silence` is how long the flow has gone unanswered.
  Duration patience(Duration silence) const;

 private:
  const Clock& clock_;
  Time challenged_ = kNever;  // The first Challenge of the handshake under way.
  Time round_began_ = Time::min();
  Time last_heard_{};
  Duration distance_{};
  Duration last_round_trip_{};
  Duration earlier_round_trip_{};  // The last of the previous round of replies.
  Duration last_wait_{};
  Duration usual_wait_{};  // The shorter of two waits in a row for an Ack, which losses lengthen. It falls slowly.
};

}  // namespace taketurns
