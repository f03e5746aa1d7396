#pragma once

#include "protocol/stream_frames.h"

namespace taketurns {

/// Finds rings of endpoints whose applications all wait in a send or a flush, so that none of them receives. While an
/// application waits, its endpoint gives its own senders the highest token that it has heard or holds. A stream that
/// hears its own token is in a ring, and its token then tells the others.
class BlockedSends {
 public:
  /// How many threads are blocked on this endpoint's senders.
  int threads = 0;

  void pass_on(const WaitToken& token, Time now, Time until) {
    if (token.hops == UINT8_MAX || (now < until_ && token.value < token_.value)) return;
    token_ = token;
    heard_ = now;
    until_ = until;
  }
  WaitToken token(Time now) const {
    if (threads == 0 || now >= until_) return {};
    const bool is_ring = token_.ring_age > Duration{};
    return {token_.value, static_cast<uint8_t>(token_.hops + 1),
            is_ring ? token_.ring_age + (now - heard_) : Duration{}};
  }

 private:
  WaitToken token_;
  Time heard_;
  Time until_ = Time::min();
};

}  // namespace taketurns
