// The best rate counts as the link's once a greater weight has bought no more. K(NAME, VALUE) is a trial constant.
#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// The best rate at which an endpoint has delivered payload over all its flows. It estimates the rate that the
/// endpoint's bursts would have alone, for the statistics and for judging which bytes can wait.
class BestRate {
 public:
  /// `busy` is the time with data to send since the last call.
  void on_delivered(Bytes size, Duration busy);
  void on_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }
  /// Call this when there is nothing left to send.
  void on_drained();

  /// Zero until a rate has been measured.
  Rate get() const { return best_; }
  /// Whether a greater weight has bought no more than that rate. Until then, it may be only a share of the link.
  bool is_whole() const { return most_urgency_ - least_urgency_ > 1.2; }
  void on_urgency(double urgency) { urgency_ = urgency; }

 private:
  void restart();

  Rate best_;
  double urgency_ = 0;
  Rate plateau_;  // The rates near this one were measured with urgencies in the following range.
  double least_urgency_ = 0;
  double most_urgency_ = 0;
  Bytes since_drained_;
  Bytes span_size_;
  Duration span_time_{};
  Duration longest_round_trip_{};  // The longest in the current measuring span.
};

}  // namespace taketurns
#include "control/best_rate.h"

#include <cmath>
#include "control/knob.h"
#include <utility>

namespace taketurns {
namespace {

// The rate decays so slowly that contention is not mistaken for a slower path.
constexpr double kKeptPerSpan = 0.9995;
constexpr Duration kUsualSpan = std::chrono::milliseconds(20);
// A smaller or shorter span would measure the round trip, or ack compression, and not a rate.
constexpr Bytes kMinSpanSize{256 << 10};
constexpr Duration kMinSpanTime = std::chrono::microseconds(500);
constexpr int kMinRoundTrips = 4;
// This caps the span, so that one round trip across an outage does not stop the measuring.
constexpr Duration kMaxSpanTime = std::chrono::seconds(1);

}  // namespace

void BestRate::on_delivered(Bytes size, Duration busy) {
  since_drained_ += size;
  span_size_ += size;
  span_time_ += busy;
  const Duration min_time = std::clamp(kMinRoundTrips * longest_round_trip_, kMinSpanTime, kMaxSpanTime);
  if (span_size_ < kMinSpanSize || span_time_ < min_time) return;
  const Rate rate = span_size_ / span_time_;
  best_ = std::max(best_ * std::pow(kKeptPerSpan, std::min(1.0, to_seconds(span_time_) / to_seconds(kUsualSpan))), rate);
  if (rate * K(PT, 0.88) > plateau_ && !(is_whole() && rate * K(PT2, 0.7) < plateau_)) {
    plateau_ = rate;
    least_urgency_ = most_urgency_ = urgency_;
  } else if (rate > best_ * K(PT, 0.88)) {
    least_urgency_ = std::min(least_urgency_, urgency_);
    most_urgency_ = std::max(most_urgency_, urgency_);
  }
  restart();
}

// The span is discarded after a short message, which spends most of its time waiting for a round trip.
void BestRate::on_drained() {
  if (std::exchange(since_drained_, {}) < kMinSpanSize * 0.25) restart();
}

void BestRate::restart() {
  span_size_ = {};
  span_time_ = longest_round_trip_ = {};
}

}  // namespace taketurns
