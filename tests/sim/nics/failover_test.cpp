// NICs that fail and come back, at either end.
#include <gmock/gmock.h>

#include "nics/nic_rig.h"
#include "path/rail_balance.h"
#include "support/known_fault.h"
#include "wire/address_list.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

using Fault = NicRig::Fault;
using Node = NicRig::Node;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kScale = 0.05;
constexpr Duration kLongestStall = 250ms;
constexpr double kBothInUse = 1.6;

class Failover : public testing::TestWithParam<std::tuple<Fault, bool, bool>> {
 protected:
  const Fault fault = std::get<0>(GetParam());
  const NicRig::Nics nics = std::get<1>(GetParam()) ? NicRig::rails(2) : NicRig::Nics(2);
  NicRig rig{1, kScale};
  Node& from = rig.add_node(nics);
  Node& to = rig.add_node(nics);
  Node& victim = std::get<2>(GetParam()) ? from : to;
};

TEST_P(Failover, CostsBulkDataOnlyThatNicAndIsLoggedOnce) {
  NicRig::Transfer& transfer = rig.transfer(from, to);
  rig.run_for(300ms);
  for (const NicIndex nic : {0, 1}) {
    const size_t logged = from.nic_events().size();
    rig.set(victim, nic, fault);
    EXPECT_LT(rig.stall_of(transfer, 500ms), kLongestStall);
    EXPECT_GT(rig.gigabits_of(transfer, 1s), 0.9);
    EXPECT_THAT(from.nic_events(), testing::SizeIs(logged + 1));
    rig.set(victim, nic, Fault::none);
    EXPECT_LT(rig.stall_of(transfer, 1s), kLongestStall);
    EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
    EXPECT_THAT(from.nic_events(), testing::SizeIs(logged + 2));
  }
}

TEST_P(Failover, HardlyDelaysSmallMessages) {
  constexpr Duration kInterval = 30ms;
  NicRig::Transfer& transfer = rig.transfer(from, to, {}, kInterval);
  rig.run_for(300ms);
  for (const NicIndex nic : {0, 1, 0}) {
    rig.set(victim, nic, fault);
    EXPECT_LT(rig.stall_of(transfer, 15s), kInterval + kLongestStall);
    rig.set(victim, nic, Fault::none);
  }
}

TEST_P(Failover, LosesNoReplyToNotes) {
  int replies = 0;
  std::vector<std::byte> note(8);
  to.host.run([&] { to.core->set_note_handlers({[&](const Address&, ByteSpan) { return note; }, {}}); });
  from.host.run([&] {
    from.core->set_note_handlers(
        {[&](const Address&, ByteSpan) { return note; }, [&](const Address&, ByteSpan) { ++replies; }});
  });
  for (int round = 0; round < 40; ++round) {
    if (round % 5 == 1) {
      rig.set(victim, 1 - round / 5 % 2, Fault::none);
      rig.set(victim, round / 5 % 2, fault);
    }
    replies = 0;
    from.host.run([&] { from.core->send_note(to.host.address(), {}, note); });
    rig.run_for(kLongestStall);
    EXPECT_GT(replies, 0) << round;
  }
}

TEST_P(Failover, ThatFlapsNeverStallsTheFlow) {
  NicRig::Transfer& transfer = rig.transfer(from, to);
  rig.run_for(100ms);
  Random random(1);
  for (int flap = 0; flap < 60; ++flap) {
    rig.set(victim, 0, flap % 2 == 0 ? fault : Fault::none);
    EXPECT_LT(rig.stall_of(transfer, random.up_to(flap < 40 ? 30ms : 400ms)), kLongestStall);
  }
  rig.run_for(1s);
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
}

TEST_P(Failover, OfTheFirstNicBeforeTheStartDelaysNothing) {
  rig.set(victim, 0, fault);
  NicRig::Transfer& transfer = rig.transfer(from, to, to.host.addresses());
  EXPECT_LT(rig.stall_of(transfer, 5s), kLongestStall);
  rig.set(victim, 0, Fault::none);
  rig.run_for(3s);
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
  EXPECT_THAT(from.nic_events(), testing::SizeIs(2));
}

