#pragma once

#include "wire/stream_frames.h"

namespace taketurns {

/// Finds rings of endpoints whose applications wait for each other. A sender that has waited for a while starts a
/// token. While an application waits, its endpoint gives the highest token that it has heard or holds to the peers that
/// wait for it. A stream that hears its own token is in a ring, and its token then tells the others.
///
/// A token stays certain only through processes that can do nothing but wait. Any other passes only from one blocked
/// sender to the next.
class BlockedSends {
 public:
  /// How many blocked threads and flushes this endpoint's senders have.
  int threads = 0;
  /// How many of its streams have a callback, which could end any wait.
  int callbacks = 0;

  /// The application can do nothing but wait for `stuck_for`, which may be zero.
  void pass_on(const WaitToken& token, Duration stuck_for, Time now, Time until) {
    if (token.hops == UINT8_MAX || (now < until_ && token.value < token_.value)) return;
    token_ = token;
    token_.certain_for = std::min(token.certain_for, stuck_for);
    heard_ = now;
    until_ = until;
  }
  WaitToken token(Time now) const {
    if (now >= until_) return {};
    WaitToken next = token_;
    ++next.hops;
    if (next.ring_age > Duration{}) next.ring_age += now - heard_;
    if (next.certain_for < kForever) next.certain_for = std::max(next.certain_for - (now - heard_), Duration{});
    return next.certain_for > Duration{} || (threads > 0 && !next.passed_a_receive) ? next : WaitToken{};
  }
  WaitToken certain_token(Time now) const {
    const WaitToken next = token(now);
    return next.certain_for > Duration{} ? next : WaitToken{};
  }

 private:
  WaitToken token_;
  Time heard_;
  Time until_ = Time::min();
};

}  // namespace taketurns
