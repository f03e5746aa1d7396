#include "control/flow_gauge.h"

#include <algorithm>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Seconds kMinTime = 100ns;  // It keeps the logarithms finite.
constexpr Seconds kUnknownRoundTrip = 1ms;
constexpr int kTripsPerPause = 16;  // A shorter gap is only the job's barrier.
// A long path's delay wanders by this part of its round trip. Loss behind no more queue than that is not an overflow.
constexpr double kMaxPathJitter = 1.0 / 8;
// It usually wanders by this part, which is no queue at all.
constexpr double kUsualPathJitter = 1.0 / 32;
// Nor are this many bends of an erratic path, up to this part of its buffer.
constexpr double kNoiseInBends = 4;
constexpr double kMaxPathNoise = 0.15;
constexpr double kFewPackets = 16;
// A fast sender's batches leave in clumps, so on an idle link they wait behind this much on average.
constexpr Bytes kClump{64'000};
// A flow allows for at most these parts of the buffer: for its clumps, and for its late timers.
constexpr double kMaxClumpPart = 1.0 / 6;
constexpr double kMaxGrainPart = 1.0 / 16;
// Noise often reaches this many times its mean, and a delay of that many times more is surely a queue.
constexpr double kMostNoise = 1.4;
constexpr double kSureQueue = 2.5;
// A flow that joins a busy link measures this much jitter even on ideal hosts, which must not raise its share.
constexpr Seconds kFalseHold = 2us;
// A fast flow allows for this jitter whatever its timers, but for no more than this part of its buffer.
constexpr Seconds kFastJitter = 7us;
constexpr double kMaxFastJitter = 0.028;
// Its allowance may still take this part of a roomy buffer, since one late packet holds up many others.
constexpr double kMaxFastNoise = 0.3;
constexpr Seconds kRoomyBuffer = 110us;
// Acks reach even a host that polls in bunches.
constexpr Seconds kGrainOfInterrupts = 35us;
// In batches. It is less than a half, since `trailing` has allowed for some of it.
constexpr double kLeastSplitWait = 0.25;
// A queue on the way back is followed this many times faster than the rest of the round trip.
constexpr double kGainOfWayBack = 3;
// This outlasts the sending of a usual iteration, in which the flows of a collective end one by one.
constexpr Seconds kBusyFlowsMemory = 1s;

}  // namespace

FlowGauge::FlowGauge(const FlowSetup& setup)
    : params_(setup.params),
      peak_(params_, setup.nic_rate, setup.nic_rate_is_stated),
      noise_(params_),
      buffer_(setup.queue_budget) {}

void FlowGauge::on_resume(const FlowSample& flow, Duration pause) {
  packet_ = flow.packet;
  has_computed_ = pause != kForever && pause > kTripsPerPause * flow.path.smoothed_round_trip;
  is_resuming_ = true;
  path_jitter_.on_resume();
  queue_ = {};
  const Seconds least =
      flow.path.has_samples ? std::max<Seconds>(flow.path.min_round_trip, kMinTime) : kUnknownRoundTrip;
  peak_.on_resume(packet_, least, flow.grain);
  follow_noise(flow);
  rest_ = std::max(least, least_rest());
}

void FlowGauge::on_sample(const FlowSample& flow, bool is_disturbed, bool is_bidding) {
  const PathEstimate& path = flow.path;
  const Seconds trip = std::max<Seconds>(path.round_trip, kMinTime);
  elapsed_ = std::clamp<Seconds>(path.sent - last_sent_, {}, trip);
  // Weighing samples by time makes fast and slow flows move alike.
  trips_ = std::min<Seconds>(path.since_last_batch, trip) / trip;
  last_sent_ = std::max(last_sent_, path.sent);
  // A flow with a part of a bid times mostly probes, and must see the price that its rivals' packets see.
  const Seconds queue = path.queueing - (flow.bid_part < 1 ? path.trailing : Duration{});
  // One late sample is a host's doing.
  const Seconds lasting_queue = std::min(std::exchange(queue_, queue), queue);
  if (!flow.is_active) return;

  packet_ = flow.packet;
  count_busy_flows(flow.busy_flows);
  if (is_fast()) peak_.on_grain(std::max<Seconds>(flow.grain, kGrainOfInterrupts));
  peak_.on_sample(last_sent_, flow.now, trip, packet_ * 4, is_bidding && queue_ > most_noise_);
  // The flows of one endpoint reach unlike rates, and would then disagree on their burst's length.
  if (most_busy_flows_ == 1) peak_.restore_guess(params_.max_guess);
  // Bunched acks do not shorten this.
  if (is_long_) peak_.on_train(last_sent_, last_sent_ + to_duration(queue_), packet_ * 4);
  noise_.age(elapsed_);
  // Packets that were sent into a falling queue arrive together too.
  if (!is_disturbed) noise_.on_sample(path, peak_.recent(), link_time(path, std::min(packet_, path.batch)));
  // Where a round trip is short or holds few packets, the queue itself changes from one sample to the next.
  if (path.min_round_trip > params_.long_trip / 4 + kFewPackets * link_time(path, packet_)) {
    path_jitter_.on_sample(queue_, path.min_round_trip);
  } else {
    path_jitter_ = {};  // A flow that began behind a queue took its path for long, and the queue's moves for bends.
  }
  follow_noise(flow);

  // A fast path's buffer may be shorter than the noise that a flow allows for until it has learned that buffer.
  const Seconds beyond_noise =
      is_fast() ? std::clamp(kSureQueue * noise_.mean_hold(), kMostNoise * params_.least_noise, most_noise_)
                : kSureQueue * most_noise_;
  const Seconds sure_queue = std::max<Seconds>(beyond_noise, kMaxPathJitter * path.min_round_trip);
  if (lasting_queue > std::max(sure_queue, most_noise_)) peak_.on_queue();
  if (lasting_queue > sure_queue) queue_seen_ = flow.now;
  const Seconds high_queue = params_.near_full * buffer();
  if (lasting_queue > std::max(sure_queue, high_queue)) high_queue_seen_ = flow.now;
  if (lasting_queue > params_.knee * buffer()) buffer_.on_held_back(elapsed_);
  buffer_.on_queue(lasting_queue, trips_, is_fast());

  follow_rest(path, trip - queue_);
}