TEST_P(Failover, LetsARestartedPeerBeFoundAtItsOtherAddress) {
  rig.transfer(from, to, {}, 30ms);
  rig.run_for(100ms);
  from.host.run([&] { from.streams->clear(); });
  rig.run_for(80s);
  ASSERT_THAT(from.statistics().flows, testing::IsEmpty());
  rig.set(victim, 0, fault);
  rig.restart(to);
  EXPECT_LT(rig.stall_of(rig.transfer(from, to), 1s), kLongestStall);
}

INSTANTIATE_TEST_SUITE_P(Nics, Failover,
                         testing::Combine(testing::Values(Fault::down, Fault::no_address, Fault::drops_all,
                                                          Fault::drops_sent, Fault::drops_received),
                                          testing::Bool(), testing::Bool()));

class TwoHosts : public testing::Test {
 protected:
  NicRig rig{1, kScale};
};

TEST_F(TwoHosts, OnOneSubnetGoOnWithAnyOneNicEach) {
  Node& from = rig.add_node(NicRig::Nics(8));
  Node& to = rig.add_node(NicRig::Nics(8));
  NicRig::Transfer& transfer = rig.transfer(from, to);
  rig.run_for(100ms);
  for (NicIndex nic = 0; nic < 8; ++nic) {
    if (nic != 2) rig.set(from, nic, Fault::drops_all);
    EXPECT_LT(rig.stall_of(transfer, 500ms), 500ms);
    if (nic != 6) rig.set(to, nic, Fault::drops_all);
    EXPECT_LT(rig.stall_of(transfer, 500ms), 500ms);
  }
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), 0.9);
}

TEST_F(TwoHosts, KeepMostOfAGoodNicsRateBesideABadOne) {
  for (const Impairment& fault : {Impairment{.loss = 0.02},
                                  {.loss = 0.3},
                                  {.loss = 0.9},
                                  {.delay = 100ms},
                                  {.rate = Rate::bits_per_second(1e6)}}) {
    Node& from = rig.add_node(NicRig::rails(2));
    NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(NicRig::rails(2)));
    rig.run_for(100ms);
    rig.impair(from, 0, fault, fault);
    EXPECT_LT(rig.stall_of(transfer, 1s), kLongestStall) << fault.loss;
    EXPECT_GT(rig.gigabits_of(transfer, 1s), 0.8) << fault.loss << ' ' << to_string(fault.delay);
    from.host.kill();
  }
}

TEST_F(TwoHosts, KeepTheRateOfAGoodNicBesideOneThatPassesOnlyProbes) {
  Node& from = rig.add_node(NicRig::rails(2));
  NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(NicRig::rails(2)));
  rig.run_for(100ms);
  rig.filter = [&](const sim::Datagram& packet) { return packet.from != from.nics[0] || packet.bytes.size() < 200; };
  EXPECT_LT(rig.stall_of(transfer, 1s), kLongestStall);
  EXPECT_GT(rig.gigabits_of(transfer, 2s), 0.9);
}

/// The receiver's NICs take turns to drop what exceeds a limit. The parameters say whether the messages are urgent,
/// their size, and whether the NICs are on rails.
class NarrowNic : public testing::TestWithParam<std::tuple<bool, size_t, bool>> {
 protected:
  NarrowNic() {
    rig.sender_options.urgent = std::get<0>(GetParam());
    rig.small_size = std::get<1>(GetParam());
    rig.filter = [this](const sim::Datagram& packet) {
      return packet.bytes.size() <= limit || !(faulty.contains(packet.from) || faulty.contains(packet.to));
    };
  }

  void spare_only(NicIndex nic) {
    faulty = {to.nics.begin(), to.nics.end()};
    faulty.erase(to.nics[nic]);
  }

  const NicRig::Nics nics = std::get<2>(GetParam()) ? NicRig::rails(3) : NicRig::Nics(2);
  NicRig rig{1, kScale};
  Node& from = rig.add_node(nics);
  Node& to = rig.add_node(nics);
  size_t limit = 372;
  std::set<sim::HostId> faulty;
};

