#include "path/rail_balance.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace taketurns {
namespace {

// A share moves by this part of its error in each round trip.
constexpr double kGain = 0.1;
// A rail's own excess counts this much beside those of its two NICs.
constexpr double kOwnWeight = 0.25;
// Rails that meet one bottleneck have one delay, and their shares would wander. So in each round trip, a share also
// moves this part of the way to the stated one.
constexpr double kLeak = 0.003;
// Every rail carries enough to show when it has become better.
constexpr double kMinShare = 1.0 / 256;
// A rail that carries little is seldom timed, so one timing may raise its share by the step of this many round trips.
constexpr double kMaxTrips = 8;
// A rail is marginal with less than this part of the largest share.
constexpr double kMarginalPart = 1.0 / 16;
// A token bucket's queue swings between none and milliseconds. So a round trip counts with the longest queue, which is
// forgotten in this many times its length.
constexpr double kPeakTrips = 32;
// Differences that are small beside this are the hosts' noise.
constexpr double kNoiseSeconds = 100e-6;
// An error that keeps its sign is a real difference in rate, and raises the gain by up to this factor.
constexpr double kMaxSpeedUp = 8;
constexpr double kSpeedUpPerError = 4;
// The least of fewer delays may all be a queue's.
constexpr int kTimingsForLength = 4;
// A length can grow only this often, as the floor of a path's delay can.
constexpr Duration kRoundTime = std::chrono::seconds(30);

double real(Bytes size) { return static_cast<double>(size.count()); }

}  // namespace

// Batches from two NICs to one collide there, so each NIC is given as few partners as can take its rate. The peer's
// NICs are taken to be like this end's if they are as many, and otherwise like each other.
void RailBalance::suggest_shares(std::span<const Usable> rails) {
  std::array<double, kMaxNics> supply{};
  std::array<double, kMaxNics> room{};
  for (const Usable& each : rails) {
    supply[each.own_nic] = each.rate.bits_per_second();
    room[each.peers_nic] = 1;
  }
  const double total = std::reduce(supply.begin(), supply.end());
  const double peers_nics = std::reduce(room.begin(), room.end());
  const bool is_alike = std::ranges::count(supply, 0) == std::ranges::count(room, 0);
  for (const Usable& each : rails) {
    double& left = supply[each.own_nic];
    const double taken = std::min(left, room[each.peers_nic] * total / (is_alike ? 1 : peers_nics));
    room[each.peers_nic] = is_alike && taken > 0 ? 0 : std::max(room[each.peers_nic] - taken * peers_nics / total, 0.0);
    left -= taken;
    loads_[each.rail].stated = taken / total;
  }
  for (const Usable& each : rails) {
    double& stated = loads_[each.rail].stated;
    stated = std::max(stated + std::exchange(supply[each.own_nic], 0) / total, kMinShare);
  }
}

double RailBalance::use(std::span<const Usable> rails) {
  loads_.resize(std::max<size_t>(loads_.size(), std::ranges::max(rails, {}, &Usable::rail).rail + 1));
  double kept = 1;
  for (const RailIndex rail : in_use_) {
    Load& load = loads_[rail];
    load.last_share = std::exchange(load.share, 0);
    if (std::ranges::count(rails, rail, &Usable::rail) > 0) {
      load.share = load.last_share / load.stated;
    } else {
      kept -= load.last_share;
    }
  }
  suggest_shares(rails);
  in_use_.clear();
  for (const Usable& each : rails) {
    Load& load = loads_[in_use_.emplace_back(each.rail)];
    load.own_nic = each.own_nic;
    load.peers_nic = each.peers_nic;
    if (load.share > 0) {
      load.share = std::min(load.share * load.stated, std::max(load.last_share, 2 * load.stated));
    } else {
      load.share = std::exchange(load.is_distrusted, false) ? std::max(load.last_share / 2, kMinShare) : load.stated;
      load.queue = {};
    }
  }
  normalize();
  return kept;
}

bool RailBalance::is_marginal(RailIndex rail) const {
  return in_use_.size() > 1 && rail < loads_.size() && loads_[rail].share < top_share_ * kMarginalPart;
}

