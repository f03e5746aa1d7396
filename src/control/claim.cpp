#include "control/claim.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr double kMinFit = 0.05;  // A smaller claim would have too few packets in flight to grow from.

}  // namespace

void Claim::on_resume() {
  end();
  peak_queue_ = {};
}

// One late sample is a host's doing.
void Claim::observe(Seconds queue, Seconds mean_queue) {
  peak_queue_ = std::max(peak_queue_, std::min(queue, std::max(budget_, mean_queue)));
  buffer_ = std::max(buffer_, std::min(queue, mean_queue));
}

// Others that hold more of the buffer will back off once the claim has overflowed it.
Seconds Claim::in_flight(Seconds queue, const GuardSample& sample) const {
  return std::min(queue, params_.near_full * buffer_) + sample.rest;
}

void Claim::begin(double ratio, Seconds others, const GuardSample& sample, double link) {
  end();
  full_size_ = link * ratio * in_flight(others, sample);
  first_size_ = size_ = fit_ * full_size_;
}

void Claim::end() {
  if (full_size_ > Seconds{}) fit_ = std::clamp(size_ / full_size_, kMinFit, 1.0);
  size_ = first_size_ = full_size_ = {};
  lost_ = {};
}

void Claim::keep_up(const GuardSample& sample, Seconds mean_queue, double link) {
  const Seconds wanted = link * params_.claim_ratio * in_flight(mean_queue - size_ / link, sample);
  size_ += fit_ * std::max(wanted - full_size_, Seconds{});
  full_size_ = std::max(full_size_, wanted);
}

// An overflow that cut the claim has made TCP back off too, and it grows back into the room which that frees.
void Claim::follow(const GuardSample& sample, Seconds mean_queue, double link, bool is_short) {
  if (!is_short) return;
  const double freed = size_ < full_size_ ? std::max(0.0, 1 - mean_queue / buffer_) : 0;
  size_ += link * (params_.claim_growth + params_.claim_regrowth * freed) * sample.elapsed;
}

// The claim shrinks by what did not fit. Some of it stays, or TCP would take every place in a full buffer.
void Claim::on_lost(Seconds lost) {
  if (full_size_ == Seconds{}) return;
  buffer_ = std::max(peak_queue_, Seconds(1e-6));
  lost_ += lost;
  size_ = std::max(size_ - lost, std::min(size_, params_.min_claim * first_size_));
}

}  // namespace taketurns