TEST_P(NarrowNic, HardlyDelaysMessages) {
  NicRig::Transfer& transfer = rig.transfer(from, to, {}, 30ms);
  for (NicIndex turn = 0; turn < 8; ++turn) {
    rig.run_for(700ms);
    spare_only(turn % nics.size());
    EXPECT_LT(rig.stall_of(transfer, 2s), 30ms + kLongestStall) << int{turn};
    faulty.clear();
  }
}

TEST_P(NarrowNic, DoesNotSilenceTheHeartbeatsOfManyStreams) {
  std::vector<SendStream*> senders(60);
  for (SendStream*& sender : senders) sender = rig.transfer(from, to, {}, 1h).sender;
  limit = 200;
  for (NicIndex turn = 0; turn < 4; ++turn) {
    rig.run_for(2s);
    spare_only(turn % nics.size());
    rig.run_for(5s);
    EXPECT_EQ(std::ranges::count(senders, StreamState::flowing, &Stream::state), senders.size()) << int{turn};
    faulty.clear();
  }
}

INSTANTIATE_TEST_SUITE_P(Nics, NarrowNic,
                         testing::Combine(testing::Bool(), testing::Values(450, 3000, 10'000), testing::Bool()));

TEST_F(TwoHosts, LeaveANicThatDropsOnlyLargeReplies) {
  for (const Duration interval : {Duration{}, Duration{1h}}) {
    Node& from = rig.add_node(NicRig::rails(2));
    Node& to = rig.add_node(NicRig::rails(2));
    rig.transfer(from, to, {}, interval);
    std::vector<SendStream*> senders(60);
    for (SendStream*& sender : senders) sender = rig.transfer(from, to, {}, 1h).sender;
    for (const size_t limit : {80, 400}) {
      for (const sim::HostId nic : to.nics) {
        rig.run_for(1s);
        rig.filter = [=](const sim::Datagram& packet) { return packet.from != nic || packet.bytes.size() <= limit; };
        for (const Time end = rig.now() + 3s; rig.now() < end; rig.run_for(100ms))
          ASSERT_EQ(std::ranges::count(senders, StreamState::flowing, &Stream::state), senders.size()) << limit;
        rig.filter = nullptr;
      }
    }
    from.host.kill();
  }
}

TEST_F(TwoHosts, WithSixteenNicsFindTheOnlyPairThatWorks) {
  for (const NicIndex spared : {1, 8, 12}) {
    Node& from = rig.add_node(NicRig::Nics(16));
    Node& to = rig.add_node(NicRig::Nics(16));
    NicRig::Transfer& transfer = rig.transfer(from, to, {}, 30ms);
    rig.run_for(500ms);
    for (NicIndex nic = 0; nic < 16; ++nic) {
      if (nic != 2) rig.set(from, nic, Fault::drops_all);
      if (nic != spared) rig.set(to, nic, Fault::drops_all);
    }
    EXPECT_LT(rig.stall_of(transfer, 5s), 3s);
    rig.restart(to);
    const NicRig::Transfer& next = rig.transfer(from, to, {}, 30ms);
    rig.run_for(20s);
    EXPECT_GT(next.received, Bytes());
  }
}

TEST_F(TwoHosts, OfVeryUnlikeNicsHardlyPauseWhenTheFastOneFails) {
  const NicRig::Nics nics{{40, 0}, {1, 1}};
  Node& from = rig.add_node(nics, false);
  NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(nics, false));
  rig.run_for(1s);
  rig.set(from, 0, Fault::drops_all);
  EXPECT_LT(rig.stall_of(transfer, 1s), kLongestStall);
}

TEST(Nics, FloodNoSlowOneWhenAFastOneFails) {
  for (const double slow : {0.1, 1.0}) {
    NicRig rig;
    const NicRig::Nics nics{{10, 0}, {slow, 1}};
    Node& from = rig.add_node(nics, false);
    NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(nics, false));
    rig.run_for(200ms);
    rig.set(from, 0, Fault::drops_sent);
    rig.run_for(50ms);
    EXPECT_GT(rig.gigabits_of(transfer, 300ms), 0.9 * slow);
  }
}

TEST_F(TwoHosts, OpenBugNicsThatEachWorkInOneDirectionCarryNothing) {
  Node& from = rig.add_node(NicRig::Nics(2));
  NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(NicRig::Nics(2)));
  rig.run_for(300ms);
  rig.set(from, 0, Fault::drops_sent);
  rig.set(from, 1, Fault::drops_received);
  expect_known_fault(rig.stall_of(transfer, 2s) >= kLongestStall, "the flow stalls");
}