// A window that lags behind the queue on the way back makes the queues of both directions swing against each other.
// On a long path, that queue is too small a part of the window to do so.
void FlowGauge::follow_rest(const PathEstimate& path, Seconds rest) {
  const bool acks_wait = path.both_ways - path.queueing > params_.level + most_noise_;
  const bool acks_have_waited = rest_ > 2 * std::max<Seconds>(path.min_round_trip, least_rest()) + params_.level;
  const double gain = std::min(1.0, (!is_long_ && (acks_wait || acks_have_waited) ? kGainOfWayBack : 1) * trips_);
  rest_ = std::exchange(is_resuming_, false) ? std::max(rest_, rest)
                                             : rest_ + gain * (std::clamp(rest, kMinTime, 2 * rest_) - rest_);
  rest_ = std::max(rest_, least_rest());
}

// After one all-to-all, a flow that then has its NIC to itself must not take its host for many times as fast for good.
void FlowGauge::count_busy_flows(int count) {
  among_fewer_ = 2 * count > most_busy_flows_ ? Seconds{} : among_fewer_ + elapsed_;
  most_busy_flows_ = among_fewer_ > kBusyFlowsMemory ? count : std::max(most_busy_flows_, count);
}

Seconds FlowGauge::path_noise(const PathEstimate& path) const {
  // Whole packets bend even a steady queue.
  const Seconds erratic = kNoiseInBends * (path_jitter_.bend() - link_time(path, packet_));
  return std::max<Seconds>((is_long_ ? kUsualPathJitter : 0) * path.min_round_trip,
                           std::min(erratic, kMaxPathNoise * buffer()));
}

Seconds FlowGauge::fast_noise() const {
  const Seconds clump = std::min<Seconds>(kClump / host_rate(), kMaxClumpPart * buffer());
  const Seconds room = kMaxFastNoise * buffer() * std::min(1.0, buffer() / kRoomyBuffer);
  return std::max(clump, std::min(params_.noise_in_jitters * kFastJitter, room));
}

void FlowGauge::follow_noise(const FlowSample& flow) {
  const PathEstimate& path = flow.path;
  transfer_part_ = flow.is_split() ? flow.bid_part : 1;
  is_long_ = path.min_round_trip > params_.long_trip;
  grain_ = std::min<Seconds>(flow.grain, kMaxGrainPart * buffer() / (is_fast() ? 2.5 : 1));
  // Some fast flows poll and others sleep. If their prices followed their timers, the sleepers would take the link.
  const Seconds of_timers = is_fast() ? kFastJitter : params_.jitter_in_grains * grain_;
  const Seconds most_jitter = (is_fast() ? kMaxFastJitter : params_.max_jitter) * buffer();
  jitter_ = std::clamp(noise_.mean_hold() - kFalseHold, Seconds{}, most_jitter);
  const Seconds wander = path_noise(path);
  const Seconds of_hosts =
      std::max({params_.least_noise, params_.noise_in_jitters * std::clamp(of_timers, jitter_, most_jitter),
                is_fast() ? fast_noise() : Seconds{}});
  const Seconds batch_wait = wait_without_queue(flow);
  if (is_fast()) jitter_ = std::max(jitter_ - kFastJitter, Seconds{});  // The fast level covers this much.
  usual_noise_ = std::max(of_hosts, wander) + batch_wait;
  most_noise_ = std::max(kMostNoise * of_hosts, wander) + batch_wait;
}

// On average, a packet waits for half of the batch that a link is sending. Split flows also meet each other in their
// NIC by chance, the more so the more of the job's bid goes through it.
Seconds FlowGauge::wait_without_queue(const FlowSample& flow) const {
  const Bytes batch = std::max(packet_, flow.path.batch);
  if (!flow.is_split()) return link_time(flow.path, batch) / 2;
  const double bid_of_nic = flow.bid_part / flow.nic_part;
  return std::max<Seconds>(link_time(flow.path, batch * flow.bid_part), batch / peak_.limit()) *
         (kLeastSplitWait + bid_of_nic * bid_of_nic);
}

// In a crowd the peak rate understates the link's, but the minimum round trip holds that time thrice: for both NICs,
// and for one link between them.
Seconds FlowGauge::link_time(const PathEstimate& path, Bytes size) const {
  return path.has_samples ? std::min<Seconds>(size / std::max(peak_.best(), peak_.recent()), path.min_round_trip / 3.0)
                          : Seconds{};
}

}  // namespace taketurns
