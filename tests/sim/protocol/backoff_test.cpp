// What an endpoint sends to a peer that is slow or absent.
#include "path/backoff.h"

#include <gtest/gtest.h>

#include "protocol/testbed.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

class FlowBackoff : public testing::Test {
 protected:
  void pass(Duration time) { clock.advance(clock.now() + time); }
  void exchange(Duration round_trip) {
    const Time sent = clock.now();
    pass(round_trip);
    backoff.on_round_trip(sent, distance);
    backoff.on_ack(round_trip);
  }

  Clock clock{Time()};
  Duration distance = 1ms;
  Backoff backoff{clock};
};

TEST_F(FlowBackoff, LearnsNothingFromOnePause) {
  const Time first = clock.now();
  exchange(1ms);
  const Time second = clock.now();
  pass(20s);
  for (const Time sent : {first, second, second}) backoff.on_round_trip(sent, distance);
  backoff.on_ack(20s);
  EXPECT_EQ(backoff.patience(0s), 0s);
}

TEST_F(FlowBackoff, RetriesQuicklyOnALongPathOnceAReplyIsOverdue) {
  distance = 300ms;
  for (int round = 0; round < 5; ++round) exchange(310ms);
  EXPECT_EQ(backoff.patience(400ms), 0s);
}

TEST_F(FlowBackoff, LearnsNothingFromACutWithinAHandshake) {
  backoff.on_challenged();
  for (int step = 0; step < 20; ++step, pass(100ms)) EXPECT_EQ(backoff.patience(0s), 0s);
}

TEST_F(FlowBackoff, OutwaitsASlowPeerAndForgetsItWithOrWithoutReplies) {
  for (const bool has_replies : {true, false}) {
    for (int round = 0; round < 2; ++round) exchange(400ms);
    EXPECT_GT(backoff.patience(0s), 400ms);
    for (int round = 0; round < 10; ++round) has_replies ? exchange(1ms) : pass(400ms);
    EXPECT_EQ(backoff.patience(0s), 0s);
  }
}

/// One machine with streams to peers that it can be cut off from.
class AbsentPeers : public testing::Test {
 protected:
  void open_and_cut(int peers, int streams_to_each) {
    for (int peer = 0; peer < peers; ++peer) {
      Machine& machine = bed.add_machine();
      for (int stream = 0; stream < streams_to_each; ++stream) {
        const std::string name = std::to_string(senders.size());
        machine.open_sink({}, name);
        senders.push_back(hub.transport->open_sender(machine.host.address(), name, {}));
      }
    }
    bed.run_for(2s);
    bed.filter = [this](const sim::Datagram& packet) { return sent += packet.from == hub.host.id() ? 1 : 0, false; };
  }

  int sent_in_a_second() {
    sent = 0;
    bed.run_for(1s);
    return sent;
  }

  Testbed bed;
  Machine& hub = bed.add_machine();
  std::vector<std::unique_ptr<SendStream>> senders;
  int sent = 0;
};

TEST_F(AbsentPeers, ShareOneBudgetAndAllGetDataSoonAfterARepair) {
  open_and_cut(300, 1);
  const std::vector<std::byte> message(100);
  for (const auto& sender : senders) sender->send({message});
  bed.run_for(3s);
  EXPECT_LT(sent_in_a_second(), 5000);
  bed.filter = nullptr;
  const auto has_delivered = [](const auto& sender) { return sender->acknowledged().messages == 1; };
  EXPECT_LT(bed.run_until([&] { return std::ranges::all_of(senders, has_delivered); }), 250ms);
}

TEST_F(AbsentPeers, AreNotFloodedWithTheLastWordsOfClosedStreams) {
  open_and_cut(1, 5000);
  bed.run_for(1s);
  senders.clear();
  bed.run_for(1s);
  EXPECT_LT(sent_in_a_second(), 150);
}

TEST(ASilence, DrawsFewEchoesToTryTheAcksMark) {
  Testbed bed;
  Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
  const std::vector<std::byte> message(100);
  b.open_sink();
  SendStream& sender = a.open_sender(b);
  bed.run_for(1s);
  int plain_echoes = 0;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.bytes[0] == std::byte{kind::kReply} && packet.dscp == 0) ++plain_echoes;
    return packet.from == a.host.id();
  };
  sender.send({message});
  bed.run_for(1s);
  EXPECT_GT(plain_echoes, 0);
  EXPECT_LT(plain_echoes, 12);
}

}  // namespace
}  // namespace taketurns