// A session's first timing may be that of a probe on such a rail.
TEST(RailBalance, HasAMeanQueueForARailThatWasNeverUsed) {
  RailBalance balance;
  EXPECT_EQ(balance.mean_queue(3, 1s), 1s);
}

TEST_F(TwoHosts, CallANicSilentWhileItPassesNoFullPackets) {
  Node& from = rig.add_node(NicRig::rails(2));
  const NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(NicRig::rails(2)));
  rig.run_for(100ms);
  rig.filter = [&](const sim::Datagram& packet) { return packet.from != from.nics[0] || packet.bytes.size() < 400; };
  rig.run_for(5s);
  EXPECT_EQ(from.statistics().nics[0].state, NicState::silent);
  rig.filter = nullptr;
  rig.run_for(1s);
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
  EXPECT_THAT(from.nic_events(), testing::SizeIs(2));
}

TEST_F(TwoHosts, UseANicWhoseMtuHasFallenSilently) {
  Node& from = rig.add_node(NicRig::rails(2));
  const NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(NicRig::rails(2)));
  rig.run_for(100ms);
  rig.filter = [&](const sim::Datagram& packet) { return packet.from != from.nics[0] || packet.bytes.size() < 1000; };
  rig.run_for(3s);
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
}

TEST_F(TwoHosts, BlameNoNicForAPause) {
  Node& from = rig.add_node(NicRig::Nics(2));
  Node& to = rig.add_node(NicRig::Nics(2));
  const NicRig::Transfer& transfer = rig.transfer(from, to);
  for (Node* node : {&to, &from}) {
    rig.run_for(200ms);
    node->host.pause();
    rig.run_for(3s);
    node->host.resume();
  }
  rig.run_for(500ms);
  EXPECT_GT(rig.gigabits_of(transfer, 500ms), kBothInUse);
  EXPECT_THAT(from.nic_events(), testing::IsEmpty());
}

TEST_F(TwoHosts, AmongManyLogWhoseNicHasFailed) {
  Node& hub = rig.add_node(NicRig::rails(2));
  std::vector<Node*> peers(6);
  for (Node*& peer : peers) rig.transfer(hub, *(peer = &rig.add_node(NicRig::rails(2))));
  for (Node* victim : {&hub, peers[3]}) {
    rig.run_for(1s);
    rig.set(*victim, 1, Fault::drops_all);
    rig.run_for(1s);
    EXPECT_EQ(hub.statistics().nics[1].state, victim == &hub ? NicState::silent : NicState::up);
    rig.set(*victim, 1, Fault::none);
  }
  rig.run_for(1s);
  const std::string address = to_string(sim::address_of(peers[3]->nics[1], 7000));
  EXPECT_THAT(hub.nic_events(),
              ElementsAre(HasSubstr("eth1 gets no answer"), HasSubstr("eth1 is answered again"),
                          HasSubstr(address + " does not answer"), HasSubstr(address + " answers again")));
}

TEST_F(TwoHosts, SendOnlyAFewSmallProbesToAListedAddressThatDoesNotEcho) {
  Node& from = rig.add_node(NicRig::rails(2));
  Node& to = rig.add_node(NicRig::rails(2));
  size_t bytes = 0;
  rig.filter = [&](const sim::Datagram& packet) {
    bytes += packet.to == to.nics[1] ? packet.bytes.size() : 0;
    // The probes arrive, so the other rail's Acks cover them, as those of a lying peer could.
    return packet.from != to.nics[1];
  };
  EXPECT_GT(rig.gigabits_of(rig.transfer(from, to), 10s), 0.9);
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(0), testing::Lt(1000)));
}

