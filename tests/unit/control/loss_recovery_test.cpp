#include "path/loss_recovery.h"

#include <gmock/gmock.h>

#include "session/ack_tracker.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// A sender's record of its packets, and the receiver's that acknowledges them. A packet carries its own number.
class Recovery : public testing::Test, private LossRecovery::Observer {
 protected:
  void send(int count) {
    for (int i = 0; i < count; ++i) {
      recovery_.on_packet_built({.fragment = {recovery_.next_number()}, .binding = {0, 1}, .size = 1000});
      recovery_.on_sent({.sent = now_});
    }
  }

  void arrive(std::initializer_list<PacketNumber> numbers) {
    for (const PacketNumber number : numbers) acks_.add(number);
    acks_.take_acks(now_, [&](const Ack& ack) { recovery_.on_ack(ack, now_); });
    wait({});
  }

  void wait(Duration time) { recovery_.detect_losses(now_ += time); }

  /// One batch, which carries one message.
  void build(int count, bool urgent) {
    for (uint32_t offset = 0; offset < count * 900U; offset += 900) {
      recovery_.on_packet_built(
          {.fragment = {0, offset, 900}, .binding = {0, 1}, .size = 1000, .urgent = urgent, .takes_detour = !urgent});
    }
  }

  void expect_counts_to_match_records() const {
    EXPECT_EQ(recovery_.in_flight(), recovery_.recount([](const SentPacket&) { return true; }));
    EXPECT_EQ(recovery_.urgent_in_flight(), recovery_.recount(&SentPacket::urgent));
    EXPECT_EQ(recovery_.on_detours(), recovery_.recount(&SentPacket::takes_detour));
  }

  bool observer_throws_ = false;
  Time now_;
  LossRecovery recovery_{*this};
  AckTracker acks_;
  std::vector<uint64_t> lost_;
  std::vector<Time> found_;
  std::vector<std::tuple<uint32_t, uint32_t, uint32_t>> received_;  // Offset, length and size on the wire.

 private:
  void on_received(const SentPacket& packets) override {
    if (observer_throws_) throw std::bad_alloc();
    received_.emplace_back(packets.fragment.offset, packets.fragment.length, packets.size);
  }
  void on_lost(const SentPacket& packet) override {
    if (observer_throws_) throw std::bad_alloc();
    lost_.push_back(packet.fragment.message);
  }
  void on_spurious_loss(Time sent) override { found_.push_back(sent); }
};

TEST_F(Recovery, OvertakenPacketIsLostOnceItHasHadTimeToFollow) {
  send(4);
  wait(1ms);
  arrive({0, 2});
  EXPECT_THAT(lost_, IsEmpty());
  wait(200us);
  EXPECT_THAT(lost_, ElementsAre(1));
  EXPECT_EQ(recovery_.in_flight(), Bytes(1000));
}

TEST_F(Recovery, ReorderingIsMistakenForLossOnlyOnce) {
  for (const PacketNumber first : {0, 2}) {
    send(2);
    wait(1ms);
    arrive({first + 1});
    wait(500us);
    arrive({first});
  }
  EXPECT_THAT(lost_, ElementsAre(0));
  EXPECT_THAT(found_, ElementsAre(Time()));
  EXPECT_EQ(recovery_.in_flight(), Bytes(0));
}

TEST_F(Recovery, LaterAckMakesUpForALostOne) {
  send(5);
  wait(1ms);
  acks_.add(0);
  acks_.add(2);
  acks_.take_acks(now_, [](const Ack&) {});
  arrive({4});
  wait(1ms);
  EXPECT_THAT(lost_, ElementsAre(1, 3));
}

