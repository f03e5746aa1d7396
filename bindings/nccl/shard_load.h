#pragma once

#include "taketurns/units.h"

namespace taketurns::nccl {

/// Decides whether a shard's requests are worth its own thread. A small slice takes less time than passing it there
/// would. A slow flow would only gain wake-ups, which make its pacing late on a host that is short of cores.
class ShardLoad {
 public:
  static constexpr Bytes kMinBulk{64 << 10};

  void on_bulk_started() { ++bulk_requests_; }
  void on_bulk_finished(Bytes size, Time now) {
    --bulk_requests_;
    in_span_ += size;
    if (in_span_ < kSpan) return;
    if (now - span_began_ < in_span_ / kFastRate) fast_until_ = now + kMemory;
    span_began_ = now;
    in_span_ = {};
  }

  bool needs_own_thread(Time now) const { return bulk_requests_ > 0 && now < fast_until_; }

 private:
  // One thread that serves four shards can still bring each of them to this rate.
  static constexpr Rate kFastRate = Rate::bits_per_second(2.5e9);
  static constexpr Bytes kSpan{8 << 20};
  // This outlasts an iteration's computing, so that the next burst starts at full speed.
  static constexpr Duration kMemory = std::chrono::seconds(30);

  int bulk_requests_ = 0;
  Bytes in_span_;
  Time span_began_;
  Time fast_until_;
};

}  // namespace taketurns::nccl
