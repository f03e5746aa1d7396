// What an endpoint makes of its bursts beside streams that drop their bytes, or cannot send them.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class Bursts : public testing::Test, protected TwoMachines {
 protected:
  void send_bursts(
      int count, const std::function<void()>& every_10ms = [] {}) {
    for (int burst = 0; burst < count; ++burst) {
      gradients_.send({megabyte_});
      for (int step = 0; step < 10; ++step) {
        every_10ms();
        bed.run_for(10ms);
      }
    }
  }
  SendStream& queue_checkpoint() {
    SendStream& checkpoint = a.open_sender(c_, {}, "checkpoint");
    for (int i = 0; i < 1000; ++i) checkpoint.send({piece_});
    return checkpoint;
  }
  BurstStatistics bursts() const { return a.transport->statistics().bursts; }

  const std::vector<std::byte> megabyte_ = random_bytes(1'000'000);
  const std::vector<std::byte> piece_ = random_bytes(10'000);
  Machine& c_ = bed.add_machine();
  SendStream& gradients_ = a.open_sender(b);
};

TEST_F(Bursts, AreLearnedBesideAStreamWhoseReceiverIsAbsentOrDoesNotRead) {
  b.open_sink();
  queue_checkpoint();
  send_bursts(10);
  EXPECT_EQ(bursts().expected_size, Bytes(megabyte_.size()));
  c_.open_receiver({.window = Bytes(50'000)}, "checkpoint");
  send_bursts(10);
  EXPECT_EQ(bursts().expected_size, Bytes(megabyte_.size()));
  EXPECT_LT(bursts().last_time, 20ms);
}

TEST_F(Bursts, AreLearnedBesideAStreamThatIsFedAsSlowlyAsItIsRead) {
  b.open_sink();
  SendStream& checkpoint = queue_checkpoint();
  ReceiveStream& reader = c_.open_receiver({.window = Bytes(20'000)}, "checkpoint");
  send_bursts(25, [&] {
    if (reader.receive()) checkpoint.send({piece_});
  });
  EXPECT_GT(checkpoint.queued().messages, 1200);
  EXPECT_EQ(bursts().expected_size, Bytes(megabyte_.size()));
  EXPECT_LT(bursts().last_time, 20ms);
}

TEST_F(Bursts, LendNoWeightToAStreamInTheBackground) {
  b.open_sink();
  SendStream& checkpoint = a.open_sender(c_, {}, "checkpoint");
  for (int i = 0; i < 100; ++i) checkpoint.send({megabyte_});
  send_bursts(15);
  c_.open_sink({}, "checkpoint");
  double most = 0;
  send_bursts(5, [&] {
    for (const FlowStatistics& flow : a.transport->statistics().flows) {
      if (flow.peer == c_.host.address()) most = std::max(most, flow.weight);
    }
  });
  EXPECT_GT(checkpoint.unreceived(), Bytes());
  EXPECT_GT(most, 0.4);
  EXPECT_LE(most, 1);
}

TEST_F(Bursts, IncludeTheWaitForALateReceiver) {
  ReceiveStream& reader = b.open_receiver({.window = Bytes(0)});
  std::vector<std::byte> buffer(megabyte_.size());
  a.transport->declare_burst(Bytes(megabyte_.size()));
  gradients_.send({megabyte_});
  bed.run_for(2s);
  reader.post(buffer);
  bed.run_for(100ms);
  EXPECT_EQ(bursts().completed, 1);
  EXPECT_NEAR(to_seconds(bursts().last_time), 2.01, 0.01);
}

class Splits : public testing::Test, protected TwoMachines {
 protected:
  Splits() {
    a.policy = Policy::fair;
    a.restart();
  }

  SendStream& queue(const std::string& name, size_t size, FlowSplit split) {
    SendStream& stream = a.open_sender(b, {}, name);
    stream.set_split(split);
    stream.send({std::span(data_).first(size)});
    return stream;
  }
  double weight_after(Duration time) {
    bed.run_for(time);
    return a.transport->statistics().flows.at(0).weight;
  }

  const std::vector<std::byte> data_ = random_bytes(10'000'000);
};

TEST_F(Splits, ASmallPartDoesNotLowerTheBidOfAnotherStreamToThatPeer) {
  b.open_sink({}, "whole");
  b.open_sink({}, "part");
  const SendStream& whole = queue("whole", data_.size(), {});
  const double alone = weight_after(5ms);
  const SendStream& part = queue("part", 1'000'000, {.part = 0.001});
  while (whole.unreceived() > Bytes(1'000'000)) ASSERT_GT(weight_after(100us), alone / 2);
  EXPECT_EQ(part.unreceived(), Bytes());
}

TEST_F(Splits, APartHasItsOwnBidAgainOnceTheOtherStreamHasDrained) {
  b.open_sink({}, "whole");
  b.open_sink({}, "part");
  queue("part", data_.size(), {.part = 0.1});
  const double alone = weight_after(5ms);
  const SendStream& whole = queue("whole", 1'000'000, {});
  EXPECT_GT(weight_after(5ms), 5 * alone);
  bed.run_until([&] { return whole.unreceived() == Bytes(); });
  EXPECT_LT(weight_after(2ms), 2 * alone);
}

TEST_F(Splits, AStreamWhoseReceiverIsAbsentBuysNoBid) {
  b.open_sink({}, "part");
  queue("whole", data_.size(), {});
  bed.run_for(3s);
  queue("part", data_.size(), {.part = 0.1});
  EXPECT_LT(weight_after(5ms), 0.2);
}

TEST(AnAbortedStream, BuysItsEndpointNoRate) {
  TwoMachines two;
  two.a.stated_rate = {};
  two.a.policy = Policy::fair;
  two.a.restart();
  const std::vector<std::byte> message = random_bytes(4'000'000);
  SendStream& kept = two.a.open_sender(two.b);
  SendStream& aborted = two.a.open_sender(two.b, {}, "aborted");
  two.b.open_sink();
  two.b.open_sink({}, "aborted");
  for (int i = 0; i < 1000; ++i) aborted.send({message});
  two.bed.run_for(100ms);
  aborted.abort("no longer wanted");
  kept.send({message});
  two.bed.run_for(3ms);
  EXPECT_LT(two.a.transport->statistics().flows[0].rate, Machine::kRate * 4);
}

}  // namespace
}  // namespace taketurns