TEST_F(Recovery, PacketsOfOneBatchAreReportedTogetherAroundALoss) {
  for (uint32_t offset = 0; offset < 4500; offset += 1000) {
    const uint32_t length = std::min(1000U, 4500 - offset);
    recovery_.on_packet_built({.fragment = {7, offset, length}, .binding = {0, 1}, .size = length + 62});
  }
  recovery_.on_sent({.sent = now_});
  wait(1ms);
  arrive({0, 1, 3, 4});
  EXPECT_THAT(received_, ElementsAre(std::tuple(3000, 1500, 1624), std::tuple(0, 2000, 2124)));
  EXPECT_EQ(recovery_.in_flight(), Bytes(1062));
  wait(1ms);
  EXPECT_THAT(lost_, ElementsAre(7));
  EXPECT_EQ(recovery_.in_flight(), Bytes(0));
}

TEST_F(Recovery, LatePacketsAreAcknowledgedBeneathAThousandGaps) {
  send(2000);
  for (PacketNumber number = 1; number < 2000; number += 2) acks_.add(number);
  for (int acks = 0; acks < 10; ++acks) {
    acks_.take_acks(now_, [&](const Ack& ack) { recovery_.on_ack(ack, now_); });
  }
  EXPECT_EQ(recovery_.in_flight(), Bytes(1000 * 1000));
  EXPECT_FALSE(acks_.seen().has(0));
  acks_.add(0);
  acks_.take_acks(now_, [&](const Ack& ack) { recovery_.on_ack(ack, now_); });
  EXPECT_EQ(recovery_.in_flight(), Bytes(999 * 1000));
}

TEST_F(Recovery, AckOfWhatWasNeverSentChangesNothing) {
  send(2);
  arrive({0, 1, 2});
  EXPECT_EQ(recovery_.in_flight(), Bytes(2000));
}

TEST_F(Recovery, ABatchThatWaitsInALaneIsLostOnlyOnceALaterOneHasArrived) {
  recovery_.on_packet_built({.fragment = {0}, .binding = {0, 1}, .size = 1000});
  recovery_.on_sent({.sent = now_}, true);
  send(1);
  wait(1ms);
  arrive({1});
  wait(5s);
  recovery_.on_left(0, 0, now_, now_ + 5us);
  wait(100ms);
  EXPECT_THAT(lost_, IsEmpty());
  send(1);
  wait(1ms);
  arrive({2});
  EXPECT_THAT(lost_, ElementsAre(0));
}

TEST_F(Recovery, CountsMatchRecordsAfterAnException) {
  for (const bool urgent : {true, false}) {
    const PacketNumber first = recovery_.next_number();
    build(6, urgent);
    recovery_.on_sent({.sent = now_});
    observer_throws_ = true;
    EXPECT_THROW(arrive({first + 2}), std::bad_alloc);
    expect_counts_to_match_records();
    EXPECT_THROW(wait(1min), std::bad_alloc);
    expect_counts_to_match_records();
    observer_throws_ = false;
    wait(1min);
    expect_counts_to_match_records();
    EXPECT_EQ(recovery_.in_flight(), Bytes(0));
  }
}

TEST_F(Recovery, SendsAgainAfterAHalfBuiltBatchHasTimedOut) {
  build(2, true);
  expect_counts_to_match_records();
  wait(1min);
  send(1);
  expect_counts_to_match_records();
  EXPECT_EQ(recovery_.in_flight(), Bytes(1000));
}

TEST_F(Recovery, TimesABatchFromWhenItsLaneSentItUnlessTheLaneLostItsCore) {
  for (int count = 0; count < 3; ++count) {
    recovery_.on_packet_built({.binding = {0, 1}, .size = 1000});
    recovery_.on_sent({.sent = now_}, true);
  }
  recovery_.on_leaving(0, 0, now_ + 30us);  // Its Ack beats its report.
  recovery_.on_left(1, 1, now_ + 40us, now_ + 45us);
  recovery_.on_left(2, 2, now_ + 50us, now_ + 4ms);
  EXPECT_EQ(recovery_.take_timed(0).value_or(SentBatch{}).sent, now_ + 30us);
  EXPECT_EQ(recovery_.take_timed(1).value_or(SentBatch{}).sent, now_ + 40us);
  EXPECT_FALSE(recovery_.take_timed(2));
}

}  // namespace
}  // namespace taketurns
