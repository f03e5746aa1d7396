#include "control/host_noise.h"

#include <algorithm>
#include <utility>

namespace taketurns {

void HostNoise::on_sample(const PathEstimate& path, Rate peak, Seconds link_time) {
  constexpr int kLongBatch = 16;  // Packets.
  // Real hosts release what they held a few microseconds apart, so anything twice as fast as a link is a bunch.
  if (2 * path.arrival_gap >= link_time) first_delay_ = path.queueing;
  const Duration batch_time = path.batch / peak;
  // Batches that leave far apart cannot arrive together, so a slow flow learns nothing.
  if (abs(path.sent - std::exchange(last_sent_, path.sent)) > 2 * batch_time) return;
  // Nor does one whose batches outlast the noise, as on a long route.
  if (batch_time > std::max(kLongBatch * link_time, mean_hold_)) return;
  gain_ = std::max(params_.noise_gain, gain_ / (1 + gain_));  // A plain mean at first.
  // The least hold keeps the mean from fading into the denormal numbers, which some processors are slow with.
  mean_hold_ += gain_ * (std::max<Seconds>(first_delay_ - path.queueing, Seconds(1e-12)) - mean_hold_);
}

}  // namespace taketurns
