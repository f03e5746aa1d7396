// A machine whose firewall admits only the pairs of ports that it has sent on.
#include <set>

#include "protocol/two_machines.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

/// The parameter says whether the machine behind the firewall also has a flow of its own to its peer.
class BehindAFirewall : public testing::TestWithParam<bool>, protected TwoMachines {
 protected:
  BehindAFirewall() {
    bed.filter = [this](const sim::Datagram& packet) {
      const bool is_outgoing = packet.from == b.host.id();
      const auto pair =
          is_outgoing ? std::pair(packet.from_port, packet.to_port) : std::pair(packet.to_port, packet.from_port);
      if (is_outgoing) opened.insert(pair);
      const bool is_dead = listening_pair_is_dead || (is_outgoing && its_way_out_is_dead);
      return opened.contains(pair) && !(is_dead && pair.first == pair.second);
    };
    if (!GetParam()) return;
    a.open_sink({}, "back");
    b.open_sender(a, {}, "back");
  }

  /// Invites as a group does, until a message has passed. Returns how long that took.
  Duration pass_a_message() {
    const Time began = bed.now();
    const size_t before = sink.messages.size();
    sender.send({messages[2]});
    while (sink.messages.size() == before && bed.now() - began < 10s) {
      const StreamState state = sink.stream->state();
      if (state != StreamState::flowing)
        b.transport->invite(a.host.address(), state == StreamState::opening ? "s" : "");
      bed.run_for(200ms);
    }
    return bed.now() - began;
  }

  std::set<std::pair<uint16_t, uint16_t>> opened;
  bool listening_pair_is_dead = false;
  bool its_way_out_is_dead = false;
  Sink& sink = b.open_sink();
  SendStream& sender = a.open_sender(b);
};

TEST_P(BehindAFirewall, NeedsOnlyTheListeningPortsWhileTheirPathWorks) {
  EXPECT_LE(pass_a_message(), 200ms);
  EXPECT_EQ(opened.size(), 1);
}

TEST_P(BehindAFirewall, IsReachedAfterThatPathHasDied) {
  pass_a_message();
  listening_pair_is_dead = true;
  EXPECT_LT(pass_a_message(), 2s);
  bed.run_for(5s);
  EXPECT_LE(pass_a_message(), 200ms);
}

TEST_P(BehindAFirewall, IsReachedIfThatPathNeverWorked) {
  listening_pair_is_dead = true;
  EXPECT_LT(pass_a_message(), 2s);
}

// The receiver lacks nothing, so its application sees no reason to invite.
TEST_P(BehindAFirewall, GetsItsAcksOutAfterOnlyTheirPathHasDied) {
  pass_a_message();
  its_way_out_is_dead = true;
  sender.send({messages[2]});
  EXPECT_LT(bed.run_until([&] { return sender.acknowledged().messages == 2; }), 2s);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAFlowBack, BehindAFirewall, testing::Bool());

class InvitedSender : public testing::Test, protected TwoMachines {};

TEST_F(InvitedSender, GoesOnToFurtherPortsWhileItsHellosAreLost) {
  std::set<uint16_t> tried;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.from != a.host.id()) return true;
    tried.insert(packet.from_port);
    return false;
  };
  a.open_sender(b);
  for (int round = 0; round < 15; ++round) {
    b.transport->invite(a.host.address(), "s");
    bed.run_for(200ms);
  }
  EXPECT_GE(tried.size(), 24);
}

TEST(InvitedSenderWithFewPorts, ReplacesThemIfAllAreDead) {
  for (const bool has_firewall : {false, true}) {
    Testbed bed;
    Machine& a = bed.add_machine();
    Machine& b = bed.add_machine();
    a.paths = 4;
    a.restart();
    std::set<uint16_t> dead;
    std::set<std::pair<uint16_t, uint16_t>> opened;
    const Time repair = bed.now() + 1500ms;
    bed.filter = [&](const sim::Datagram& packet) {
      if (packet.from == b.host.id()) return opened.emplace(packet.from_port, packet.to_port), true;
      if (has_firewall && !opened.contains({packet.to_port, packet.from_port})) return false;
      if (packet.to_port != b.host.address().port) return true;
      if (bed.now() < repair) dead.insert(packet.from_port);
      return !dead.contains(packet.from_port);
    };
    const Sink& sink = b.open_sink();
    a.open_sender(b);
    for (; bed.now() < repair + 2s; bed.run_for(200ms)) b.transport->invite(a.host.address(), "s");
    EXPECT_EQ(sink.stream->state(), StreamState::flowing) << has_firewall;
  }
}

class CountingCrypto : public Crypto {
 public:
  explicit CountingCrypto(size_t& hashes) : hashes_(hashes) {}

  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return real_->make_cipher(key); }
  Secret authenticate(const Secret& key, ByteSpan message) override {
    ++hashes_;
    return real_->authenticate(key, message);
  }
  void randomize(std::span<std::byte> bytes) override { real_->randomize(bytes); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return real_->extend_digest(digest, bytes); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t second_length) override {
    return real_->join_digests(first, second, second_length);
  }

 private:
  size_t& hashes_;
  const std::unique_ptr<Crypto> real_ = sim::make_seeded_crypto(Random(1));
};

TEST(Invitations, CostTheSameHoweverManyStreamsAreOpening) {
  constexpr int kStreams = 500;
  size_t hashes = 0;
  Testbed bed(std::make_unique<CountingCrypto>(hashes));
  Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
  for (int number = 0; number < kStreams; ++number) a.open_sender(b, {}, std::to_string(number));
  bed.run_for(100ms);
  hashes = 0;
  for (int number = 0; number < kStreams; ++number) b.transport->invite(a.host.address(), std::to_string(number));
  bed.run_for(100ms);
  EXPECT_LT(hashes, 10 * kStreams);
}

TEST(Invitations, ForThousandsOfStreamsAreFewAndNameEachInTheEnd) {
  constexpr size_t kStreams = 3000;
  Testbed bed;
  const Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
  size_t invitations = 0;
  bed.filter = [&](const sim::Datagram& packet) {
    if (packet.bytes[0] == std::byte{kind::kInvitation}) ++invitations;
    return true;
  };
  std::set<size_t> unnamed;
  for (size_t number = 0; number < kStreams; ++number) unnamed.insert(number);
  for (int round = 0; round < 300; ++round) {
    const size_t before = invitations;
    for (size_t number = 0; number < kStreams; ++number) {
      const size_t sent = invitations;
      b.transport->invite(a.host.address(), std::to_string(number));
      if (invitations > sent) unnamed.erase(number);
    }
    bed.run_for(200ms);
    ASSERT_LT(invitations - before, round == 0 ? kStreams / 2 : kStreams / 8);
  }
  EXPECT_TRUE(unnamed.empty());
}

}  // namespace
}  // namespace taketurns