void RailBalance::normalize() {
  double total = 0;
  for (const RailIndex rail : in_use_) total += loads_[rail].share;
  top_share_ = 0;
  for (const RailIndex rail : in_use_) {
    double& share = loads_[rail].share;
    share = std::max(share / total, kMinShare);
    top_share_ = std::max(top_share_, share);
  }
}

double RailBalance::counted(const Load& load) const {
  return real(load.in_flight) * (load.length > Duration{} ? trip_ / (trip_ + load.length) : 1);
}

Bytes RailBalance::on_longer_rails() const {
  double total = 0;
  for (const RailIndex rail : in_use_) {
    const Load& load = loads_[rail];
    total += real(load.in_flight) - (is_marginal(rail) && load.queue > trip_ ? 0 : counted(load));
  }
  return Bytes(static_cast<int64_t>(total));
}

// The bytes in flight hold a slow or dead rail back at once. The credit divides a flow that has few in flight. Rails
// that share a NIC also share its queue, so each is charged with their excess too.
RailIndex RailBalance::next() const {
  double total = 0;
  for (const RailIndex rail : in_use_) total += counted(loads_[rail]);
  const auto excess = [&](const Load& load) { return counted(load) - load.share * total - load.credit; };
  std::array<double, kMaxNics> own_nics{};
  std::array<double, kMaxNics> peers_nics{};
  for (const RailIndex rail : in_use_) {
    const Load& load = loads_[rail];
    own_nics[load.own_nic] += excess(load);
    peers_nics[load.peers_nic] += excess(load);
  }
  return std::ranges::min(in_use_, {}, [&](RailIndex rail) {
    const Load& load = loads_[rail];
    return excess(load) * kOwnWeight + own_nics[load.own_nic] + peers_nics[load.peers_nic];
  });
}

double RailBalance::part_at_nics(RailIndex rail) const {
  double own_nic = 0;
  double peers_nic = 0;
  for (const RailIndex each : in_use_) {
    const Load& load = loads_[each];
    own_nic += load.own_nic == loads_[rail].own_nic ? load.share : 0;
    peers_nic += load.peers_nic == loads_[rail].peers_nic ? load.share : 0;
  }
  return std::min(own_nic, peers_nic);
}

Duration RailBalance::mean_queue(RailIndex rail, Duration own) const {
  double weights = std::max(rail < loads_.size() ? loads_[rail].share : 0, kMinShare);
  Seconds sum = weights * own;
  for (const RailIndex other : in_use_) {
    const Load& load = loads_[other];
    if (other == rail || !load.is_current || load.in_flight == Bytes() || is_marginal(other)) continue;
    weights += load.share;
    sum += load.share * load.queue;
  }
  return to_duration(sum / weights);
}

Duration RailBalance::mean_length() const {
  Seconds sum{};
  for (const RailIndex rail : in_use_) sum += loads_[rail].share * Seconds(loads_[rail].length);
  return to_duration(sum);
}

void RailBalance::on_sent(RailIndex rail, Bytes size) {
  if (rail >= loads_.size()) return;
  loads_[rail].is_current &= loads_[rail].in_flight > Bytes();
  loads_[rail].in_flight += size;
  for (const RailIndex each : in_use_) {
    Load& load = loads_[each];
    const double limit = std::max(2 * real(size), std::abs(load.credit));
    load.credit = std::clamp(load.credit + real(size) * (load.share - (each == rail ? 1 : 0)), -limit, limit);
  }
}

// What was sent before there were several rails has not been counted.
void RailBalance::on_settled(RailIndex rail, Bytes size) {
  if (rail < loads_.size()) loads_[rail].in_flight = std::max(loads_[rail].in_flight - size, Bytes());
}

// A shallow buffer or a bad cable shows as loss and not as delay. Equal loss on all rails moves nothing.
void RailBalance::on_lost(RailIndex rail, Bytes size) {
  if (rail >= loads_.size() || loads_[rail].share == 0) return;
  loads_[rail].share *= std::exp(-kGain * (size / (loads_[rail].in_flight + size)));
  normalize();
}

