#include "control/path_delay.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kNic = Rate::bits_per_second(100e6);
constexpr Bytes kPacket{1500};
constexpr Bytes kProbe{50};
constexpr Bytes kLargeProbe{540};

/// Five links that each store a packet whole, to a peer whose clock is far ahead.
class Path : public testing::Test {
 protected:
  void send(Bytes batch, Duration forward_queue = {}, Duration reverse_queue = {}, Duration nic_wait = {}) {
    now_ += 1ms;
    offset_ += duration_cast<Duration>(1ms * drift_);
    const Duration stored = 5 * (std::min(batch, kPacket) / kNic) + std::max(batch - kPacket, Bytes()) / kNic;
    const Duration there = propagation_ + stored + forward_queue + nic_wait;
    const Duration both = there + propagation_ + reverse_queue;
    delay_.add({now_, batch, (there + offset_) % kPeriod, kPeriod, both, both, nic_wait});
  }

  void probe_base_rtt() {
    send(kProbe);
    send(kLargeProbe);
  }

  double queueing_us() const { return to_seconds(delay_.queueing()) * 1e6; }

  static constexpr Duration kPeriod = 68s;
  PathDelay delay_{kNic, kPacket};
  Time now_;
  Duration offset_ = kPeriod - 1ms;  // The one-way delay wraps.
  Duration propagation_ = 50us;
  double drift_ = 0;
};

TEST_F(Path, SizeIsNotMistakenForAQueue) {
  probe_base_rtt();
  for (const Bytes batch : {kPacket, kPacket * 4, kPacket * 2, Bytes(700), kProbe}) {
    send(batch);
    EXPECT_NEAR(queueing_us(), 0, 5) << batch.count();
  }
}

TEST_F(Path, DataThatNeverMeetsAnEmptyPathSeesTheWholeQueue) {
  probe_base_rtt();
  for (const Bytes batch : {kPacket, kPacket * 4, kPacket * 2}) {
    send(batch, 2ms);
    EXPECT_NEAR(queueing_us(), 2000, 5) << batch.count();
  }
}

TEST_F(Path, OnlyTheWayThereCounts) {
  probe_base_rtt();
  send(kPacket, 300us, 3ms);
  EXPECT_NEAR(queueing_us(), 300, 5);
}

TEST_F(Path, OwnLeadAtTheNicDoesNotCount) {
  probe_base_rtt();
  send(kPacket, 100us, {}, 400us);
  EXPECT_NEAR(queueing_us(), 100, 5);
}

TEST_F(Path, StandingQueueOutlastsClockDriftEitherWay) {
  for (const double drift : {50e-6, -50e-6}) {
    drift_ = drift;
    probe_base_rtt();
    for (int i = 1; i <= 20'000; ++i) send(kPacket, i % 500 == 0 ? 0ms : 1ms);
    send(kPacket, 1ms);
    EXPECT_NEAR(queueing_us(), 1000, 30) << drift;
  }
}

TEST_F(Path, DriftIsLearnedOnAnIdlePathAndAllowedForInAQueue) {
  for (const double drift : {900e-6, -900e-6}) {
    delay_ = {kNic, kPacket};
    drift_ = drift;
    for (int i = 0; i < 250; ++i) probe_base_rtt();
    for (int i = 0; i < 2000; ++i) send(kPacket, 1ms, 1ms);
    EXPECT_NEAR(queueing_us(), 1000, 50) << drift;
  }
}

TEST_F(Path, AClockStepIsNotMistakenForDrift) {
  for (int i = 0; i < 250; ++i) {
    if (i % 100 == 50) offset_ -= 5ms;
    probe_base_rtt();
  }
  for (int i = 0; i < 2000; ++i) send(kPacket, 1ms, 1ms);
  EXPECT_NEAR(queueing_us(), 1000, 5);
}

TEST_F(Path, ASampleThatTookNoTimeDoesNotBecomeTheFloor) {
  probe_base_rtt();
  delay_.add({now_, kPacket, offset_ - 20ms, kPeriod, 0us, 700us});
  send(kPacket);
  EXPECT_NEAR(queueing_us(), 0, 5);
}

TEST_F(Path, AQueueThatSwingsIsNotMistakenForJitter) {
  probe_base_rtt();
  for (int i = 0; i < 2000; ++i) {
    const int queue_us = 300 * std::abs(i % 20 - 10);
    send(kPacket, queue_us * 1us, 2ms);
    ASSERT_NEAR(queueing_us(), queue_us, 5) << i;
  }
}

TEST_F(Path, ChangeOfRouteIsLearned) {
  probe_base_rtt();
  propagation_ += 2ms;
  for (int i = 0; i < 31'000; ++i) probe_base_rtt();
  EXPECT_NEAR(queueing_us(), 0, 5);
  propagation_ -= 1ms;
  probe_base_rtt();
  send(kPacket, 500us);
  EXPECT_NEAR(queueing_us(), 500, 5);
}

}  // namespace
}  // namespace taketurns
