#include "control/reference_rate.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

constexpr double kHeadroom = 1.5;
constexpr Rate kFirstGuess = Rate::bits_per_second(2e9);
// A rate that was measured fades far more slowly than the guess. A flow that took contention for a slow path would
// ask for a share of less, and so get less still.
constexpr double kGuessKeptPerSpan = 0.98;
constexpr double kBestKeptPerSpan = 0.9995;
// Less than this shows the round trip, or how acks were bunched, and not a rate.
constexpr Bytes kLeastSpanSize{256 << 10};
constexpr Duration kSpanTime = std::chrono::milliseconds(20);
// All that is in flight can be reported at once, when acks are bunched or a hole is filled.
constexpr int kLeastRoundTrips = 4;
// A round trip across an outage must not stop the measuring.
constexpr Duration kLongestSpan = std::chrono::seconds(1);

}  // namespace

ReferenceRate::ReferenceRate(Rate stated) : stated_(stated), ceiling_(stated > Rate() ? stated : kFirstGuess) {}

Rate ReferenceRate::path() const { return stated_ > Rate() ? stated_ : ceiling_ / kHeadroom; }

void ReferenceRate::on_delivered(Bytes size, Duration busy) {
  since_drained_ += size;
  span_size_ += size;
  span_time_ += busy;
  const Duration least_time = std::clamp(kLeastRoundTrips * longest_round_trip_, kSpanTime / 20, kLongestSpan);
  if (span_size_ < kLeastSpanSize || span_time_ < least_time) return;
  const Rate rate = span_size_ / span_time_;
  // A sender that is held back by the ceiling itself raises it at once, as in slow start.
  if (span_time_ < kSpanTime && (stated_ > Rate() || rate < ceiling_ * 0.8)) return;
  best_ = std::max(best_ * kBestKeptPerSpan, rate);
  if (stated_ == Rate()) ceiling_ = std::max(ceiling_ * kGuessKeptPerSpan, best_ * kHeadroom);
  span_size_ = {};
  span_time_ = longest_round_trip_ = {};
}

void ReferenceRate::on_drained() {
  if (std::exchange(since_drained_, {}) >= kLeastSpanSize * 0.25) return;
  span_size_ = {};
  span_time_ = longest_round_trip_ = {};
}

}  // namespace taketurns
