// The law's loop on a fluid link, where shares can be read off exactly.
#include "control/rate_law.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "base/nic_rate.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Flows that always have data, and send single packets through one queue.
class SharedQueue {
 public:
  static constexpr Bytes kFullPacket{1500};

  struct Sender {
    double weight = 1;
    Rate nic = Rate::bits_per_second(10e9);
    Duration round_trip = 200us;
    Duration bunching{};  ///< Its receiver holds every other packet for this long.
    Duration deafness{};  ///< Its Acks are held for this long, in every three times that.
  };

  SharedQueue(Rate rate, std::initializer_list<Sender> senders, Duration noise = {}) : rate_(rate), noise_(noise) {
    for (const Sender& sender : senders) add(sender);
  }

  void set_rate(Rate rate) { rate_ = rate; }
  /// After idling, the link passes so much at once.
  void set_bucket(Bytes size) { bucket_ = size; }
  Allowance allowance() const { return flows_.front().law.allowance(now_); }
  void add(const Sender& sender) {
    flows_.emplace_back(sender, FlowSetup{.params = params_, .policy = Policy::fair, .nic_rate = sender.nic});
  }

  /// Returns each flow's part of the link's rate. While the link `is_cut`, it loses everything.
  std::vector<double> run(Duration time, bool is_cut = false) {
    std::vector<double> parts(flows_.size());
    for (const Time end = now_ + time; now_ < end; now_ += 2us) {
      for (size_t index = 0; index < flows_.size(); ++index) {
        send(flows_[index], is_cut);
        if (!is_cut) parts[index] += take_acks(flows_[index]) / (rate_ * time);
      }
    }
    return parts;
  }

 private:
  struct Packet {
    PathEstimate timing;
    Time acked;
    Fate fate = Fate::delivered;
  };

  struct Flow {
    Flow(const Sender& own, const FlowSetup& setup) : sender(own), law(setup) {}

    Sender sender;
    RateLaw law;
    std::deque<Packet> in_flight;
    std::optional<Time> last_sent;
    Time last_acked;
    double credit = 0;
    int sent = 0;
  };

