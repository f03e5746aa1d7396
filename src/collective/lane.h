#pragma once

#include <algorithm>
#include <functional>

#include "taketurns/transport.h"

namespace taketurns::collective {

inline constexpr int kMostLanes = 15;
/// About what one thread can send and receive at the same time.
inline constexpr Rate kRateOfOneLane = Rate::bits_per_second(12.5e9);
/// How long a lane that has been given work, or a caller that waits, polls before it sleeps.
inline constexpr Duration kPollTime = std::chrono::microseconds(500);

/// A transport with a thread of its own.
struct Lane {
  Transport* transport;
  uint16_t port;
  /// Runs an action on that thread, later, and in the order of the calls. Any thread may call it.
  std::function<void(std::function<void()>)> post;
  /// Whether the host at an address has said to any lane, since some time, that nothing listens there.
  std::function<bool(const Address&, Time since)> was_refused;
  Rate rate;  ///< Its part of the NIC, or zero if that is unknown.
};

/// How a group cuts its large steps. Both ends of a step must cut it alike.
struct Striping {
  /// For lanes that are paced at `rate` each. A stripe must take long enough to repay the waking of another thread.
  static size_t least_stripe_at(Rate rate) {
    const double speed = rate > Rate() ? rate / kRateOfOneLane : 1;
    return static_cast<size_t>(std::clamp(speed * 120'000, 2'000.0, 120'000.0));
  }

  /// How many of the lanes get a stripe of so many bytes.
  int lanes_for(size_t size) const { return static_cast<int>(std::clamp<size_t>(size / least_stripe, 1, lanes)); }

  int lanes = 1;
  size_t least_stripe = least_stripe_at({});
};

struct Stripe {
  size_t start;
  size_t size;
};

/// A lane's part of so many bytes, cut into `used` stripes. It may be empty.
inline Stripe stripe_of(size_t size, int lane, int used) {
  constexpr size_t kCacheLine = 64;
  const auto edge = [&](int index) { return index >= used ? size : size / used / kCacheLine * kCacheLine * index; };
  return {edge(lane), edge(lane + 1) - edge(lane)};
}

}  // namespace taketurns::collective
