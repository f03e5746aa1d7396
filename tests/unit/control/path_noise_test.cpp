#include "control/path_noise.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A flow that sends a packet every 100 us, on a link that takes 12 us for one.
class NoiseOfPath : public testing::Test {
 protected:
  static constexpr double kGap = 100e-6;
  static constexpr double kTrip = 200e-6;

  /// `delay` maps a packet's number to its delay in seconds. Packets keep their order.
  void play(int packets, const std::function<double(int)>& delay) {
    for (int packet = 0; packet < packets; ++packet) {
      const double before = std::exchange(delay_, std::max(delay(packet), delay_ - kGap));
      path_.sent += from_seconds(kGap);
      path_.queueing = from_seconds(delay_);
      path_.arrival_gap = from_seconds(kGap + delay_ - before);
      path_.round_trip = from_seconds(kTrip + delay_);
      noise_.on_sample(path_, delay_, 125e6, 125e6, kTrip + delay_);
    }
  }

  NoiseOfPath() { noise_.on_resume(); }

  Params params_;
  PathNoise noise_{params_};
  PathEstimate path_{
      .since_last_batch = from_seconds(kGap), .batch = Bytes(1500), .least_round_trip = from_seconds(kTrip)};
  double delay_ = 0;
};

TEST_F(NoiseOfPath, IsNotRaisedByAQueueThatSwings) {
  play(5000, [](int packet) { return std::abs(packet % 100 - 50) * 80e-6; });
  EXPECT_LT(noise_.mean(), 17e-6);
}

TEST_F(NoiseOfPath, FollowsJitterThatNeverBunchesPackets) {
  std::mt19937 random;
  play(5000, [&](int) { return 1e-3 + std::uniform_real_distribution(0.0, 80e-6)(random); });
  EXPECT_NEAR(noise_.swing(), 40e-6, 15e-6);  // The jitter's mean.
}

TEST_F(NoiseOfPath, HidesAHostsBunchesFromTheQueue) {
  const auto bunches = [](int packet) { return 1e-3 + (4 - packet % 5) * kGap; };
  play(5000, bunches);
  for (int packet = 0; packet < 10; ++packet) {
    play(1, [&](int) { return bunches(packet); });
    EXPECT_NEAR(noise_.queue(), 1e-3, 1e-6);
  }
}

TEST_F(NoiseOfPath, FadesOnceTheHostIsQuiet) {
  play(5000, [](int packet) { return (4 - packet % 5) * kGap; });
  EXPECT_GT(noise_.mean(), 200e-6);
  play(50'000, [](int) { return 0.0; });
  EXPECT_LT(noise_.mean(), 5e-6);
}

// A high level makes batches large and their timings sparse, which must not keep it high.
TEST_F(NoiseOfPath, FadesInAFlowThatTimesFewBatches) {
  play(5000, [](int packet) { return (4 - packet % 5) * kGap; });
  const double noisy = noise_.swing();
  path_.since_last_batch = path_.arrival_gap = 2ms;
  for (int batch = 0; batch < 2000; ++batch) {
    path_.sent += path_.since_last_batch;
    noise_.on_sample(path_, 3e-3, 125e6, 125e6, kTrip + 3e-3);
  }
  EXPECT_LT(noise_.swing(), noisy / 10);
}

/// What a flow measures that times one in `every` of the packets of a path with the same jitter.
double noise_at_a_rate(int every) {
  const Params params;
  PathNoise noise(params);
  std::mt19937 random;
  const Duration gap = every * 50us;
  PathEstimate path{.since_last_batch = gap, .batch = Bytes(1500), .arrival_gap = gap, .least_round_trip = 1ms};
  for (int packet = 0; packet < 100'000; ++packet) {
    const double delay = 1e-3 + std::uniform_real_distribution(0.0, 400e-6)(random);
    if (packet % every != 0) continue;
    path.sent += gap;
    noise.on_sample(path, delay, 125e6, 1500 / to_seconds(gap), 2e-3);
  }
  return noise.mean();
}

TEST(NoiseOfFlows, IsTheSameAtAnyRate) {
  EXPECT_GT(noise_at_a_rate(1), 100e-6);
  for (const int every : {4, 16, 50}) EXPECT_NEAR(noise_at_a_rate(every) / noise_at_a_rate(1), 1, 0.15) << every;
}

}  // namespace
}  // namespace taketurns
