#include "session/window_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class WindowAllocatorTest : public testing::Test, private Network {
 protected:
  static constexpr Bytes kCapacity{4'000'000};

  void open(size_t count) {
    for (size_t i = 0; i < count; ++i)
      shares_.emplace_back(std::in_place, allocator_, [this, i] {
        grants_.push_back(i);
        given_at_.push_back(clock_.now());
      });
  }
  static void hear(WindowAllocator::Share& share, Time arrived, Bytes size = Bytes(64'000)) {
    share.on_packet(size);
    share.on_batch(arrived);
  }
  void hear_all(Duration in_socket, Bytes size = Bytes(64'000)) {
    for (auto& share : shares_) hear(*share, clock_.now() - in_socket, size);
  }
  void pass(Duration time) {
    for (const Time end = clock_.now() + time; clock_.now() < end; clock_.run_due())
      clock_.advance(clock_.now() + 100us);
  }
  size_t grants_in_next_review() {
    const size_t before = grants_.size();
    pass(500us);
    return grants_.size() - before;
  }
  size_t waiting() const {
    return std::ranges::count_if(shares_, [](const auto& share) { return share && share->window() == Bytes(); });
  }

  Clock clock_{Time(1h)};
  WindowAllocator allocator_{*this, clock_};
  std::deque<std::optional<WindowAllocator::Share>> shares_;
  std::vector<size_t> grants_;
  std::vector<Time> given_at_;

 private:
  std::span<std::byte> batch_buffer() override { return {}; }
  Time transmit(PortIndex /*from*/, const Rail&, size_t, size_t) override { return {}; }
  Bytes mtu_toward(const Rail&) override { return {}; }
  Rate nic_rate_toward(const Rail&) override { return {}; }
  Bytes receive_capacity() const override { return kCapacity; }
};

TEST_F(WindowAllocatorTest, FewSendersShareEquallyHoweverFarBehindItIs) {
  open(10);
  hear_all(50ms);
  for (const auto& share : shares_) EXPECT_EQ(share->window(), Bytes(400'000));
}

TEST_F(WindowAllocatorTest, AnIncastSharesEquallyWhileItKeepsUp) {
  open(1000);
  hear_all(200us);
  for (const auto& share : shares_) EXPECT_EQ(share->window(), Bytes(4000));
}

TEST_F(WindowAllocatorTest, AnIncastThatKeepsItBusyWithSmallBatchesTakesGrants) {
  open(1000);
  hear_all({});
  pass(20ms);
  hear_all({});
  EXPECT_GT(waiting(), 900);
}

TEST_F(WindowAllocatorTest, ShortMessagesFromEveryRankTakeNothingFromASender) {
  open(50);
  for (const Bytes message : {Bytes(60), Bytes(2000)}) {
    hear_all(5ms, message);
    hear(*shares_[0], clock_.now() - 5ms);
    EXPECT_EQ(shares_[0]->window(), kCapacity);
    EXPECT_EQ(shares_[1]->window(), Bytes(80'000));
    EXPECT_EQ(waiting(), 0);
  }
}

TEST_F(WindowAllocatorTest, ShortMessagesCountOnceTheyAddUpWithinAPeriod) {
  open(50);
  for (int period = 0; period < 20; ++period) {
    pass(20ms);
    hear_all({}, Bytes(500));
  }
  hear(*shares_[0], clock_.now());
  EXPECT_EQ(shares_[0]->window(), kCapacity);
  for (int message = 0; message < 20; ++message) hear(*shares_[1], clock_.now(), Bytes(500));
  EXPECT_LE(shares_[0]->window(), kCapacity * 0.5);
}

TEST_F(WindowAllocatorTest, TheIdleCanAllBeginTogether) {
  open(100);
  hear(*shares_[0], clock_.now());
  EXPECT_EQ(shares_[0]->window(), kCapacity);
  EXPECT_EQ(shares_[1]->window(), Bytes(40'000));
}

TEST_F(WindowAllocatorTest, AnIncastThatItCannotKeepUpWithTakesLargeGrantsThatFit) {
  open(1000);
  hear_all(5ms);
  std::vector<int> served(shares_.size());
  for (size_t next = 0; next < 3000; ++next) {
    ASSERT_LT(next, grants_.size());
    clock_.advance(clock_.now() + 200us);
    auto& share = shares_[grants_[next]];
    ++served[grants_[next]];
    hear(*share, given_at_[next]);
    EXPECT_EQ(share->window(), Bytes());
    const Bytes grant = shares_[grants_.back()]->window();
    EXPECT_GE(grant, Bytes(200'000));
    EXPECT_LE(grant * static_cast<double>(grants_.size() - next - 1), kCapacity);
  }
  EXPECT_GE(std::ranges::count_if(served, [](int grants) { return grants == 3 || grants == 4; }),
            1000 - 61);  // The first 61 were too few for an incast.
}

TEST_F(WindowAllocatorTest, AGrantThatHasExpiredMakesNoRoomWhenItIsUsed) {
  open(1000);
  hear_all(5ms);
  pass(1ms);
  const size_t given = grants_.size();
  hear(*shares_[grants_[0]], clock_.now());
  EXPECT_EQ(grants_.size(), given);
  hear(*shares_[grants_.back()], clock_.now());
  EXPECT_EQ(grants_.size(), given + 1);
}

// Where the network is the limit, the grants that are out are used slowly and this end has nothing to do.
TEST_F(WindowAllocatorTest, WithTimeToSpareItGivesEverMoreGrantsAtOnce) {
  open(1000);
  hear_all(5ms);
  const size_t fitting = grants_.size();
  size_t spare = 0;
  for (int review = 0; review < 8; ++review) {
    spare = 2 * spare + 1;
    EXPECT_EQ(grants_in_next_review(), fitting + spare);
  }
}

TEST_F(WindowAllocatorTest, SpareGrantsAreSoonGoneOnceItFallsBehind) {
  open(1000);
  hear_all(5ms);
  const size_t fitting = grants_.size();
  pass(3ms);
  ASSERT_GT(grants_in_next_review(), 10 * fitting);

  // A sender that is still queued keeps it behind, and frees no grant.
  const size_t given = grants_.size();
  for (int step = 0; step < 25; ++step) {
    hear(*shares_.back(), clock_.now() - 1ms);
    pass(100us);
  }
  EXPECT_EQ(grants_.size(), given);
  EXPECT_EQ(grants_in_next_review(), fitting + 1);
}

TEST_F(WindowAllocatorTest, NoOneWaitsForEverOnGrantsThatAreNeverUsed) {
  open(1000);
  hear_all(5ms);
  ASSERT_GT(waiting(), 900);
  for (size_t i = 0; i < shares_.size(); i += 3) shares_[i].reset();
  pass(50ms);
  EXPECT_EQ(waiting(), 0);
  EXPECT_EQ(clock_.sleep(), kNever);
}

}  // namespace
}  // namespace taketurns