void RailBalance::on_timing(const SentBatch& batch, Duration delay, Duration rest) {
  if (batch.rail >= loads_.size() || loads_[batch.rail].share == 0) return;
  Load& load = loads_[batch.rail];
  // By its time of sending, the first batch of a train would stand for the whole pause before it, and it meets no
  // queue.
  const Time arrived = batch.sent + delay;
  if (arrived <= load.timed) return;
  load.queue = std::max(delay - load.length, Duration{});
  load.is_current = true;
  Seconds mean{};
  for (const RailIndex rail : in_use_) mean += loads_[rail].share * loads_[rail].queue;
  trip_ = rest + mean;
  const Seconds elapsed = std::max(batch.sent - peak_time_, Duration{});
  peak_time_ = std::max(peak_time_, batch.sent);
  peak_queue_ = std::max({peak_queue_ - elapsed / kPeakTrips, load.queue});
  const Seconds trip = rest + peak_queue_ + Seconds(kNoiseSeconds);
  const double error = (mean - load.queue) / trip;
  const double most_trips = error > 0 ? std::clamp(top_share_ / load.share / 2, 1.0, kMaxTrips) : 1;
  const Time last = std::max(std::exchange(load.timed, arrived), arrived - to_duration(trip * most_trips));
  const double trips = (arrived - last) / trip;
  load.persistence = (load.persistence * error > 0 ? load.persistence : 0) + error * std::min(trips, 1.0);
  const double gain = kGain * std::clamp(std::abs(load.persistence) * kSpeedUpPerError, 1.0, kMaxSpeedUp);
  const double leak = kLeak * (load.stated - load.share) / std::max(load.stated, load.share);
  load.share *= std::exp(std::min((gain * error + leak) * trips, 1.0));
  normalize();
}

Duration RailBalance::note_order(Time sent, Duration delay) {
  if (sent >= latest_sent_) {
    latest_sent_ = sent;
    latest_delay_ = delay;
  }
  return sent + delay > latest_sent_ + latest_delay_ ? delay - latest_delay_ : Duration{};
}

// Lengths are differences between the least delays over one period. So a queue that all rails share is never taken for
// a length, even by a rail that is first used while it stands. One rail may be timed in a lull that the others miss,
// so a length is also no more than other rails have overtaken by, which they cannot do in one queue.
void RailBalance::measure_length(const SentBatch& batch, Duration delay) {
  if (batch.rail >= loads_.size()) return;
  Load& load = loads_[batch.rail];
  const bool is_new = load.stated > kMinShare && !std::exchange(load.was_measured, true);
  if (is_new || batch.sent >= round_ends_) {
    round_ends_ = batch.sent + kRoundTime;
    for (Load& each : loads_) {
      each.least_before = is_new ? kForever : each.least;
      each.least = kForever;
      if (each.least_before == kForever) each.timings = 0;
    }
  }
  load.length = std::min(load.length, delay);
  const Duration overtaken_by = note_order(batch.sent, delay);
  const bool is_news = delay < load.least || (overtaken_by > load.overtaken_by && load.length == load.overtaken_by);
  load.overtaken_by = std::max(load.overtaken_by, overtaken_by);
  if (load.timings == kTimingsForLength && !is_news) return;
  load.least = std::min(load.least, delay);
  load.timings = std::min(load.timings + 1, kTimingsForLength);
  const auto least_of = [](const Load& each) { return std::min(each.least, each.least_before); };
  const Duration shortest = least_of(*std::ranges::min_element(loads_, {}, least_of));
  for (const RailIndex rail : in_use_) {
    Load& each = loads_[rail];
    if (each.timings < kTimingsForLength) continue;
    const Duration length = std::min(least_of(each) - shortest, each.overtaken_by);
    // Its length has been taken for a queue, which has cost it its share.
    if (length > std::exchange(each.length, length) + trip_ / 4) each.share = std::max(each.share, each.stated);
  }
  normalize();
}

}  // namespace taketurns
