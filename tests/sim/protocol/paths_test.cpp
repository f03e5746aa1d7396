// Flows over several paths that are unlike, or dead.
#include <set>

#include "context/port_table.h"
#include "protocol/spine_rig.h"
#include "support/known_fault.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

constexpr Rate kGigabit = Rate::bits_per_second(1e9);

/// The parameter seeds the switches' hash.
class Paths : public testing::TestWithParam<uint64_t> {
 protected:
  /// The time of a flow's second burst.
  static Duration burst_time(const std::vector<Spine>& spines, Rate nic_rate, int megabytes, int paths) {
    SpineRig rig(spines, nic_rate, GetParam());
    const SpineRig::Link link = rig.connect_new_pair(paths);
    rig.deliver(link, megabytes);
    rig.run_for(50ms);
    const Bytes resent = link.from.flow().retransmitted;
    const Duration time = rig.deliver(link, megabytes);
    EXPECT_LT(link.from.flow().retransmitted - resent, Bytes(megabytes * 10'000));
    return time;
  }

  SpineRig rig{std::vector<Spine>(4), kGigabit, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Hashes, Paths, testing::Range<uint64_t>(0, 6));

TEST_P(Paths, TogetherCarryMoreThanOne) {
  const Spine quarter{kGigabit / 4};
  EXPECT_LT(burst_time({4, quarter}, kGigabit, 20, 0), burst_time({quarter}, kGigabit, 20, 1) / 3);
}

TEST_P(Paths, OfUnlikeRatesAreNearlyAsGoodAsTheBest) {
  EXPECT_LT(burst_time({{}, {kGigabit / 10}, {kGigabit / 100}}, kGigabit, 20, 0),
            burst_time({{}}, kGigabit, 20, 1) * 1.03);
}

TEST_P(Paths, ThatDifferBy5MillisecondsAt100GigabitsAreNearlyAsGoodAsTheBest) {
  const Rate nic = kGigabit * 100;
  for (const Rate rate : {nic, nic / 2}) {
    const Spine shorter{rate, 10us};
    EXPECT_LT(burst_time({shorter, {rate, 5010us}}, nic, 500, 0), burst_time({shorter}, nic, 500, 1) * 1.05)
        << to_string(rate);
  }
}

TEST_P(Paths, BuyNoLargerShareOfOneLink) {
  // The flow that comes second meets a standing queue.
  const auto megabytes_in_a_second = [](int paths) {
    SpineRig one_link({Spine()});
    const std::array links{one_link.connect_new_pair(paths), one_link.connect_new_pair(1)};
    one_link.run_for(100ms);
    for (const uint64_t index : {GetParam() % 2, 1 - GetParam() % 2}) {
      SpineRig::queue(links[index], 200);
      one_link.run_for(20ms * GetParam());
    }
    const uint64_t before = links[0].received;
    one_link.run_for(1s);
    return links[0].received - before;
  };
  EXPECT_NEAR(megabytes_in_a_second(32), megabytes_in_a_second(1), 3);
}

TEST_P(Paths, ThatWereAlikeAreAllUsedAgainOnceOthersComeToThem) {
  const SpineRig::Link first = rig.connect_new_pair();
  std::set<uint16_t> ports;
  const auto ports_of_a_burst = [&](int megabytes) {
    ports.clear();
    rig.deliver(first, megabytes);
    return ports.size();
  };
  std::set<size_t> busy_spines;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0 && packet.bytes.size() > 1000) ports.insert(packet.from_port);
    if (packet.from != 0 && packet.bytes.size() > 1000) busy_spines.insert(rig.spine_of(packet));
    return true;
  };
  rig.deliver(first, 40);
  EXPECT_LE(ports_of_a_burst(5), 3U);
  // Each spine gets one neighbour, since a flow rightly keeps to the few ports of an emptier one.
  while (busy_spines.size() < 4) {
    const size_t before = busy_spines.size();
    const SpineRig::Link other = rig.connect_new_pair(1);
    rig.deliver(other, 1, 2000);
    if (busy_spines.size() > before) SpineRig::queue(other, 100);
  }
  rig.deliver(first, 5);
  EXPECT_GE(ports_of_a_burst(20), 8U);
}

TEST_P(Paths, ThatWereAlikeAreAllUsedAgainUnlessOneStaysFree) {
  const SpineRig::Link first = rig.connect_new_pair();
  std::set<uint16_t> ports;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0 && packet.bytes.size() > 1000) ports.insert(packet.from_port);
    return true;
  };
  rig.deliver(first, 40);
  const Duration alone = rig.deliver(first, 20);
  for (int other = 0; other < 4; ++other) SpineRig::queue(rig.connect_new_pair(1), 100);
  rig.deliver(first, 5);
  ports.clear();
  const Duration time = rig.deliver(first, 20);
  EXPECT_TRUE(ports.size() >= 8 || time < alone * 1.05) << ports.size() << " ports took " << to_string(time);
}

