#pragma once

#include <algorithm>
#include <functional>

#include "taketurns/transport.h"

namespace taketurns::collective {

inline constexpr int kMostLanes = 15;
/// How long a lane that has been given work, or a caller that waits, polls before it sleeps.
inline constexpr Duration kPollTime = std::chrono::microseconds(500);

/// A transport with a thread of its own.
struct Lane {
  Transport* transport;
  uint16_t port;
  /// Runs an action on that thread, later, and in the order of the calls. Any thread may call it.
  std::function<void(std::function<void()>)> post;
  /// Whether the host at an address has said, since some time, that nothing listens there. For the lane's thread.
  std::function<bool(const Address&, Time since)> was_refused;
};

/// How many of the lanes get a stripe of so many bytes.
inline int lanes_for(size_t size, int lanes) {
  constexpr size_t kLeastStripe = 120'000;  // Less does not repay the waking of another thread.
  return static_cast<int>(std::clamp<size_t>(size / kLeastStripe, 1, lanes));
}

struct Stripe {
  size_t start;
  size_t size;
};

/// A lane's part of so many bytes, which may be empty.
inline Stripe stripe_of(size_t size, int lane, int lanes) {
  constexpr size_t kCacheLine = 64;
  const int used = lanes_for(size, lanes);
  const auto edge = [&](int index) { return index >= used ? size : size / used / kCacheLine * kCacheLine * index; };
  return {edge(lane), edge(lane + 1) - edge(lane)};
}

}  // namespace taketurns::collective
