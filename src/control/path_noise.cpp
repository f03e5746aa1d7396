#include "control/path_noise.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

// A spike is a delay above the one that came a span before it, and the one a span after. If more samples on each side
// counted, a fast flow would find more spikes than a slow one. A real queue takes several round trips to rise and fall,
// so the span is this many empty ones, and at most this time.
constexpr double kSpanInTrips = 1.5;
constexpr Duration kHostsTime = std::chrono::microseconds(20);
constexpr Duration kLongestSpan = std::chrono::microseconds(1200);
// Samples that are over this many spans apart show the queue's humps too, so they can only lower what a flow has
// measured. They do so by their mean over this time, since every other sample is no spike.
constexpr int kWidestSpan = 3;
constexpr double kBoundMemory = 0.5;
// A longer spike counts as this one, so that a single stall does not set the level.
constexpr double kLongestSpike = 1e-3;
// A host's delay swings by about this many times its mean spike. Packets on a quiet link make this much of that.
constexpr double kSwingInSpikes = 7.5;
constexpr double kQuietSwing = 55e-6;
// On a slow link it is this part of the time of a packet.
constexpr double kSwingInPackets = 0.85;
// Timers add less to a jumbo frame's time, so this part of that is enough.
constexpr double kSwingInJumbos = 0.35;
// A quiet host's jitter leaves a packet at least this part of its time between two arrivals.
constexpr double kLeastGap = 0.5;
// Near a fast link's rate, it is at most this many times the mean stall.
constexpr double kSwingInStalls = 4;
// The mean of the spikes begins as if the path had been quiet for this long, and that of the stalls for half of it.
constexpr double kFirstMemory = 0.04;
// Stalls are a mean over this time and this many times themselves, since longer ones come more seldom.
constexpr double kStallMemory = 0.09;
constexpr double kMemoryInStalls = 800;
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
double PathNoise::quiet_swing() const { return std::max(kQuietSwing, swing_in_packets_ * packet_time_); }
double PathNoise::mean() const { return std::max(swing() - quiet_swing(), 0.0) + stall_; }
double PathNoise::excess() const { return std::max(swing() + stall_ - quiet_swing(), 0.0); }
double PathNoise::swing() const { return (1 - hashed()) * swing_; }
double PathNoise::confirmed_swing() const { return std::min(swing(), kSwingInStalls * stall_); }
double PathNoise::queue() const { return least_.delay; }

void PathNoise::on_resume(Bytes packet) {
  swing_in_packets_ = std::max(kSwingInPackets, kSwingInJumbos * (packet / kUsualPacket));
  first_delay_ = {};
  recent_.clear();
  queues_.clear();
  trips_.clear();
}

void PathNoise::on_sample(const PathEstimate& path, double delay, double link, double rate, double trip, double bytes) {
  const double gap = to_seconds(path.sent - last_sent_);
  last_sent_ = std::max(last_sent_, path.sent);
  const double last = std::exchange(last_delay_, delay);
  const double longest = 2 * std::max(gap, static_cast<double>(path.batch.count()) / rate);
  clock_ += std::clamp(gap + delay - last, 0.0, longest);

  // A filter that is long beside the round trip makes the loop swing, which must not lengthen it further.
  const double span = params_.filter_in_noises * (mean() + stall_) / 2;
  least_ = queues_.add({clock_, delay, path.sent}, span);
  round_trip_ = trips_.add({clock_, to_seconds(path.round_trip), path.sent}, 2 * span).delay;

  // Hosts keep the order of packets. A batch that was overtaken met another path's queue, which grows with the level.
  const bool is_in_order = gap >= 0;
  samples_ = std::min(samples_ + 1, kOrderMemory);
  overtaken_ += ((is_in_order ? 0 : 1) - overtaken_) / samples_;
  if (!is_in_order) return;
  measure_packet_time(path, rate);
  measure_stalls(path, link);
  measure_spikes({path.sent, delay, std::min(to_seconds(path.since_last_batch), trip), bytes},
                 std::min(to_duration(kSpanInTrips * (path.least_round_trip + kHostsTime)), kLongestSpan), rate);
}

// A starved flow's best rate says little of this. But a packet takes no longer on the link than it adds to the round
// trip, or than the time between two arrivals.
void PathNoise::measure_packet_time(const PathEstimate& path, double rate) {
  if (path.batch < kUsualPacket * 0.5) return;
  const double gap = to_seconds(path.arrival_gap) * (kUsualPacket / path.batch) / kLeastGap;
  // It takes several short gaps, since one can be chance.
  const double passed = std::max(path.since_last_batch, Duration{}) / params_.noise_memory;
  least_gap_ = std::clamp(std::max(gap, kQuietSwing), least_gap_ / 2, least_gap_ * (1 + passed));
  packet_time_ =
      std::min(least_gap_, to_seconds(std::min(kUsualPacket / Rate::bytes_per_second(rate), path.packet_time)));
}

// A queue that grows or drains is above the delay on one side only, and its humps slope on for another span. What the
// flow's own uneven sending adds is no noise either, or the fastest flow would measure the most.
void PathNoise::measure_spikes(const Sample& latest, Duration span, double rate) {
  recent_.push_back(latest);
  std::array<Sample, 5> spaced{latest};
  for (size_t back = 1; back < spaced.size(); ++back) {
    const Time sent = spaced[back - 1].sent - span;
    const size_t later = recent_.partition_point([&](const Sample& each) { return each.sent <= sent; });
    if (later == 0) return;
    spaced[back] = recent_[later - 1];
  }
  const auto& [last, after, middle, before, first] = spaced;
  while (recent_.front().sent < first.sent) recent_.pop_front();
  const double slope = std::min(after.delay - last.delay, before.delay - first.delay);
  const double even =
      std::lerp(before.bytes, after.bytes, Seconds(middle.sent - before.sent) / (after.sent - before.sent));
  const double explained = std::max({0.0, slope, (middle.bytes - even) / rate});
  const double spike = std::clamp(middle.delay - std::max(before.delay, after.delay) - explained, 0.0, kLongestSpike);
  bound_measured_for_ = std::min(bound_measured_for_ + latest.time, kBoundMemory);
  swing_bound_ += std::min(1.0, latest.time / (bound_measured_for_ + 1e-9)) * (kSwingInSpikes * spike - swing_bound_);
  if (last.sent - first.sent > 4 * kWidestSpan * span) {
    if (swing_bound_ < swing_) swing_ += std::min(1.0, latest.time / swing_measured_for_) * (swing_bound_ - swing_);
    return;
  }
  swing_measured_for_ =
      std::min(std::max(swing_measured_for_, kFirstMemory) + latest.time, params_.noise_memory.count());
  swing_ += std::min(1.0, latest.time / swing_measured_for_) * (kSwingInSpikes * spike - swing_);
}

void PathNoise::measure_stalls(const PathEstimate& path, double link) {
  const double batch_time = static_cast<double>(path.batch.count()) / link;
  if (to_seconds(path.arrival_gap) > batch_time / 2) first_delay_ = path.queueing;
  const double time = std::min(batch_time, to_seconds(path.since_last_batch));
  stall_measured_for_ =
      std::clamp(stall_measured_for_ + time, kFirstMemory / 2, kStallMemory + kMemoryInStalls * stall_);
  const double held = std::max(to_seconds(first_delay_ - path.queueing), 1e-12);
  stall_ += std::min(1.0, time / stall_measured_for_) * (held - stall_);
}

}  // namespace taketurns
