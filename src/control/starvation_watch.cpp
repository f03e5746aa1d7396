#include "control/starvation_watch.h"

#include <algorithm>
#include <cmath>

namespace taketurns {

StarvationWatch::StarvationWatch(const Params& params, Seconds queue_budget, int trunks, bool knows_rate)
    : params_(params), queue_budget_(queue_budget), trunks_(trunks), knows_rate_(knows_rate) {}

Seconds StarvationWatch::high_queue(const GuardSample& sample) const {
  const Seconds limit = (knows_rate_ ? params_.max_high_queue : params_.blind_high_queue) * queue_budget_;
  return trunks_ * std::min(params_.high_queue * sample.level + sample.noise, limit);
}

Seconds StarvationWatch::patience(const GuardSample& sample) const {
  const Seconds solo_time = knows_rate_ ? sample.solo_time : std::min(sample.solo_time, kReferenceBurst);
  const double solo_times = is_wary_ ? 0 : std::max(params_.patience, params_.trust * longest_wait_);
  return solo_times * (solo_time + params_.min_solo_time) + params_.patience_trips * sample.round_trip();
}

bool StarvationWatch::is_starved(const GuardSample& sample) const { return starved_for_ > patience(sample); }

void StarvationWatch::on_burst() {
  if (served_ == Seconds{}) return;
  const bool has_claimed = claimed_ > params_.claimed_part * served_;
  longest_wait_ = std::max(longest_wait_ * params_.trust_kept, has_claimed || is_wary_ ? 0 : wait_);
  is_wary_ &= has_claimed;
  if (is_wary_) longest_wait_ = 0;
  wait_ = 0;
  served_ = claimed_ = {};
}

void StarvationWatch::on_sample(const GuardSample& sample, Seconds mean_queue, bool is_claiming) {
  served_ += sample.served;
  if (is_claiming) claimed_ += sample.served;
  if (mean_queue > sample.level + sample.noise) wait_ += (sample.elapsed - sample.served) / sample.solo_time;
  const Seconds memory = sample.round_trip() / 2 + params_.mean_time * std::min(sample.solo_time, kReferenceBurst);
  slow_queue_ += std::min(1.0, sample.elapsed / memory) * (sample.queue - slow_queue_);
  highest_queue_ = std::max(highest_queue_, slow_queue_);
  if (slow_queue_ > std::max(sample.noise, params_.dip * highest_queue_)) {
    const Seconds paid_for = knows_rate_ ? sample.served / params_.starved_share : Seconds{};
    const double certainty = std::pow(
        std::min(1.0, slow_queue_ / high_queue(sample) * (is_wary_ ? params_.wary_gain : 1)), params_.softness);
    starved_for_ = std::max(starved_for_ + certainty * (sample.elapsed - paid_for), Seconds{});
  } else {
    starved_for_ = {};
    highest_queue_ = slow_queue_;
  }
}

}  // namespace taketurns