TEST_P(Paths, HandshakesBarriersAndHeartbeatsSurviveEachDeadOneInEitherDirection) {
  size_t dead = 0;
  sim::HostId dead_from = 0;
  rig.filter = [&](const sim::Datagram& packet) { return packet.from != dead_from || rig.spine_of(packet) != dead; };
  SpineRig::Process& from = rig.add_process();
  const SpineRig::Link barriers = rig.connect(from, rig.add_process(), true);
  EXPECT_LT(rig.deliver(barriers, 1, 8), 100ms);
  for (dead_from = 0; dead_from < 2; ++dead_from) {
    for (dead = 0; dead < 4; ++dead) EXPECT_LT(rig.deliver(barriers, 1, 8), 50ms);
    for (dead = 0; dead < 4; ++dead) {
      rig.run_for(900ms);
      EXPECT_EQ(barriers.sender.state(), StreamState::flowing);
    }
  }
}

TEST_P(Paths, DeadOnesShowAndAreUsedAgainOnceRepaired) {
  const SpineRig::Link link = rig.connect_new_pair();
  const Duration sound = rig.deliver(link, 50);
  rig.filter = [&](const sim::Datagram& packet) { return rig.spine_of(packet) != 0; };
  EXPECT_LT(rig.deliver(link, 50), sound * 1.2);
  rig.deliver(link, 150);
  const int silent = link.from.flow().silent_paths;
  EXPECT_GE(silent, 7) << "it takes 7 of 16 ports, there or back";
  EXPECT_LT(rig.deliver(link, 1000), sound * 20 * 1.03);
  double all = 0;
  double repaired = 0;
  rig.filter = [&](const sim::Datagram& packet) {
    all += packet.from == 0;
    repaired += packet.from == 0 && rig.spine_of(packet) == 0;
    return true;
  };
  rig.deliver(link, 200);
  EXPECT_EQ(link.from.flow().silent_paths, 0);
  all = repaired = 0;
  rig.deliver(link, 200);
  EXPECT_GT(repaired / all, 0.05);
}

TEST_P(Paths, PortsAreReplacedWhileMostAreDead) {
  const SpineRig::Link link = rig.connect_new_pair();
  rig.deliver(link, 50);
  rig.filter = [&](const sim::Datagram& packet) { return rig.spine_of(packet) > 1; };
  rig.deliver(link, 100);
  const int silent = link.from.flow().silent_paths;
  EXPECT_GT(silent, 16);
  rig.deliver(link, 2000);
  EXPECT_LT(link.from.flow().silent_paths, silent);
}

TEST_P(Paths, AFlowWhoseFewPortsAreAllDeadSoonFindsAnother) {
  for (const int paths : {2, 4, 8}) {
    SpineRig few(std::vector<Spine>(2), kGigabit, GetParam());
    const SpineRig::Link link = few.connect_new_pair(paths);
    std::set<uint16_t> dead;
    bool is_cut = false;
    // The ports in use die, and so do the next twelve.
    few.filter = [&](const sim::Datagram& packet) {
      if (packet.from != 0) return true;
      if (!is_cut || std::ssize(dead) < paths + 12) dead.insert(packet.from_port);
      return !is_cut || !dead.contains(packet.from_port);
    };
    few.deliver(link, 20);
    is_cut = true;
    EXPECT_LT(few.deliver(link, 1), 2s) << paths;
  }
}