  FlowSample sample_of(const Flow& flow) const {
    const Duration trip = flow.sender.round_trip;
    return {
        .now = now_,
        .packet = kFullPacket,
        .backlog = Bytes(1'000'000'000),
        .path = {.has_samples = true, .smoothed_round_trip = trip, .min_round_trip = trip, .least_round_trip = trip},
        .share = {.urgency = std::log(flow.sender.weight)}};
  }

  void send(Flow& flow, bool is_cut) {
    if (!flow.last_sent) flow.law.on_resume(sample_of(flow), kForever);
    const Allowance allowance = flow.law.allowance(now_);
    flow.credit = std::min(flow.credit + allowance.rate.bytes_per_second() * 2e-6 / 1500, 2.0);
    const bool has_room = kFullPacket * flow.in_flight.size() < allowance.window;
    if (flow.last_sent && (flow.credit < 1 || !has_room)) return;
    flow.credit -= 1;
    const Time leaves = std::max(now_, free_at_);
    if (!is_cut) free_at_ = std::max(now_ - bucket_ / rate_, free_at_) + kFullPacket / rate_;
    const Time acked =
        std::max(flow.last_acked, leaves + flow.sender.round_trip + flow.sent++ % 2 * flow.sender.bunching +
                                      from_seconds(to_seconds(noise_) * std::exponential_distribution()(random_)));
    PathEstimate timing = sample_of(flow).path;
    timing.sent = now_;
    timing.since_last_batch = now_ - std::exchange(flow.last_sent, now_).value_or(now_);
    timing.batch = kFullPacket;
    timing.round_trip = acked - now_;
    timing.queueing = timing.round_trip - flow.sender.round_trip;
    timing.arrival_gap = acked - std::exchange(flow.last_acked, acked);
    flow.in_flight.push_back({timing, acked, is_cut ? Fate::lost : Fate::delivered});
  }

  Bytes take_acks(Flow& flow) {
    Bytes delivered;
    const Duration deafness = flow.sender.deafness;
    if (deafness > Duration{} && now_.time_since_epoch() / deafness % 3 == 0) return delivered;
    for (; !flow.in_flight.empty() && flow.in_flight.front().acked <= now_; flow.in_flight.pop_front()) {
      const Packet& packet = flow.in_flight.front();
      const size_t has_arrived = packet.fate == Fate::delivered ? 1 : 0;
      const Outcome outcome{packet.fate, kFullPacket, packet.timing.sent};
      flow.law.on_ack({sample_of(flow), {&packet.timing, has_arrived}, {&outcome, 1}});
      delivered += kFullPacket * has_arrived;
    }
    return delivered;
  }

  Params params_;
  Rate rate_;
  Duration noise_;
  Bytes bucket_;
  std::deque<Flow> flows_;
  Time now_;
  Time free_at_;
  std::mt19937 random_;
};

constexpr Rate kSharedRate = Rate::bits_per_second(2e9);

/// The first flow's share over the second's, once they have settled. They must fill the link.
double ratio_of_shares(SharedQueue&& link) {
  link.run(300ms);
  const std::vector<double> parts = link.run(500ms);
  EXPECT_GT(parts[0] + parts[1], 0.95);
  return parts[0] / parts[1];
}

// These weights keep the queue too short for drains, which share the link more evenly.
TEST(RateLaw, SharesALinkInTheRatioOfTheWeights) {
  EXPECT_NEAR(ratio_of_shares({kSharedRate, {{.weight = 0.8}, {.weight = 0.2}}}), 4, 0.5);
}

TEST(RateLaw, GivesNoLargerShareForAFasterNicOrAShorterPath) {
  EXPECT_NEAR(ratio_of_shares({kSharedRate, {{.nic = kSharedRate * 50}, {.nic = kSharedRate}}}), 1, 0.15);
  EXPECT_NEAR(ratio_of_shares({kSharedRate, {{.round_trip = 50us}, {.round_trip = 500us}}}), 1, 0.25);
}

TEST(RateLaw, GivesEqualSharesWhateverNicTheFlowsState) {
  // Exactly paced flows lock their phases, which gives one a little more. Each NIC therefore takes both places.
  for (const Rate nic : {kSharedRate * 12, kSharedRate * 50, kUnknownNicRate}) {
    const double first = ratio_of_shares({kSharedRate, {{.nic = nic}, {.nic = kSharedRate}}});
    const double second = ratio_of_shares({kSharedRate, {{.nic = kSharedRate}, {.nic = nic}}});
    EXPECT_NEAR(first, 1, 0.05) << nic / kSharedRate;
    EXPECT_NEAR(std::sqrt(first / second), 1, 0.015) << nic / kSharedRate;
  }
}

// The first flow has had a fast link to itself, and the second has only ever had a share of a slow one. This judges
// the price alone, with a queue too short for drains.
TEST(RateLaw, GivesEqualSharesWhateverRateTheFlowsHaveMeasured) {
  for (const double times : {1.0, 2.9, 12.5}) {
    const SharedQueue::Sender sender{.weight = 0.08, .nic = kSharedRate * 50};
    SharedQueue link(kSharedRate * times, {sender});
    link.run(50ms);
    link.set_rate(kSharedRate);
    link.run(50ms);
    link.add(sender);
    EXPECT_NEAR(ratio_of_shares(std::move(link)), 1, 0.1) << times;
  }
}

TEST(RateLaw, GivesEqualSharesOnALinkOfUnequallyNoisyHosts) {
  EXPECT_NEAR(ratio_of_shares({kSharedRate, {{.bunching = 12us}, {}}}), 1, 0.1);
}

TEST(RateLaw, DoublesItsRateInEachRoundTripAtFirst) {
  SharedQueue link(kSharedRate, {{.round_trip = 20ms}});
  link.run(12 * 20ms);  // The link carries 667 first windows.
  EXPECT_GT(link.run(40ms)[0], 0.9);
}

// The first targets of a burst are as low as these weights make them.
TEST(RateLaw, StartsAsQuicklyOnALongPathWhoseHostsAreALittleLate) {
  for (const double weight : {0.001, 0.003, 0.01}) {
    SharedQueue link(kSharedRate, {{.weight = weight, .round_trip = 20ms}}, 300us);
    link.run(12 * 20ms);
    EXPECT_GT(link.run(40ms)[0], 0.8) << weight;
  }
}

TEST(RateLaw, FillsALinkWhoseNoiseIsFarAboveTheQuietLevel) {
  SharedQueue link(kSharedRate / 10, {{.weight = 0.1, .round_trip = 2ms}}, 500us);
  link.run(500ms);
  EXPECT_GT(link.run(1s)[0], 0.9);
}

TEST(RateLaw, FillsALinkWhileTheAcksOfANoisyHostStall) {
  for (const Duration deafness : {10ms, 13ms, 16ms}) {
    SharedQueue link(Rate::bits_per_second(200e6), {{.weight = 0.02, .round_trip = 2ms, .deafness = deafness}}, 100us);
    link.run(1s);
    EXPECT_GT(link.run(1s)[0], 0.92) << to_string(deafness);
  }
}

TEST(RateLaw, PollsOnlyWhereItsLinkIsFastBeyondABucket) {
  for (const double gbits : {2, 5}) {
    SharedQueue link(Rate::bits_per_second(gbits * 1e9), {{.round_trip = 50us}});
    link.run(5ms, true);
    link.set_bucket(Bytes(256'000));
    link.run(100ms);
    EXPECT_EQ(link.allowance().wants_polling, gbits > 3);
  }
}

/// A flow sends a small burst at once, and its only timing comes after 60 ms. Says whether the loss of its tail counts.
bool counts_a_loss(Duration queue, bool hears_of_deliveries) {
  const Params params;
  RateLaw law({.params = params, .nic_rate = Rate::bits_per_second(10e9)});
  const Bytes packet(1500);
  const PathEstimate empty{
      .has_samples = true, .smoothed_round_trip = 100us, .min_round_trip = 100us, .least_round_trip = 100us};
  FlowSample flow{.packet = packet, .backlog = packet * 60, .path = empty};
  law.on_resume(flow, kForever);
  PathEstimate timing = empty;
  timing.batch = packet;
  timing.round_trip = 100us;
  flow.now += 100us;
  law.on_ack({flow, {&timing, 1}, {}});
  const Outcome delivered{Fate::delivered, packet, Time()};
  for (int step = 0; step < 60; ++step) {
    flow.now += 1ms;
    if (hears_of_deliveries && step < 59) law.on_ack({flow, {}, {&delivered, 1}});
  }
  timing.queueing = timing.both_ways = queue;
  law.on_ack({flow, {&timing, 1}, {}});
  const double before = law.weight();
  const Outcome lost{Fate::lost, packet * 10, Time()};
  law.on_ack({flow, {}, {&lost, 1}});
  return law.weight() < before;
}

TEST(RateLaw, DoesNotTakeASlowLinkForAnOutage) {
  EXPECT_FALSE(counts_a_loss(0ms, /*hears_of_deliveries=*/false));
  EXPECT_TRUE(counts_a_loss(0ms, /*hears_of_deliveries=*/true));
  EXPECT_TRUE(counts_a_loss(59ms, /*hears_of_deliveries=*/false));
}

TEST(RateLaw, HasItsRateAgainSoonAfterAnOutage) {
  SharedQueue link(kSharedRate, {{}});
  link.run(50ms);
  link.run(200ms, /*is_cut=*/true);
  EXPECT_GT(link.run(10ms)[0], 0.9);
}

}  // namespace
}  // namespace taketurns