TEST_F(TwoHosts, DoNotTakeAnotherWorkerAtTheSecondAddressForThePeer) {
  Node& from = rig.add_node(NicRig::rails(2));
  Node& to = rig.add_node(NicRig::rails(2));
  Node& stranger = rig.add_node(NicRig::rails(2));
  rig.transfer(from, to, {}, 30ms);
  rig.run_for(100ms);
  to.host.kill();
  std::set<uint8_t> answers;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.from == stranger.nics[1]) answers.insert(static_cast<uint8_t>(packet.bytes[0]));
    if (packet.to == to.nics[1]) rig.redirect(packet, stranger.nics[1]);
    return true;
  };
  rig.run_for(2s);
  EXPECT_THAT(answers, ElementsAre(kind::kChallenge));
}

TEST(AddressList, HoldsOnlyOtherHostsAtTheDialledPort) {
  AddressList list;
  for (const char* text : {"127.0.0.1:1", "0.0.0.0:1", "224.0.0.1:1", "255.255.255.255:1", "[::1]:1", "[::]:1",
                           "[ff02::1]:1", "10.0.0.1:53", "10.0.0.1:54", "[fd00::1]:53"})
    list.push_back({3, Address::resolve(text)});
  const NicAddress first{3, Address::resolve("10.0.0.1:7000")};
  std::vector<std::byte> bytes = encode_addresses(list, 500);
  EXPECT_THAT(decode_addresses(bytes, 7000), ElementsAre(first, NicAddress{3, Address::resolve("[fd00::1]:7000")}));
  bytes.pop_back();
  EXPECT_THAT(decode_addresses(bytes, 7000), ElementsAre(first));
}

TEST(Nics, KeepNoSessionThatAPathHasReflected) {
  NicRig rig;
  NicRig::Node& from = rig.add_node(NicRig::Nics(2));
  NicRig::Node& to = rig.add_node(NicRig::Nics(2));
  const Time end = rig.now() + 300ms;
  rig.filter = [&](sim::Datagram packet) {
    if (packet.to != to.nics[0] || rig.now() > end) return true;
    const sim::HostId source = std::exchange(packet.from, packet.to);
    rig.redirect(packet, source);
    return false;
  };
  const NicRig::Transfer& transfer = rig.transfer(from, to, {}, 10ms);
  rig.run_for(3s);
  EXPECT_GT(transfer.received, Bytes());
}

// A hidden relay makes the third endpoint's packets come from the dialled address.
TEST(Nics, KeepNoSessionThatAPathHasRelayedToAThirdEndpoint) {
  for (const bool is_hidden : {false, true}) {
    NicRig rig;
    NicRig::Node& from = rig.add_node(NicRig::Nics(2));
    NicRig::Node& to = rig.add_node(NicRig::Nics(2));
    const NicRig::Node& other = rig.add_node(NicRig::Nics(2));
    const Time end = rig.now() + 300ms;
    rig.filter = [&](sim::Datagram packet) {
      const bool is_answer = is_hidden && packet.from == other.nics[0];
      if ((packet.to != to.nics[0] && !is_answer) || rig.now() > end) return true;
      if (is_answer) packet.from = to.nics[0];
      rig.redirect(packet, is_answer ? packet.to : other.nics[0]);
      return false;
    };
    const NicRig::Transfer& transfer = rig.transfer(from, to, {}, 10ms);
    rig.run_for(3s);
    EXPECT_GT(transfer.received, Bytes()) << is_hidden;
  }
}

TEST(Nics, KeepNoSessionWithAnEndpointThatHellosWereReplayedTo) {
  NicRig rig;
  NicRig::Node& from = rig.add_node(NicRig::Nics(2));
  NicRig::Node& to = rig.add_node(NicRig::Nics(2));
  const NicRig::Node& other = rig.add_node(NicRig::Nics(2));
  const Time end = rig.now() + 20ms;
  rig.filter = [&](const sim::Datagram& packet) {
    if (packet.to != to.nics[0] || rig.now() > end) return true;
    if (static_cast<uint8_t>(packet.bytes[0]) == kind::kHello) rig.redirect(packet, other.nics[0]);
    return false;
  };
  const NicRig::Transfer& transfer = rig.transfer(from, to, {}, 10ms);
  rig.run_for(2s);
  EXPECT_GT(transfer.received, Bytes());
}

}  // namespace
}  // namespace taketurns