TEST_P(Paths, ASilentPeerDoesNotKeepTakingAnotherFlowsOnlyPort) {
  SpineRig::Process& from = rig.add_process(2);
  const SpineRig::Link live = rig.connect(from, rig.add_process());
  const SpineRig::Link silent = rig.connect(from, rig.add_process());
  rig.deliver(live, 20);
  rig.deliver(silent, 1, 100);
  std::set<uint16_t> ports;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0) ports.insert(packet.from_port);
    return packet.to != 2 && !(packet.from == 0 && packet.from_port == from.host.address().port);
  };
  SpineRig::queue(silent, 1, 100);
  for (const Time end = rig.now() + 3s; rig.now() < end; rig.run_for(10ms)) rig.deliver(live, 1, 100);
  EXPECT_LE(ports.size(), 8) << "its Hellos still take a fresh one now and then";
}

TEST_P(Paths, AFlowWithFewPortsOpensNoMoreThanUsualForADeadPeer) {
  const SpineRig::Link link = rig.connect_new_pair(4);
  rig.deliver(link, 20);
  std::set<uint16_t> ports;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0) ports.insert(packet.from_port);
    return false;
  };
  EXPECT_EQ(rig.deliver(link, 1), kForever);
  EXPECT_LE(ports.size(), 32 + 2 * 10) << "two kinds of replacement each take one a second";
}

TEST_P(Paths, OneWithASmallerMtuIsLeftOut) {
  const SpineRig::Link link = rig.connect_new_pair();
  const Duration sound = rig.deliver(link, 100);
  rig.filter = [&](const sim::Datagram& packet) { return rig.spine_of(packet) != 0 || packet.bytes.size() < 1300; };
  rig.deliver(link, 50);
  const Bytes resent = link.from.flow().retransmitted;
  EXPECT_LT(rig.deliver(link, 100), sound * 1.05);
  EXPECT_LT(link.from.flow().retransmitted - resent, Bytes(1'000'000));
}

TEST(Ports, ForManyPeersStayWithinTheBudget) {
  constexpr int kPeers = 128;
  SpineRig rig({Spine()});
  std::set<std::pair<uint16_t, sim::HostId>> pairs;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0) pairs.emplace(packet.from_port, packet.to);
    return true;
  };
  SpineRig::Process& hub = rig.add_process();
  std::vector<SpineRig::Link> links;
  links.reserve(kPeers);
  for (int peer = 0; peer < kPeers; ++peer) links.push_back(rig.connect(hub, rig.add_process()));
  for (const SpineRig::Link& link : links) SpineRig::queue(link, 1);
  rig.run_for(2s);
  for (const SpineRig::Link& link : links) EXPECT_EQ(link.received, 1);
  EXPECT_GT(pairs.size(), PortTable::kPairBudget / 2);
  EXPECT_LE(pairs.size(), PortTable::kPairBudget + kPeers);
}

TEST(Ports, OfOneAmongHundredsOfFlowsAreSoonFoundWhenItsShareDies) {
  SpineRig rig({Spine()});
  SpineRig::Process& hub = rig.add_process();
  const SpineRig::Link link = rig.connect(hub, rig.add_process());
  for (int peer = 0; peer < 300; ++peer) rig.connect(hub, rig.add_process());
  rig.deliver(link, 1, 100);
  std::set<uint16_t> dead;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.to == 1 && dead.size() < 6) dead.insert(packet.from_port);
    return packet.to != 1 || !dead.contains(packet.from_port);
  };
  EXPECT_LT(rig.deliver(link, 1, 100), 250ms);
}

/// With two ports, of which the first few that are tried after a long cut stay dead.
Duration stall_after_a_long_cut(size_t dead_ports) {
  SpineRig rig({Spine()});
  const SpineRig::Link link = rig.connect_new_pair(2);
  rig.deliver(link, 1);
  rig.filter = [](const sim::Datagram&) { return false; };
  SpineRig::queue(link, 1, 100);
  rig.run_for(10s);
  rig.filter = [dead_ports, dead = std::set<uint16_t>()](const sim::Datagram& packet) mutable {
    if (packet.from == 0 && dead.size() < dead_ports) dead.insert(packet.from_port);
    return packet.from != 0 || !dead.contains(packet.from_port);
  };
  return rig.deliver(link, 1, 100);
}

