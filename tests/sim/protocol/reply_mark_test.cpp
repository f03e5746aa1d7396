// Networks that treat the acks' DSCP worse than plain traffic.
#include "protocol/spine_rig.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

/// The parameter seeds the switches' hash and the losses.
class MarkedReplies : public testing::TestWithParam<uint64_t> {
 protected:
  /// Four bursts of 40 ms each, with as much between them.
  Duration time_of_bursts() {
    Duration total{};
    for (int burst = 0; burst < 4; ++burst) {
      total += std::min<Duration>(rig.deliver(link, 5), 10s);
      rig.run_for(40ms);
    }
    return total;
  }

  /// Whether replies have the mark once the network has been mended.
  bool are_marked() {
    rig.filter = nullptr;
    rig.run_for(1s);
    bool has_mark = false;
    rig.filter = [&](const sim::Datagram& packet) { return has_mark |= packet.dscp != 0, true; };
    rig.deliver(link, 1);
    rig.filter = nullptr;
    return has_mark;
  }

  SpineRig rig{std::vector<Spine>(2), Rate::bits_per_second(1e9), GetParam()};
  SpineRig::Link link = rig.connect_new_pair();
};

INSTANTIATE_TEST_SUITE_P(Seeds, MarkedReplies, testing::Range<uint64_t>(0, 6));

TEST_P(MarkedReplies, LoseTheirMarkIfItIsDroppedFromTheStart) {
  rig.filter = [](const sim::Datagram& packet) { return packet.dscp == 0; };
  EXPECT_LT(rig.deliver(link, 1), 400ms);
  EXPECT_LT(time_of_bursts(), 220ms);
}

TEST_P(MarkedReplies, LoseTheirMarkIfItIsDroppedLaterAndThePathLosesOtherPacketsToo) {
  time_of_bursts();
  Random random(GetParam());
  rig.filter = [&](const sim::Datagram& packet) { return packet.dscp == 0 && !random.chance(0.2); };
  EXPECT_LT(rig.deliver(link, 1, 100'000), 5s);
  EXPECT_FALSE(are_marked());
}

TEST_P(MarkedReplies, LoseTheirMarkOnALongPathWithinSomeRoundTrips) {
  SpineRig far({Spine{.delay = 40ms}}, Rate::bits_per_second(1e9), GetParam());
  far.filter = [](const sim::Datagram& packet) { return packet.dscp == 0; };
  EXPECT_LT(far.deliver(far.connect_new_pair(), 1, 100), 2s);
}

TEST_P(MarkedReplies, LoseTheirMarkIfItIsPoliced) {
  for (const int each_second : {50, 500}) {
    const SpineRig::Link policed = rig.connect_new_pair();
    double tokens = 0;
    Time filled = rig.now() - 1s;
    rig.filter = [&](const sim::Datagram& packet) {
      if (packet.dscp == 0 || packet.to != policed.from.host.id()) return true;
      const std::chrono::duration<double> since = rig.now() - std::exchange(filled, rig.now());
      tokens = std::min(tokens + each_second * since.count(), 20.0);
      return tokens >= 1 && (--tokens, true);
    };
    for (const Time end = rig.now() + 2s; rig.now() < end; rig.run_for(40ms)) rig.deliver(policed, 5);
    const double left = tokens;
    EXPECT_LT(rig.deliver(policed, 5), 55ms) << each_second;
    EXPECT_EQ(tokens, left) << each_second;
    rig.filter = nullptr;
  }
}

TEST_P(MarkedReplies, KeepTheirMarkThroughCutsAndLoss) {
  time_of_bursts();
  SpineRig::queue(link, 20);
  for (const bool is_one_way : {false, true}) {
    rig.filter = [=](const sim::Datagram& packet) { return is_one_way && packet.bytes[0] != std::byte{kind::kReply}; };
    rig.run_for(400ms);
    rig.filter = nullptr;
    rig.run_for(100ms);
  }
  Random random(GetParam());
  rig.filter = [&](const sim::Datagram&) { return !random.chance(0.05); };
  for (const Time end = rig.now() + 5s; rig.now() < end;) ASSERT_LT(rig.deliver(link, 1), kForever);
  EXPECT_TRUE(are_marked());
}

TEST_P(MarkedReplies, KeepTheirMarkAmongManyFlowsThatLosePackets) {
  std::vector<SpineRig::Link> links;
  while (links.size() < 20) links.push_back(rig.connect_new_pair());
  Random random(GetParam());
  rig.filter = [&](const sim::Datagram&) { return !random.chance(0.25); };
  for (int step = 0; step < 1200; ++step, rig.run_for(50ms)) {
    for (const SpineRig::Link& each : links) SpineRig::queue(each, 1, 100);
  }
  rig.filter = nullptr;
  rig.run_for(5s);
  int plain_replies = 0;
  rig.filter = [&](const sim::Datagram& packet) {
    return plain_replies += packet.bytes[0] == std::byte{kind::kReply} && packet.dscp == 0 ? 1 : 0, true;
  };
  rig.run_for(1s);
  EXPECT_EQ(plain_replies, 0);
}

}  // namespace
}  // namespace taketurns
