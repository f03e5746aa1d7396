#pragma once

#include "context/retry_budget.h"
#include "platform/timer.h"

namespace taketurns {

/// The one rule for all that a flow sends again, and for all its probes: each wait is lengthened by patience(). That
/// grows with the peer's delay and losses, so a host that falls behind is sent less. One cut or pause teaches it
/// nothing, and what it has learned fades.
class Backoff {
 public:
  Backoff(const Clock& clock, RetryBudget& budget) : clock_(clock), budget_(budget) {}

  /// Call this for every timed packet, path probes included.
  void on_round_trip(Time sent);
  /// An Ack has come, this long after the first packet since the last one.
  void on_ack(Duration waited);
  /// The responder lives, so a Welcome that is late is probably in a queue.
  void on_challenged() { challenged_ = clock_.now(); }
  void on_session_begun();

  /// It is nearly always zero. With the time that the flow has gone unanswered, it includes the endpoint's budget.
  Duration patience(Duration silence = {}) const;

 private:
  Duration lag() const;

  const Clock& clock_;
  RetryBudget& budget_;
  Time challenged_ = kNever;
  Time round_began_ = Time::min();
  Time last_heard_{};
  Duration last_round_trip_{};
  Duration earlier_round_trip_{};  // The last of the previous round of replies.
  Duration last_wait_{};
  Duration usual_wait_{};  // The shorter of two waits in a row for an Ack, which losses lengthen. It falls slowly.
};

}  // namespace taketurns
