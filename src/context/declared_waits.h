#pragma once

#include "wire/stream_frames.h"

namespace taketurns {

/// Finds rings of endpoints whose applications have declared waits for each other. A sender that has waited for a while
/// starts a token. While an application waits, its endpoint gives the highest token that it has heard or holds to the
/// peers that wait for it. A stream that hears its own token is in a ring, and its token then tells the others.
class DeclaredWaits {
 public:
  /// How many blocked threads and flushes this endpoint's senders have.
  int sends = 0;
  /// How many blocked threads its receivers have.
  int receives = 0;

  void pass_on(const WaitToken& token, Time now, Time until) {
    if (token.hops == UINT8_MAX || (now < until_ && token.value < token_.value)) return;
    token_ = token;
    heard_ = now;
    until_ = until;
  }
  WaitToken token(Time now) const {
    const bool still_waits = sends > 0 || (token_.passed_a_receive && receives > 0);
    if (now >= until_ || !still_waits) return {};
    WaitToken next = token_;
    ++next.hops;
    if (next.ring_age > Duration{}) next.ring_age += now - heard_;
    return next;
  }

 private:
  WaitToken token_;
  Time heard_;
  Time until_ = Time::min();
};

}  // namespace taketurns
