#include "control/rate_law.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.h"

namespace taketurns {
namespace {

constexpr double kUnitRate = 100e9 / 8;  // What a weight of 1 buys behind Params::level.
// A slower link counts as this one wherever its rate matters, since a flow may have measured only its share.
constexpr double kSlowestLink = 1e9 / 8;
constexpr double kNicDelay = 10e-6;  // NICs hand over their packets about this late on average.
// On hashed paths, departures are smoothed over this many round trips, so that every path's queue is among them.
constexpr double kHashedLag = 0.4;
constexpr double kLargestBatch = 64e3;
// A silence of this much more than a few round trips is an outage. It is longer than a scheduler's slices.
constexpr double kOutage = 0.025;
// A fast link's level is so short that a swing far below a slow link's packets matters. Each of these buys a level, up
// to so many.
constexpr double kFastSwing = 12e-6;
constexpr double kMostFastLevels = 3;
// A part of a bid opens with up to three packets if they are this far apart, since each doubling takes a round trip.
constexpr double kLeastFirstGap = 5e-3;
// The share lags by one and a half round trips, so this doubles it in each.
constexpr double kFirstGrowth = 1.5;
// A start has found the link within this many round trips.
constexpr double kStartTrips = 16;
// On a long path, a shift moves the aim by up to this part of the round trip beyond a short one, and at most so far.
constexpr double kReachInTrips = 0.8;
constexpr double kShortTrip = 1e-3;
constexpr double kLongestReach = 3e-3;
// Bytes that can wait open at this part of their usual rate, and take this part of a round trip with an empty queue as
// a sign of room. Queues swing, so they would otherwise take back at each dip what they have yielded.
constexpr double kPatientOpening = 0.2;
constexpr double kPatientGrowth = 0.3;
// A drain aims at this many levels below zero, so that a latecomer sees a path without any queue.
constexpr double kBelowEmpty = 1.5;
// A neighbour that is off its core leaves a flow alone for less than this.
constexpr Duration kAloneFor = std::chrono::milliseconds(30);
// Flows whose weights never change lock their phases, and one then always waits behind the other's packet. So after
// this many round trips their paces vary at random, over this part.
constexpr double kSteadyTrips = 100;
constexpr double kDither = 0.03;
// From this rate on, a port may hold only a few levels.
constexpr double kFastLink = 12e9 / 8;
// Where the queue has no room for swings, departures are smoothed for this much longer, and the aim is so much lower.
constexpr double kTightLag = 24e-6;
constexpr double kTightMargin = 12e-6;
// A wary flow grows by this much less, and opens again only after so many more round trips without a queue.
constexpr double kWaryGrowth = 0.7;
constexpr double kWaryTrips = 4.5;
// An overflow is heavy loss beyond this many times a cable's, in a window of at least so many packets.
constexpr double kCableMargin = 4;
constexpr double kOverflowWindow = 30;
// A path that has lost so many packets in a row, without a queue, carries none of that size.
constexpr double kBlackHolePackets = 8;
// In packets for each round trip.
constexpr double kSparsestPace = 0.25;
constexpr Duration kOverflowReports = std::chrono::milliseconds(100);  // A receiver's come at least this often.
constexpr Duration kShortBuffer = std::chrono::microseconds(40);       // It limits a fast sender's lead.

double count(Bytes size) { return static_cast<double>(size.count()); }
// From 0 to 1, and a half at 1.
double saturating(double value, double power) { return 1 - 1 / (1 + std::pow(value, power)); }
// One short queue does not undo a run of empty ones.
double broken(double run, double trips) { return run * std::max(0.0, 1 - 4 * trips); }

}  // namespace

RateLaw::RateLaw(const FlowSetup& setup)
    : params_(setup.params),
      takes_turns_(setup.policy != Policy::fair),
      limit_(setup.nic_rate.bytes_per_second()),
      noise_(params_),
      losses_(params_),
      contest_(setup) {}

double RateLaw::log_weight() const { return urgency_ - cut_ - short_buffer_.cut(); }
double RateLaw::weight() const { return std::exp(log_weight()); }
double RateLaw::link() const { return std::max(peak(), kSlowestLink); }
double RateLaw::reach() const { return std::min(kReachInTrips * (least_trip_ - kShortTrip), kLongestReach); }
double RateLaw::quiet_level() const {
  return params_.level.count() * std::pow(kUnitRate / link(), 1 / params_.steepness);
}

// The queue that a flow of weight 1 holds by itself. The link's rate cancels in the price, so a starved flow, which
// has not measured it, pays the same as the others. Flows measure unlike noise, so the level rises gently, and then no
// more.
double RateLaw::level() const {
  const double by_noise = params_.noisy_levels * saturating(noise_.excess() / params_.middling_noise.count(), 1.5) +
                          params_.stolen_levels * saturating(noise_.excess() / params_.stolen_noise.count(), 3);
  const double fastness = std::clamp(2 * best_.sound() / (params_.fast_gbits * 1e9 / 8) - 1, 0.0, 1.0);
  const double by_swing = fastness * std::min(kMostFastLevels, noise_.confirmed_swing() / kFastSwing);
  return quiet_level() * std::max(1 + by_noise, by_swing);
}

void RateLaw::on_resume(const FlowSample& flow, Duration pause) {
  packet_ = count(flow.packet);
  best_.on_pause();
  heard_ = flow.now;
  // A collective waits between its steps, which tells nothing of the other jobs.
  const bool is_same_burst = std::exchange(burst_number_, flow.share.burst_number) == flow.share.burst_number;
  if (has_price_ && is_same_burst && to_seconds(pause) < 2 * trip_ + params_.stall_in_noises * noise_.mean()) return;
  if (!is_same_burst) forget_unmet_limits();
  begin(flow, pause);
}

void RateLaw::begin(const FlowSample& flow, Duration pause) {
  const PathEstimate& path = flow.path;
  part_ = std::min(flow.share.part, 1.0);
  best_.on_pause();
  resumed_ = heard_ = contended_ = flow.now;
  least_trip_ = (path.has_samples ? to_seconds(path.least_round_trip) : 1e-3) + 2 * kNicDelay;
  trip_ = (path.has_samples ? to_seconds(path.min_round_trip) : 1e-3) + 2 * kNicDelay;
  noise_.on_resume(flow.packet);
  losses_.restart(flow.now);
  last_burst_.begin_next(flow.now);
  const bool has_computed = pause > 16 * path.smoothed_round_trip;
  if (has_computed) best_.on_new_burst();
  const Rate usual =
      last_burst_.opening_rate(Rate::bytes_per_second(peak()), from_seconds(trip_), has_computed && takes_turns_);
  const double first = std::max(params_.first_window * part_, std::min(3.0, trip_ / kLeastFirstGap));
  share_ = peak() == 0 ? first * packet_ / trip_ : usual.bytes_per_second();
  // A flow that has never met a queue goes on from where it was.
  if (is_starting_) share_ = std::max(peak() > 0 ? 2 * share_ : share_, pace_);
  usual_ = usual.bytes_per_second();
  if (!is_starting_ && is_patient(flow)) share_ *= kPatientOpening;
  has_price_ = false;
  open(flow);

  departures_.restart();
  age_ = bare_trips_ = empty_trips_ = delivered_ = 0;
  if (has_computed) cut_ /= 2;
  contest_.on_resume(flow.now);
  share_ = pace_ = contested(pace_);
}

void RateLaw::forget_unmet_limits() {
  if (peak() * params_.headroom > limit_) limits_.on_limited();
  limits_.on_new_burst(age_);
  if (limits_.doubts_loss()) {
    losses_.forget_heavy_loss();
    cut_ = 0;
  }
  if (limits_.doubts_peak()) {
    is_starting_ = true;
    is_measured_ = false;
  }
}

// On a long path, the round trips that patience costs would delay a job that is alone.
bool RateLaw::is_patient(const FlowSample& flow) const {
  return takes_turns_ && flow.share.burst && flow.share.burst->overlapped && least_trip_ < kShortTrip;
}

// A small burst is over before it can learn anything, so it goes at once unless such bursts have lost packets.
void RateLaw::open(const FlowSample& flow) {
  // A burst of a few packets never measures a peak, so it must not keep one that a stall has left low.
  if (bare_trips_ > 2 && last_size_ < 24 * packet_) is_measured_ = false;
  if (std::exchange(has_lost_, false)) {
    blind_ = std::max(blind_ / 2, 2 * packet_);
  } else {
    blind_ = std::min(std::max(blind_, 2 * last_size_), std::min(2 * blind_, params_.small_burst));
  }
  const Bytes left = flow.share.burst ? flow.share.burst->size - flow.share.burst->delivered : Bytes();
  const double size = last_size_ = count(std::max(left, flow.backlog));
  const double small = std::min(params_.small_burst, least_trip_ * (is_measured_ ? 2 * peak() : 4 * limit_));
  // A larger one may keep that limit in flight, since a peak from such short bursts says nothing of the link.
  const double paced = peak() > 0 && !is_measured_ ? blind_ / trip_ : 0;
  opening_ = size * flow.share.busy_flows > small ? 0 : size <= blind_ ? 3 * size / trip_ : paced;
  pace_ = share_ = std::min(std::max(share_, opening_), ceiling());
}

// The batch's own length is no queue, and nor is one batch of another flow.
double RateLaw::delay_of(const PathEstimate& path) const {
  const double delay = to_seconds(path.queueing) - kNicDelay;
  if (peak() == 0) return delay;
  // A starved flow's peak would hide the queue. No link takes longer for a packet than the whole round trip does.
  const double rate =
      std::max(std::min(peak() / part_, limit_), packet_ / (to_seconds(path.min_round_trip) + kNicDelay));
  const double other = std::max(packet_, std::min(kLargestBatch, to_seconds(params_.fast_batch_time) * rate));
  // The path's floor has the batch's time on the NIC already.
  const double own = std::max(0.0, count(path.batch) - packet_) / rate;
  const double part = std::max(0.0, 1 - rate / limit_);
  const double before = std::max(delay - own * part, -kNicDelay) - other / rate;
  // Where the queue never empties, other flows meet most of the batch too. So this one does, or it would buy a share.
  return std::max(before + std::clamp(before, 0.0, own * std::max(part - 0.25, 0.0)), -2 * quiet_level());
}

// A drain's dip is no price. The flow would overshoot after it.
bool RateLaw::holds_price() const {
  return contest_.drain().is_draining() || contest_.drain().is_refilling(noise_.sent(), Seconds(2 * trip_));
}

// The least recent delay counts with its own batch. It is then only old news, which the prediction makes up for.
void RateLaw::follow_departures(double elapsed, double lag) {
  const double queue = noise_.queue();
  const double sent = to_seconds(noise_.sent() - resumed_);
  if (!std::exchange(has_price_, true)) {
    queue_ = queue;
    price_ = std::max(queue, 0.0);
    departures_.begin(sent, queue, trip_, share_, lag);
    trip_ = std::max(noise_.round_trip(), 1e-6);
    return;
  }
  // A slow flow times less than a batch in a round trip, and must not keep an old price for that many times longer.
  const double passed = std::max(elapsed, sent + queue - departures_.latest());
  const double gain = 1 - std::exp(-elapsed / lag);
  queue_ += gain * (queue - queue_);
  if (!holds_price()) price_ += std::min(1.0, passed / trip_ / (2 * params_.shift)) * (std::max(queue_, 0.0) - price_);
  departures_.add(sent, queue, trip_, gain);
  trip_ += gain * (std::min(noise_.round_trip(), 3 * trip_) - trip_);
}

// A stall that held the span's first batch must not shorten the span, and nor must a filter that lags at its end.
void RateLaw::measure_peak(const PathEstimate& path) {
  const double sent = to_seconds(path.sent - resumed_);
  const double queueing = to_seconds(path.queueing);
  const PeakRate::Sample sample{
      .arrival = sent + std::max(queue_, queueing),
      .earliest = sent + std::clamp(noise_.queue() + queueing - delay_of(path) + noise_.mean(), 0.0, queueing),
      .least_length = std::max(trip_, 30 * kNicDelay) + params_.stall_in_noises * noise_.mean(),
      .least_size = 16 * packet_,
      .has_queue = noise_.queue() > noise_.mean(),
      .is_searching = is_starting_ || bare_trips_ > 10,
      .has_several_links = path.is_mean};
  if (best_.on_sample(sample)) is_measured_ |= sample.arrival > 16 * least_trip_ || queue_ > level();
}

double RateLaw::ceiling() const {
  // A first burst's peak may be only a small share, so any queue far below the target is reason to pass it. After loss,
  // the queue may be short only because others have slowed down.
  const double spare_trips = std::max(bare_trips_, burst_number_ <= 1 && !has_lost_ ? 1.5 * empty_trips_ : 0);
  const double headroom = is_starting_ ? 8 : params_.headroom + std::min(spare_trips / 5, 2.0);
  // A peak may have been measured while the path was crippled.
  const double least = std::max(has_price_ && is_measured_ ? 0 : opening_,
                                has_price_ && bare_trips_ > 10 ? params_.first_window * packet_ / trip_ : 0);
  const double most = peak() == 0 ? limit_ : std::min(limit_, std::max(least, peak() * headroom));
  return losses_.policer() ? std::min(most, losses_.most_rate() * packet_) : most;
}

// Without a queue, only loss has slowed the flow. It then keeps enough packets to find out soon what that loss is.
double RateLaw::least_share(const FlowSample& flow) const {
  const std::optional<Policer>& policer = losses_.policer();
  const double packets = policer ? policer->least_rate(std::exp(urgency_)) : is_uncontended_ ? Policer::kLeastRate : 0;
  return std::max({packets * packet_, std::max(peak(), 1e6) * params_.least_share * std::min(flow.share.part, 1.0)});
}

// From 0 to 1. On a short buffer, or on one of several hashed paths, a fast flow meets an empty queue by chance, and
// would overflow the buffer if it took that for room.
double RateLaw::wariness() const {
  return std::max(short_buffer_.tightness(), peak() > kFastLink ? noise_.hashed() : 0);
}

// An empty queue does not say how much room there is, so the flow asks for more and more: quickly up to its peak, and
// slowly beyond.
double RateLaw::growth_while_empty(const FlowSample& flow, double target, double trips) {
  if (queue_ >= params_.empty_queue * target) {
    empty_trips_ = broken(empty_trips_, trips);
    // A host that wakes delays a packet by more than a burst's first targets. On a long path, a start that ended there
    // would leave the flow slow for many short bursts.
    is_starting_ &= queue_ < std::max(target, age_ < kStartTrips ? reach() : 0);
    return 0;
  }
  empty_trips_ += is_patient(flow) ? kPatientGrowth * trips : trips;
  const double toward_peak = std::clamp(peak() / share_ - 1, 0.05 * empty_trips_, 0.4 * empty_trips_);
  return is_starting_ ? 1 : std::min(toward_peak, 1.0) * (1 - kWaryGrowth * wariness());
}

// What an outage has lost says nothing of the path that returns.
void RateLaw::on_ack(const AckEvent& ack) {
  // Packets that were too large for the path were lost at any rate. If next to none came through, that was an outage.
  const bool has_shrunk = count(ack.flow.packet) < packet_;
  if (has_shrunk) losses_.acquit();
  const bool was_black_hole = has_shrunk && lost_in_a_row_ >= kBlackHolePackets && queue_ < level();
  if (was_black_hole) {
    packet_ = count(ack.flow.packet);
    cut_ = recent_loss_ = 0;
  }
  // Packets that have only waited in a queue were no outage.
  const Duration queued = ack.timings.empty() ? Duration{} : ack.timings.back().both_ways;
  const double silence = to_seconds(ack.flow.now - heard_ - queued);
  if (ack.flow.is_active && departures_.has_started() &&
      (was_black_hole || silence > kOutage + 4 * (trip_ + packet_ / pace_) + bridge_)) {
    begin(ack.flow, Duration{});
    counts_losses_from_ = ack.flow.now;
  }
  if (!ack.timings.empty() || std::ranges::count(ack.packets, Fate::delivered, &Outcome::fate) > 0)
    heard_ = ack.flow.now;
  for (const PathEstimate& path : ack.timings) on_timing(ack.flow, path);
  for (const Outcome& packets : ack.packets) on_outcome(packets, ack.flow.now);
  if (has_price_ && ack.flow.is_active && !ack.timings.empty() && ack.timings.back().sent >= resumed_)
    measure_peak(ack.timings.back());
}

void RateLaw::on_timing(const FlowSample& flow, const PathEstimate& path) {
  if (!flow.is_active || !departures_.has_started() || path.sent < resumed_) return;
  packet_ = count(flow.packet);
  departures_.on_pace(to_seconds(flow.now - resumed_), pace_);

  const double lag = std::max(std::lerp(params_.lag, kHashedLag, noise_.hashed()) * trip_,
                              1.6 * kNicDelay + kTightLag * short_buffer_.tightness());
  const Departures::Batch batch{.sent = to_seconds(path.sent - resumed_),
                                .since_last = to_seconds(path.since_last_batch),
                                .size = count(path.batch) >= packet_ / 2 && flow.shards == 1 ? count(path.batch) : 0,
                                .queue = delay_of(path)};
  const double before = departures_.on_batch(batch, share_, grain_ * share_);
  noise_.on_sample(path, batch.queue, link(), std::max(peak(), share_), trip_, before);
  // Batches that left together stand for the time over which the queue spreads them.
  const double spread = has_price_ && path.since_last_batch > Duration{}
                            ? to_seconds(noise_.sent() - resumed_) + noise_.queue() - departures_.latest()
                            : 0;
  const double elapsed = std::min(std::max(to_seconds(path.since_last_batch), spread), trip_);
  const double trips = elapsed / trip_;
  follow_departures(elapsed, lag);
  age_ += trips;
  // A sample stands for at most one round trip, so a flow that loss has starved from its start would crawl for dozens.
  const bool is_sparse = to_seconds(path.since_last_batch) > params_.loss_trips * trip_;
  if (queue_ > std::min(3 * level() - 2 * quiet_level(), target_) / 2 + noise_.mean()) {
    bare_trips_ = broken(bare_trips_, trips);
  } else if (count(flow.backlog) > pace_ * trip_) {  // A pace that the application does not use proves nothing.
    bare_trips_ += trips;
    if (is_sparse && has_lost_its_start()) {
      bare_trips_ += params_.loss_trips;
      recent_loss_ = 0;
    }
  }
  urgency_ = flow.share.urgency + std::log(flow.share.part);
  recent_loss_ *= 1 - trips / params_.loss_trips;
  if (peak() == 0 && !losses_.policer() && is_sparse && noise_.queue() < level() / 2) recent_loss_ = 0;
  cut_ *= 1 - trips / params_.cut_trips;
  short_buffer_.fade(Seconds(elapsed), trips / params_.cut_trips, losses_.top());
  grain_ = to_seconds(flow.grain);
  bridge_ = to_seconds(flow.reply_allowance) + params_.stall_in_noises * noise_.mean();

  const double level = this->level();
  contest_.on_timing(flow, {.now = flow.now,
                            .sent = path.sent,
                            .elapsed = Seconds(elapsed),
                            .trip = Seconds(trip_),
                            .rest = std::max<Seconds>(path.min_round_trip,
                                                      Seconds(noise_.round_trip() - std::max(noise_.queue(), 0.0))),
                            .queue = Seconds(queue_),
                            .least = Seconds(noise_.queue()),
                            .level = Seconds(level),
                            .quiet_level = Seconds(quiet_level()),
                            .share = Rate::bytes_per_second(share_),
                            .peak = Rate::bytes_per_second(peak()),
                            .loss_markup = losses_.policer() ? 1 : std::exp(cut_ / params_.steepness),
                            .trunks = flow.share.trunks,
                            .is_hashed = noise_.hashed() > 0});
  losses_.on_queue(Seconds(std::max(queue_, noise_.queue())), Seconds(level), Seconds(trip_), Seconds(elapsed));
  // A fast flow hears of an overflow when the queue has gone. A policer is then only the shortest buffer.
  if (peak() > kFastLink && share_ > kFastLink / 4) losses_.dismiss_policer();
  // A flow that has sent ahead hears of a newcomer late, and through a long trip. It makes room at once.
  if (is_uncontended_ && queue_ >= level / 2 && flow.now - contended_ > kAloneFor &&
      trip_ > 2 * (least_trip_ + level + to_seconds(path.both_ways)))
    makes_room_until_ = flow.now + from_seconds(3 * trip_);
  if (queue_ >= level / 2) limits_.on_limited();
  is_uncontended_ = queue_ < level / 2 && !losses_.policer();
  if (!is_uncontended_) contended_ = flow.now;

  delivered_ *= std::exp(-trips);
  const double most = std::max(ceiling(), contested(0));
  const double least = std::max(least_share(flow), share_ * std::exp(-params_.max_fall * trips));
  // A flow that waits to hear of its losses sends far less than its pace, and so may one with its first window.
  const bool is_losing = recent_loss_ > params_.heavy_loss && age_ > 1.5;
  const double untold = (is_losing ? 2 : params_.first_window) * packet_;
  const double seen = is_losing || (peak() == 0 && queue_ > target_) ? (2 * delivered_ + untold) / trip_ : most;
  share_ = std::clamp(std::min(departures_.share(lag), seen), std::min(least, most), most);

  const Drain& drain = contest_.drain();
  const bool is_refilling = drain.is_refilling(path.sent, Seconds(trip_));
  if (!drain.is_draining() && !is_refilling) undrained_ = share_ = std::max(share_, std::min(most, reopening()));
  // The queue that a drain has emptied says nothing of the share.
  if (drain.is_draining() && queue_ > target_ / 2) undrained_ = share_;
  if (!drain.is_draining() && is_refilling && queue_ < target_ / 2)
    share_ = std::max(share_, std::min(most, undrained_));

  const double target = target_ = level * std::exp((log_weight() + std::log(link() / share_)) / params_.steepness);
  const double aim = drain.is_draining() ? -kBelowEmpty * quiet_level()
                                         : target + shift(flow, target) - kTightMargin * short_buffer_.tightness();
  const double predicted = departures_.predicted_queue(share_);
  const bool is_drained = drain.is_draining() || (price_ > params_.empty_queue * target && is_refilling);
  const double growth = is_drained ? 0 : growth_while_empty(flow, target, trips);
  const double change = is_starting_ && queue_ < level / 4
                            ? kFirstGrowth
                            : std::clamp((aim - predicted) * params_.loop_gain / (trip_ + lag) + growth, -0.8, 1.0);
  const bool makes_room = flow.now < makes_room_until_ && peak() > 0.9 * limit_;
  const bool is_steady = !takes_turns_ && !is_uncontended_ && age_ >= kSteadyTrips;
  const double dither = is_steady ? kDither * (Random(flow.now.time_since_epoch().count()).uniform() - 0.5) : 0;
  pace_ = contested(std::min(makes_room ? limit_ / 2 : most, share_ * (1 + restrained(change) + dither)));
  const Rate floor =
      loss_floor_.on_timing(flow.now, Rate::bytes_per_second(pace_), Seconds(trip_), path.both_ways, part_);
  if (!drain.is_draining()) pace_ = std::max(pace_, std::min(floor.bytes_per_second(), limit_));
  // On a short path a slow flow's probes are many round trips apart, so it would not see an incast end.
  if (has_lost_its_start() && trip_ < kShortTrip)
    pace_ = std::max(pace_, std::min(share_, kSparsestPace * packet_ / trip_));
}

// The queue is gone, so the flow whose turn it was has ended. This one opens again, as far as adds two levels to it.
double RateLaw::reopening() const {
  if (bare_trips_ < 0.5 + kWaryTrips * wariness() || recent_loss_ > params_.heavy_loss || losses_.policer()) return 0;
  const double usual = usual_ > 0 ? usual_ : peak() > 0 ? peak() / 2 : packet_ / (8 * trip_);
  return usual * std::min(1.0, 2 * level() / trip_);
}

// A shift between flows leaves the queue as it is, so it may be faster than the queue's own moves. That rests on the
// price, which takes some round trips to learn. A short burst that trusted its first one would swing the queue.
double RateLaw::shift(const FlowSample& flow, double target) const {
  const double gain = (params_.shift - 1) * std::min(1.0, age_ / (2 * params_.shift));
  // A price that the queue has left far behind holds no flow back, unless only a drain has emptied it.
  const double price = holds_price() ? price_ : std::min(price_, std::max(1.5 * queue_, target));
  // A target that is short beside the round trip would move the shares by a few percent in each. Queues both
  // ways make any path that long, and a bucket that can wait would be over before it had yielded.
  const double reach = is_patient(flow) ? std::min(kReachInTrips * trip_, kLongestReach) : this->reach();
  const double most = std::max(target, reach);
  return std::clamp(gain * std::max(1.0, reach / std::max(target, price)) * (target - price), -most, most);
}

double RateLaw::contested(double pace) const {
  return std::min(contest_.bound(Rate::bytes_per_second(pace)).bytes_per_second(), limit_);
}

// Loss slows a flow's growth. A policer builds no queue, so behind one that is the price, and the weights act through
// it.
double RateLaw::restrained(double growth) const {
  if (growth <= 0) return growth;
  growth /= 1 + std::pow(recent_loss_ / params_.heavy_loss, 2);
  if (!losses_.policer()) return growth;
  return std::min(growth, losses_.policer()->growth(std::exp(urgency_), share_ / packet_));
}

// The part of a window that is lost is a price too, and all flows on the link pay the same.
void RateLaw::on_outcome(const Outcome& packets, Time now) {
  if (packets.fate != Fate::delivered && packets.sent < counts_losses_from_) return;
  contest_.on_outcome(packets);
  if (packets.fate != Fate::spurious)
    loss_floor_.on_outcome(count(packets.size) / packet_, packets.fate == Fate::lost, packets.sent, now);
  switch (packets.fate) {
    case Fate::delivered:
      best_.on_received(count(packets.size));
      if (count(packets.size) >= packet_) lost_in_a_row_ = 0;
      delivered_ += count(packets.size);
      limits_.on_delivered(packets.size);
      last_burst_.on_received(packets.size, packets.sent);
      losses_.on_delivered(count(packets.size) / packet_, packets.sent, now);
      return;
    case Fate::lost: {
      const double window = std::max(share_ * trip_, 4 * packet_);
      const double unexplained = packet_ * losses_.on_lost(count(packets.size) / packet_, packets.sent, now);
      const double missing = losses_.verdict() == LossGauge::Verdict::cable ? unexplained : count(packets.size);
      best_.on_received(count(packets.size) - missing);
      limits_.on_lost();
      lost_in_a_row_ += count(packets.size) / packet_;
      if (!is_uncontended_ && !losses_.policer()) best_.on_overflowed(unexplained);
      last_loss_ = unexplained / window;
      recent_loss_ += missing / window;
      // Behind a policer, even a flow with less than a packet in each round trip must slow down.
      departures_.on_lost(missing / window * std::max(share_ * trip_, losses_.policer() ? packet_ : 0));
      if (unexplained == 0) return;
      is_starting_ = false;
      has_lost_ = true;
      empty_trips_ = bare_trips_ = 0;
      cut_ = std::min(cut_ + last_loss_, params_.max_cut);
      if (peak() > kFastLink && window > kOverflowWindow * packet_ &&
          recent_loss_ > params_.heavy_loss + kCableMargin * losses_.cable_loss())
        short_buffer_.on_overflow(last_loss_, losses_.top());
      return;
    }
    case Fate::spurious:
      cut_ = std::max(cut_ - last_loss_, 0.0);
      departures_.on_lost(-last_loss_ * share_ * trip_);
      return;
  }
}

// The receiver's window deals with its overflows, and it reports them only now and then.
void RateLaw::on_receiver_overflow(Time now) {
  counts_losses_from_ = now + kOverflowReports;
  losses_.acquit();
  losses_.restart(now);
}

ControllerStatus RateLaw::status() const {
  return {.guard = contest_.state(),
          .policer_rate = Rate::bytes_per_second(losses_.policer() ? losses_.policer()->rate() * packet_ : 0),
          .noise = from_seconds(noise_.mean())};
}

// The pace does the work. The window only stops a flow whose Acks have ceased.
Allowance RateLaw::allowance(Time /*now*/) const {
  const double for_stalls = std::lerp(1.0, params_.unsteady_window, unsteadiness(params_, Seconds(noise_.mean())));
  const double span =
      params_.window_trips * std::max(contest_.slack(), for_stalls) * trip_ + 3 * kNicDelay + grain_ / 2;
  double window = std::max(pace_, share_) * span;
  // More may be queued behind the bytes that were small enough to go at once.
  if (!has_price_ && opening_ > 0 && is_measured_) window = std::min(window, std::max(1.2 * last_size_, peak() * span));
  const double best = std::max(peak(), share_);
  // Parts of a bid whose bursts are too short to measure a peak all slow down together, and must hear of it in time.
  const double unmeasured = peak() == 0 && burst_number_ > 1 && part_ < 1 ? std::min(limit_, kUnitRate) * part_ : 0;
  const double probed = contest_.drain().is_draining() ? link() : std::max(best, unmeasured);
  // A shaper's bucket passes at any rate, and would keep a slow flow polling.
  const bool is_fast = (best_.sound() > 0 ? best_.sound() : best) > params_.fast_gbits * 1e9 / 8;
  return {.window = Bytes(1) * window + Bytes(1),
          .rate = Rate::bytes_per_second(pace_),
          .probe_interval = from_seconds(std::max(trip_ / 4, 12'800 / probed)),
          .is_uncontended = is_uncontended_,
          .is_draining = true,  // The window may shut on packets that asked for no Ack.
          .wants_polling = is_fast,
          .bridge = has_price_ ? from_seconds(bridge_) : Duration{},
          .buffer = is_fast ? kShortBuffer : Duration{}};
}

}  // namespace taketurns