TEST(Ports, FewAreReplacedAtEachProbeAfterALongCut) {
  for (const int dead : {1, 2, 4, 6, 12}) EXPECT_LE(stall_after_a_long_cut(dead), 50ms * (dead + 1)) << dead;
}

TEST(Ports, OpenBugTwoTakeLongToPassSixDeadPaths) {
  const Duration stall = stall_after_a_long_cut(6);
  expect_known_fault(stall > 250ms, "data moves after " + to_string(stall));
}

// As when a NAT still leads every port that it has seen to the peer's old place.
TEST(Ports, AreFreshAfterASilence) {
  SpineRig rig({Spine()});
  const SpineRig::Link link = rig.connect_new_pair();
  std::set<uint16_t> seen;
  bool is_cut = false;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == 0) seen.insert(packet.from_port);
    return !is_cut;
  };
  rig.deliver(link, 5);
  is_cut = true;
  rig.run_for(10s);
  rig.filter = [&](const sim::Datagram& packet) { return packet.from != 0 || !seen.contains(packet.from_port); };
  EXPECT_LT(rig.deliver(link, 5), 6s);
}

TEST(Ports, CloseWhenIdle) {
  SpineRig rig({Spine()});
  const SpineRig::Link link = rig.connect_new_pair();
  std::set<uint16_t> seen;
  rig.filter = [&](const sim::Datagram& packet) {
    seen.insert(packet.from_port);
    return true;
  };
  rig.deliver(link, 5);
  ASSERT_EQ(seen.size(), 32);
  rig.run_for(130s);
  EXPECT_LE(link.from.flow().paths, 2);
  EXPECT_LT(rig.deliver(link, 5), 50ms);
  EXPECT_GE(seen.size(), 32 + 30);
}

TEST(Connecting, AnAbsentHostBacksOff) {
  SpineRig rig({Spine()});
  int hellos = 0;
  rig.filter = [&](const sim::Datagram&) { return ++hellos < 0; };
  const SpineRig::Link link = rig.connect_new_pair();
  rig.run_for(10s);
  hellos = 0;
  rig.run_for(10s);
  EXPECT_LT(hellos, 40);
  rig.filter = nullptr;
  rig.run_for(700ms);
  EXPECT_EQ(link.sender.state(), StreamState::flowing);
}

// A receiver that falls behind in an incast pauses most senders, and later sends each a grant in a reply of its own.
TEST(Replies, ThatCarryAGrantAreRepeated) {
  const auto longest_wait = [](bool loses_grants) {
    SpineRig rig({Spine{kGigabit * 100}}, kGigabit * 100);
    SpineRig::Process& hub = rig.add_process(0, Bytes(1 << 20));
    std::vector<SpineRig::Link> links;
    while (links.size() < 40) links.push_back(rig.connect(rig.add_process(1), hub));
    rig.run_for(10ms);
    std::set<sim::HostId> granted;
    rig.filter = [&](const sim::Datagram& packet) {
      const bool is_grant = packet.from == hub.host.id() && packet.bytes.size() <= kControlOverhead + 4;
      return !(is_grant && granted.insert(packet.to).second && loses_grants);
    };
    hub.host.pause();
    for (const SpineRig::Link& link : links) SpineRig::queue(link, 1);
    rig.run_for(2ms);
    hub.host.resume();
    const Time start = rig.now();
    for (const SpineRig::Link& link : links) rig.deliver(link, 0);
    EXPECT_GT(granted.size(), 10);
    return rig.now() - start;
  };
  EXPECT_LT(longest_wait(true), longest_wait(false) + 20ms);
}

TEST(Replies, AloneAreMarked) {
  SpineRig rig({Spine()});
  std::array<std::set<int>, 2> marks;
  rig.filter = [&](const sim::Datagram& packet) {
    marks[packet.bytes[0] == std::byte{kind::kReply}].insert(packet.dscp);
    return true;
  };
  rig.deliver(rig.connect_new_pair(), 1);
  EXPECT_THAT(marks[0], testing::ElementsAre(0));
  EXPECT_THAT(marks[1], testing::ElementsAre(Settings().ack_dscp));
}

}  // namespace
}  // namespace taketurns
