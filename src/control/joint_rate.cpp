#include "control/joint_rate.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

constexpr Duration kSpan = std::chrono::milliseconds(8);  // A shorter one would measure bunches of acks.
constexpr double kHeadroom = 1.15;
// A peak that grows by this much with no long queue was measured while something else held the flows back.
constexpr double kMinPeakGrowth = 1.1;
// A flow with more of the sending flows' parts than this is nearly alone, and knows its own rate.
constexpr double kMostShare = 0.9;

}  // namespace

void JointRate::on_received(Bytes size, Time now) {
  received_ += size;
  const bool has_paused = now - std::exchange(last_received_, now) > kSpan;
  if (now - began_ < kSpan) return;
  if (!has_paused) {
    const Rate rate = received_ / (now - began_);
    if (rate > peak_ * kMinPeakGrowth) is_full_ = span_met_queue_;
    peak_ = std::max(peak_, rate);
  }
  began_ = now;
  received_ = {};
  span_met_queue_ = false;
}

std::optional<Rate> JointRate::limit_of_flow(double part, Bytes backlog, Duration buffer) const {
  const double share = part / std::max(sending_, part);
  if (!is_full_ || peak_ == Rate() || share > kMostShare || backlog < peak_ * share * (buffer / 2)) return std::nullopt;
  return peak_ * (kHeadroom * share);
}

}  // namespace taketurns
