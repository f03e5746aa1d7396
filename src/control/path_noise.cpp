#include "control/path_noise.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kLongestTrip = 2e-3;  // A longer round trip widens the span of the swings no further.
// Hosts' delays also come in humps that outlast that span, so they swing by this many times their spikes.
constexpr double kSwingInSpikes = 3.2;
// A mean's first samples count as if this many round trips, or this time, had gone before.
constexpr double kFirstTrips = 4;
constexpr double kFirstMemory = 0.02;
// On a slow link, a fast flow sees its neighbour's single packets as spikes, and the neighbour does not. They swing by
// the time of this many bytes, and at most by this time.
constexpr double kQuietBytes = 600;
constexpr double kLongestQuietSwing = 150e-6;
// From this part of overtaken samples on, and fully from twice that, a flow is on hashed paths with queues of their
// own. Between virtual machines up to a tenth are overtaken. It is a mean over so many samples.
constexpr double kHashed = 0.12;
constexpr double kOrderMemory = 1000;

}  // namespace

RecentLeast::Mark RecentLeast::add(const Mark& mark, double span) {
  while (!marks_.empty() && marks_.back().delay >= mark.delay) marks_.pop_back();
  marks_.push_back(mark);
  while (marks_.size() > 1 && marks_.front().at <= mark.at - span) marks_.pop_front();
  return marks_.front();
}

// Hashed paths' queues differ by a part of their length. As noise that would lift each flow's level by another amount,
// and the least delay would be the emptiest path's.
double PathNoise::hashed() const { return std::clamp(overtaken_ / kHashed - 1, 0.0, 1.0); }
double PathNoise::mean() const { return std::max((1 - hashed()) * (swing_ - quiet_swing_), stall_); }
double PathNoise::queue() const { return least_.delay; }

void PathNoise::on_resume(double least_trip) {
  least_trip_ = least_trip;
  has_sample_ = false;
  first_delay_ = {};
  rises_.clear();
  for (RecentLeast* each : {&queues_, &floors_, &trips_}) each->clear();
}

void PathNoise::on_sample(const PathEstimate& path, double delay, double link, double rate, double trip) {
  const double gap = to_seconds(path.sent - last_sent_);
  last_sent_ = std::max(last_sent_, path.sent);
  const double before = std::exchange(last_delay_, delay);
  const double longest = 2 * std::max(gap, static_cast<double>(path.batch.count()) / rate);
  clock_ += std::clamp(gap + delay - before, 0.0, longest);

  // A filter that is long beside the round trip makes the loop swing, which must not lengthen it further.
  const double span = params_.filter_in_noises * std::max(stall_, mean() / 2);
  const double swing_span =
      params_.filter_in_noises * stall_ + params_.swing_trips * least_trip_ / (1 + least_trip_ / kLongestTrip);
  least_ = queues_.add({clock_, delay, path.sent}, span);
  round_trip_ = trips_.add({clock_, to_seconds(path.round_trip), path.sent}, 2 * span).delay;
  const double least = floors_.add({clock_, delay, path.sent}, swing_span).delay;

  // Hosts keep the order of packets. A batch that was overtaken met another path's queue, which grows with the level.
  const bool is_in_order = gap >= 0;
  quiet_swing_ = std::clamp(kQuietBytes / rate, params_.quiet_swing.count(), kLongestQuietSwing);
  samples_ = std::min(samples_ + 1, kOrderMemory);
  overtaken_ += ((is_in_order ? 0 : 1) - overtaken_) / samples_;
  if (is_in_order) measure_stalls(path, link);
  while (!rises_.empty() && rises_.front().at <= clock_ - swing_span) measure_spike(rises_.pop_front(), least, trip);
  const bool counts = std::exchange(has_sample_, true) && is_in_order;
  const double time = std::min(to_seconds(path.since_last_batch), trip);
  rises_.push_back({clock_, delay, counts ? std::min(least, before) : delay, time});
}

// A queue that grows or drains is above the least on one side only.
void PathNoise::measure_spike(const Rise& rise, double least_after, double trip) {
  const double swing = kSwingInSpikes * std::max(0.0, rise.delay - std::max(rise.least_before, least_after));
  swing_measured_for_ = std::min(swing_measured_for_ + rise.time, memory(swing_));
  swing_ += rise.time / (swing_measured_for_ + kFirstTrips * trip) * (swing - swing_);
}

void PathNoise::measure_stalls(const PathEstimate& path, double link) {
  const double batch_time = static_cast<double>(path.batch.count()) / link;
  if (to_seconds(path.arrival_gap) > batch_time / 2) first_delay_ = path.queueing;
  const double time = std::min(batch_time, to_seconds(path.since_last_batch));
  stall_measured_for_ = std::clamp(stall_measured_for_ + time, kFirstMemory, memory(4 * stall_));
  const double held = std::max(to_seconds(first_delay_ - path.queueing), 1e-12);
  stall_ += std::min(1.0, time / stall_measured_for_) * (held - stall_);
}

// Longer delays come more seldom.
double PathNoise::memory(double noise) const { return params_.noise_memory.count() + params_.memory_in_noises * noise; }

}  // namespace taketurns
