#include "control/host_noise.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// This keeps the mean from decaying into denormal numbers, which some processors are slow with.
constexpr Seconds kMinHold{1e-12};
// A flow that waits for its turn, or whose host is very busy, has few samples that count, and must keep its mean.
constexpr Seconds kMaxAge{0.5};

}  // namespace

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
  mean_hold_ += gain_ * (std::max<Seconds>(first_delay_ - path.queueing, kMinHold) - mean_hold_);
  age_ = {};
}

void HostNoise::age(Seconds elapsed) {
  age_ += elapsed;
  if (age_ > kMaxAge) mean_hold_ = std::max(mean_hold_ * (kMaxAge / std::exchange(age_, kMaxAge)), kMinHold);
}

}  // namespace taketurns
