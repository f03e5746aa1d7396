#include "control/starvation_watch.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace taketurns {

StarvationWatch::StarvationWatch(const Params& params, Seconds queue_budget, int trunks, bool knows_rate)
    : params_(params),
      queue_budget_(queue_budget),
      trunks_(trunks),
      knows_rate_(knows_rate),
      patience_(params.patience) {}

Seconds StarvationWatch::high_queue(const GuardSample& sample) const {
  const Seconds limit = params_.max_high_queue * queue_budget_;
  return trunks_ * std::min(params_.high_queue * sample.level + sample.noise, limit);
}

Seconds StarvationWatch::patience(const GuardSample& sample) const {
  const Seconds solo_time = knows_rate_ ? sample.solo_time : std::min(sample.solo_time, kReferenceBurst);
  return patience_ * (solo_time + params_.guard_time) + kTripsToSettle * sample.round_trip();
}

bool StarvationWatch::is_starved(const GuardSample& sample) const { return starved_for_ > patience(sample); }

// A queue of bursty traffic may drain by chance, and often, so weak evidence counts only once in a burst.
void StarvationWatch::on_drained(bool is_proof) {
  if (std::exchange(has_drained_, true) && !is_proof) return;
  starved_for_ = {};
  knows_rate_ |= is_proof;
  const double raised = patience_ * (is_proof ? 2 : std::numbers::sqrt2);
  patience_ = std::max(patience_, std::min(raised, params_.max_patience));
}

void StarvationWatch::on_burst() {
  if (served_ == Seconds{}) return;
  if (claimed_ <= params_.claim_share * served_) {
    const double earned = is_wary() ? 0 : params_.trust * wait_;
    patience_ = std::max({patience_ * params_.memory, params_.patience, earned});
  }
  has_drained_ = false;
  wait_ = 0;
  served_ = claimed_ = {};
}

void StarvationWatch::on_sample(const GuardSample& sample, Seconds mean_queue, bool is_claiming) {
  served_ += sample.served;
  if (is_claiming) claimed_ += sample.served;
  if (mean_queue > sample.level + sample.noise) wait_ += (sample.elapsed - sample.served) / sample.solo_time;
  const Seconds memory =
      sample.round_trip() / 2 + params_.guard_time * std::min(sample.solo_time / kReferenceBurst, 1.0);
  slow_queue_ += std::min(1.0, sample.elapsed / memory) * (sample.queue - slow_queue_);
  highest_queue_ = std::max(highest_queue_, slow_queue_);
  if (slow_queue_ > std::max(sample.noise, params_.dip * highest_queue_)) {
    const Seconds paid_for = knows_rate_ ? sample.served / params_.starved_share : Seconds{};
    const double certainty = std::pow(std::min(1.0, slow_queue_ / high_queue(sample)), 2);
    starved_for_ = std::max(starved_for_ + certainty * (sample.elapsed - paid_for), Seconds{});
  } else {
    starved_for_ = {};
    highest_queue_ = slow_queue_;
  }
}

}  // namespace taketurns
