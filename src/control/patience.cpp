#include "control/patience.h"

#include <algorithm>
#include <numbers>

namespace taketurns {
namespace {

// One probe can be misled by another flow's. So a competitor is confirmed only by the third halving in a row.
constexpr double kMinUnconfirmed = 1.0 / 4;
// This is one step beyond confirming, so that a few drained probes can undo it.
constexpr double kMinScale = kMinUnconfirmed / 4;

}  // namespace

Patience::Competitor Patience::competitor() const {
  if (scale_ >= 1) return Competitor::none;
  return scale_ < kMinUnconfirmed ? Competitor::confirmed : Competitor::suspected;
}

Seconds Patience::limit(Seconds solo_time, Seconds round_trip) const {
  return scale_ * params_.patience * solo_time + std::min(scale_, 1.0) * params_.patience_trips * round_trip;
}

// A burst that got through without a claim on most of its bytes had no competitor.
void Patience::on_burst() {
  if (served_ == Seconds{}) return;
  if (claimed_ <= (1 - params_.flatness) * served_) {
    const bool is_trusted = competitor() == Competitor::none && !has_met_sawtooth_;
    const Seconds earned = is_trusted ? params_.trust * mean_queue_ : Seconds{};
    trusted_queue_ = std::max(trusted_queue_ * params_.memory, earned);
    scale_ = std::max(scale_ * params_.memory, 1.0);
  }
  waited_ = mean_queue_ = served_ = claimed_ = {};
  has_met_sawtooth_ = false;
}

void Patience::on_waited(Seconds time, Seconds queue) {
  if (time <= Seconds{}) return;
  waited_ += time;
  mean_queue_ += time / waited_ * (queue - mean_queue_);
}

void Patience::on_served(Seconds served, bool is_claiming) {
  served_ += served;
  if (is_claiming) claimed_ += served;
}

// Competing traffic may begin at any time, so probes alone do not raise the wait beyond the equal-share time of two.
void Patience::on_neighbours_yielded() {
  scale_ = std::max(scale_, std::min(scale_ * std::numbers::sqrt2, 1 / kEqualShare / params_.patience));
}

void Patience::on_queue_held() {
  trusted_queue_ /= 2;
  scale_ = std::max(scale_ / 2, kMinScale);
}

void Patience::on_queue_grown() {
  trusted_queue_ = {};
  scale_ = std::min(scale_, kMinUnconfirmed / 2);
}

}  // namespace taketurns
