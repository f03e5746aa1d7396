#include "baselines/cubic.h"

#include <algorithm>
#include <cmath>

namespace taketurns::baselines {
namespace {

using namespace std::chrono_literals;

constexpr double kBeta = 0.7;   // The multiplicative decrease.
constexpr double kCurve = 0.4;  // C in the RFC, in packets per second cubed.
/// The increase, in packets per round trip, that matches Reno's mean rate. It dominates at data-centre round trips.
constexpr double kRenoIncrease = 3 * (1 - kBeta) / (1 + kBeta);
constexpr double kMaxGrowthPerAck = 0.5;
/// Until its first loss, Linux grows the window by at least 5% a round trip.
constexpr double kMinFirstGrowthPerAck = 0.05;
constexpr double kMinHystartWindow = 16;

}  // namespace

double Cubic::grow(double window, double acked, Time now) {
  if (!epoch_) {
    const double plateau = std::max(last_peak_, window);
    epoch_ = {now + from_seconds(std::cbrt((plateau - window) / kCurve)), plateau, window};
  }
  epoch_->reno_window += kRenoIncrease * acked / window;
  const double curve = epoch_->plateau + kCurve * std::pow(to_seconds(now - epoch_->plateau_at), 3);
  const double per_ack = (std::max(curve, epoch_->reno_window) - window) / window;
  return window + acked * std::clamp(per_ack, last_peak_ == 0 ? kMinFirstGrowthPerAck : 0, kMaxGrowthPerAck);
}

double Cubic::cut(double window) {
  epoch_.reset();
  last_peak_ = window < last_peak_ ? window * (1 + kBeta) / 2 : window;  // Fast convergence.
  return window * kBeta;
}

void Cubic::skip(Duration idle) {
  if (epoch_) epoch_->plateau_at += idle;
}

bool Cubic::ends_slow_start(double window, Duration round_trip, Duration min_rtt) const {
  return window >= kMinHystartWindow && round_trip > min_rtt + std::clamp<Duration>(min_rtt / 8, 4ms, 16ms);
}

}  // namespace taketurns::baselines
