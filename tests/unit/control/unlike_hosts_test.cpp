// Neither a host's NIC nor the rate that it has measured buys it a larger share of a link.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/nic_rate.h"
#include "control/law.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kGigabit = Rate::bits_per_second(1e9);
constexpr Bytes kPacket{1500};
constexpr Duration kEmptyTrip = 100us;
constexpr Duration kQueue = 2ms;

struct Host {
  Rate nic = kGigabit;
  Rate measured = kGigabit / 10;
  Duration timer_grain{};
};

/// The rate at which a host's flow settles behind a standing queue.
Rate rate_of(const Host& host) {
  const Params params;
  Law law({.params = params,
           .policy = Policy::fair,
           .nic_rate = host.nic,
           .nic_rate_is_stated = host.nic != kUnknownNicRate,
           .queue_budget = 10ms});
  FlowSample sample{.now = Time(1h),
                    .packet = kPacket,
                    .backlog = Bytes(100'000'000),
                    .path = {.has_samples = true, .batch = kPacket, .min_round_trip = kEmptyTrip}};
  sample.grain = host.timer_grain;
  law.on_resume(sample, kForever);
  const Duration trip = kQueue + kEmptyTrip;
  sample.path.queueing = kQueue;
  sample.path.since_last_batch = sample.path.round_trip = sample.path.smoothed_round_trip = trip;
  for (int round = 0; round < 200; ++round) {
    sample.path.sent = std::exchange(sample.now, sample.now + trip);
    law.on_received(host.measured * trip, sample.path.sent, sample.now);
    law.on_sample(sample);
  }
  return law.rate();
}

/// Compares the host with a usual one that is as noisy.
void expect_usual_rate(Rate nic, Rate measured, double tolerance) {
  for (const Duration grain : {0us, 150us}) {
    EXPECT_NEAR(rate_of({nic, measured, grain}) / rate_of({.timer_grain = grain}), 1, tolerance)
        << measured / kGigabit << " of " << nic / kGigabit << " Gbit/s, with timers " << grain / 1us << " us late";
  }
}

TEST(UnlikeHosts, BidAlikeWhateverNicTheyState) {
  for (const Rate nic : {kGigabit / 5, kGigabit * 25, kGigabit * 100, kUnknownNicRate})
    expect_usual_rate(nic, kGigabit / 5, 0.015);
}

// A host of a few Gbit/s allows for more noise in the queue, which gains it a little.
TEST(UnlikeHosts, BidAlikeWhateverRateTheyHaveMeasured) {
  for (const Rate measured : {kGigabit / 10, kGigabit / 4, kGigabit * 2, kGigabit * 5, kGigabit * 25}) {
    for (const Rate nic : {kGigabit * 100, kUnknownNicRate}) expect_usual_rate(nic, measured, 0.1);
  }
}

/// As rate_of(), for a host that takes in so many packets at a time.
Rate rate_with_bunches_of(int packets) {
  constexpr Duration kGap = 12us;
  const Params params;
  Law law({.params = params,
           .policy = Policy::fair,
           .nic_rate = kGigabit,
           .nic_rate_is_stated = true,
           .queue_budget = 10ms});
  FlowSample sample{
      .now = Time(1h),
      .packet = kPacket,
      .path = {.has_samples = true, .since_last_batch = kGap, .batch = kPacket, .min_round_trip = kEmptyTrip}};
  law.on_resume(sample, kForever);
  for (int packet = 0; packet < 20'000; ++packet) {
    const Duration delay = kQueue + (packets - 1 - packet % packets) * kGap;
    sample.path.sent = std::exchange(sample.now, sample.now + kGap);
    sample.path.arrival_gap = kGap + delay - std::exchange(sample.path.queueing, delay);
    sample.path.round_trip = sample.path.smoothed_round_trip = delay + kEmptyTrip;
    law.on_received(kPacket, sample.path.sent, sample.now);
    law.on_sample(sample);
  }
  return law.rate();
}

// The level follows each host's own jitter.
TEST(Sharing, FairGivesEqualSharesOnALinkOfUnequallyNoisyHosts) {
  const double times = rate_with_bunches_of(2) / rate_with_bunches_of(1);
  EXPECT_GE(times, 1);
  EXPECT_LE(times, 1.5);
  expect_known_fault(times > 1.01, fmt::format("the noisy host takes {:.2f} times the quiet one's rate", times));
}

}  // namespace
}  // namespace taketurns
