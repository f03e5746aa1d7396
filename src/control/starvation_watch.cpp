#include "control/starvation_watch.h"

#include <algorithm>
#include <cmath>

namespace taketurns {

Seconds StarvationWatch::high_queue(const GuardSample& sample) const {
  return std::min(trunks_ * (params_.high_queue * sample.level + sample.noise), params_.max_high_queue * buffer_);
}

void StarvationWatch::on_resume() {
  starved_for_ = slow_queue_ = long_queue_ = peak_since_dip_ = peak_sample_ = {};
  full_part_ = 0;
}

void StarvationWatch::on_sample(const GuardSample& sample, Beliefs beliefs) {
  const auto gain = [&](Seconds memory) { return std::min(1.0, sample.elapsed / memory); };
  const Seconds smoothing = params_.guard_time * std::min(sample.solo_time / kReferenceBurst, 1.0);
  const Seconds teeth = params_.sawtooth_trips * sample.round_trip();
  const double is_full = sample.queue > kCubicBackoff * buffer_ ? 1 : 0;
  slow_queue_ += gain(sample.round_trip() / 2 + smoothing) * (sample.queue - slow_queue_);
  long_queue_ += gain(teeth) * (sample.queue - long_queue_);
  full_part_ += gain(2 * teeth) * (is_full - full_part_);
  peak_since_dip_ = std::max(peak_since_dip_, slow_queue_);
  peak_sample_ = std::max(peak_sample_, sample.queue);
  buffer_ = std::max(buffer_, std::min(sample.queue, budget_));

  const Seconds dip = (beliefs.suspects_competitor ? kCubicBackoff : params_.dip) * peak_since_dip_;
  if (!is_sawtooth() && slow_queue_ <= std::max(sample.noise, dip)) {
    starved_for_ = {};
    peak_since_dip_ = slow_queue_;
    return;
  }
  const double enough = is_sawtooth() ? kEqualShare : params_.starved_share;
  const Seconds paid_for = beliefs.knows_rate ? sample.served / enough : Seconds{};
  const Seconds high = std::max(high_queue(sample), std::min(beliefs.trusted_queue, kCubicBackoff * buffer_));
  const double certainty = std::pow(std::min(1.0, slow_queue_ / high), 2);
  starved_for_ = std::max(starved_for_ + certainty * (sample.elapsed - paid_for), Seconds{});
}

}  // namespace taketurns
