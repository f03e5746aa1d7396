#pragma once

#include <algorithm>

#include "control/quantities.h"

namespace taketurns {

/// Measures rates that a policer allows for good. Its bucket lets a flow go faster for a while, but is empty whenever
/// it drops a packet. So a measurement either begins at a loss, or is a guess that allows for a usual bucket.
class PolicerRate {
 public:
  struct Measurement {
    Rate rate;
    bool is_guess = false;  // A larger bucket would make it too high.
  };

  void on_resume() { begin(Origin::resume, kNever); }
  void on_lost(Time sent) {
    if (origin_ != Origin::loss) begin(Origin::loss, sent);
  }

  /// The rate is at most the policer's, and zero if there is none yet.
  Measurement on_received(Bytes size, Time sent, Bytes packet) {
    if (origin_ == Origin::resume) began_ = std::min(began_, sent);
    if (origin_ == Origin::none || sent <= began_) return {};
    received_ += size;
    const Duration length = sent - began_;
    if (origin_ == Origin::resume) return {.rate = received_ / (length + kUsualBucket), .is_guess = true};
    if (received_ < packet * kMinPackets || length < kMinLength) return {};
    origin_ = Origin::none;
    return {.rate = received_ / length};
  }

 private:
  static constexpr Duration kUsualBucket = std::chrono::milliseconds(50);
  // One batch is then a small error.
  static constexpr int kMinPackets = 40;
  static constexpr Duration kMinLength = std::chrono::milliseconds(3);

  enum class Origin : uint8_t { resume, loss, none };

  void begin(Origin origin, Time time) {
    origin_ = origin;
    began_ = time;
    received_ = {};
  }

  Origin origin_ = Origin::resume;  // Of the measurement under way.
  Time began_ = kNever;
  Bytes received_;
};

}  // namespace taketurns
