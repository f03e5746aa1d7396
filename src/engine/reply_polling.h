#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// Decides whether to poll for the reply to a small message. If replies come too late for that, it tries ever more
/// rarely, so that an endpoint with a slow or distant peer spends next to no time on it.
class ReplyPolling {
 public:
  /// This covers a round trip within a data centre to a peer that has to wake.
  static constexpr Duration kWindow = std::chrono::microseconds(200);
  /// A stream with more than this on its way carries bulk data, and not requests.
  static constexpr Bytes kMaxRequest{128 << 10};
  static constexpr int kMaxSkipped = 255;

  void on_request(Time now) {
    if (state_ == State::polling) skipped_after_miss_ /= 2;
    state_ = to_skip_ == 0 ? State::requested : State::idle;
    to_skip_ = std::max(to_skip_ - 1, 0);
    until_ = now + kWindow;
  }

  /// Call this whenever the application's thread would otherwise sleep.
  bool polls(Time now) {
    if (state_ == State::idle) return false;
    if (state_ == State::polling && now >= until_)
      to_skip_ = skipped_after_miss_ = std::min(2 * skipped_after_miss_ + 1, kMaxSkipped);
    state_ = now < until_ ? State::polling : State::idle;
    return state_ == State::polling;
  }

 private:
  enum class State : uint8_t { idle, requested, polling };

  State state_ = State::idle;
  Time until_;
  int skipped_after_miss_ = 0;
  int to_skip_ = 0;
};

}  // namespace taketurns
