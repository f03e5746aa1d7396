#include "control/host_noise.h"

#include <algorithm>
#include <utility>

namespace taketurns {

void HostNoise::on_sample(const PathEstimate& path, Rate peak, Seconds link_time) {
  constexpr int kLongBatch = 16;  // Packets.
  // Real hosts release held batches a few microseconds apart, so arrivals at twice the link's rate count as together.
  if (2 * path.arrival_gap >= link_time) first_delay_ = path.queueing;
  const Duration batch_time = path.batch / peak;
  // Batches that leave far apart cannot arrive together, so a slow flow learns nothing.
  if (abs(path.sent - std::exchange(last_sent_, path.sent)) > 2 * batch_time) return;
  // Neither does a flow whose batches last longer than the noise, as on a long route.
  if (batch_time > std::max(kLongBatch * link_time, mean_hold_)) return;
  gain_ = std::max(params_.noise_gain, gain_ / (1 + gain_));  // The first samples are averaged equally.
  // A tiny minimum keeps the mean from decaying into denormal numbers, which some processors are slow with.
  mean_hold_ += gain_ * (std::max<Seconds>(first_delay_ - path.queueing, Seconds(1e-12)) - mean_hold_);
}

}  // namespace taketurns
