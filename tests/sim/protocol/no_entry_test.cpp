#include <malloc.h>

#include "protocol/two_machines.h"
#include "wire/session_keys.h"

namespace taketurns {
namespace {

class NoEntry : public testing::Test, protected TwoMachines {
 protected:
  struct Recorded {
    sim::Datagram envelope;
    std::vector<std::byte> bytes;
  };

  /// Records the delivery of all the messages.
  void SetUp() override {
    bed.filter = [&](const sim::Datagram& packet) {
      recording.push_back({packet, {packet.bytes.begin(), packet.bytes.end()}});
      return true;
    };
    send_all(*sender);
    bed.run_for(50ms);
    bed.filter = nullptr;
    ASSERT_EQ(sink->messages, messages);
  }

  /// Sends each recorded packet again, as `alter` leaves it, many times. Returns how much the heap grew.
  int64_t flood(const std::function<void(std::vector<std::byte>&)>& alter) {
    size_t heap = 0;
    for (int round = 0; round < 500; ++round) {
      if (round == 50) heap = mallinfo2().uordblks;
      for (Recorded packet : recording) {
        alter(packet.bytes);
        packet.envelope.from_port += round;
        bed.inject(packet.envelope, packet.bytes);
      }
      bed.run_for(1ms);
    }
    return static_cast<int64_t>(mallinfo2().uordblks - heap);
  }

  void expect_no_harm(int64_t heap_growth) {
    EXPECT_LT(heap_growth, 16'000);
    EXPECT_GT(b.transport->statistics().packets_rejected, 1000);
    EXPECT_EQ(sink->messages, messages);
    bool sent_another_hello = false;
    bed.filter = [&](const sim::Datagram& packet) {
      sent_another_hello |= packet.bytes[0] == std::byte{kind::kHello};
      return true;
    };
    sender->finish();
    EXPECT_TRUE(finishes(*sender, *sink));
    EXPECT_FALSE(sent_another_hello);
    bed.filter = nullptr;
  }

  Sink* sink = &b.open_sink(kDurable);
  SendStream* sender = &a.open_sender(b, kDurable);
  std::vector<Recorded> recording;
  Random random{1};
};

TEST_F(NoEntry, Replays) {
  expect_no_harm(flood([](std::vector<std::byte>&) {}));
}

TEST_F(NoEntry, CorruptedPacketsLeaveAPostedBufferAlonePastItsMessage) {
  std::vector<std::byte> buffer(100'000);
  ReceiveStream& receiver = b.open_receiver({}, "posted");
  receiver.post(buffer);
  bed.filter = [&](const sim::Datagram& packet) {
    for (size_t bit = 0; bit < 8 * std::min(packet.bytes.size(), sizeof(DataHeader)); ++bit) {
      std::vector<std::byte> corrupted(packet.bytes.begin(), packet.bytes.end());
      corrupted[bit / 8] ^= std::byte{1} << bit % 8;
      bed.inject(packet, corrupted);
    }
    return true;
  };
  std::vector<std::byte> expected = messages.back();
  a.open_sender(b, {}, "posted").send({messages.back()});
  ASSERT_NE(bed.run_until([&] { return receiver.receive().has_value(); }), kForever);
  bed.filter = nullptr;
  expected.resize(buffer.size());
  EXPECT_EQ(buffer, expected);
}

TEST_F(NoEntry, PacketsCutShort) {
  expect_no_harm(flood([&](std::vector<std::byte>& bytes) { bytes.resize(random.below(bytes.size())); }));
}

TEST_F(NoEntry, FlippedBits) {
  expect_no_harm(flood([&](std::vector<std::byte>& bytes) {
    bytes[random.below(std::min<size_t>(bytes.size(), 70))] ^= std::byte{1} << random.below(8);
  }));
}

TEST_F(NoEntry, ForgeriesInTheRightSession) {
  expect_no_harm(flood([&](std::vector<std::byte>& bytes) {
    for (std::byte& byte : std::span(bytes).subspan(3)) byte = static_cast<std::byte>(random.next());
  }));
}

TEST_F(NoEntry, WholeSessionReplayedToAFreshProcess) {
  a.host.kill();
  b.host.kill();
  b.host.disk().replace({});
  b.restart();
  const Sink& fresh = b.open_sink(kDurable);
  EXPECT_LT(flood([](std::vector<std::byte>&) {}), 16'000);
  EXPECT_EQ(fresh.stream->state(), StreamState::opening);
  EXPECT_THAT(fresh.messages, testing::IsEmpty());
}

TEST_F(NoEntry, WrongKeyGetsNoReply) {
  Machine& outsider = bed.add_machine();
  outsider.restart({{std::byte{2}}});
  int replies = 0;
  bed.filter = [&](const sim::Datagram& packet) {
    replies += packet.to == outsider.host.id();
    return true;
  };
  SendStream& intruder = outsider.open_sender(b, {.durable = true, .timeout = 600s});
  send_all(intruder);
  bed.run_for(601s);
  EXPECT_EQ(failure_of(intruder), ErrorCode::peer_silent);
  EXPECT_EQ(replies, 0);
  expect_no_harm(0);
}

TEST_F(NoEntry, PayloadIsNotInTheClear) {
  const auto secret = std::span(messages[2]).first(16);
  for (const Recorded& packet : recording) {
    EXPECT_EQ(std::search(packet.bytes.begin(), packet.bytes.end(), secret.begin(), secret.end()), packet.bytes.end());
  }
}

TEST(PacketKeys, ChangeWithTheDirectionAndEveryPhase) {
  const std::unique_ptr<Crypto> crypto = sim::make_hollow_crypto(Random(1));
  constexpr PacketNumber kPhase = PacketNumber{1} << kPacketNumberBits;
  std::set<std::array<std::byte, kTagSize>> tags;
  for (const uint8_t direction : {kind::kRequest, kind::kReply}) {
    PacketKeys keys(*crypto, {}, direction);
    for (const PacketNumber number : {PacketNumber{0}, kPhase - 1, kPhase, 2 * kPhase, PacketNumber{1}}) {
      std::array<std::byte, kTagSize> tag;
      keys.cipher(number).seal(0, {}, {}, tag.data());
      tags.insert(tag);
    }
  }
  EXPECT_EQ(tags.size(), 6);
}

TEST(PacketKeys, OpenPacketsReorderedAcrossAChange) {
  const std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(Random(1));
  constexpr PacketNumber kChange = PacketNumber{3} << kPacketNumberBits;
  PacketKeys sealer(*crypto, {}, kind::kRequest);
  PacketKeys opener(*crypto, {}, kind::kRequest);
  const std::vector<std::byte> frames = random_bytes(20);
  for (const PacketNumber number : {kChange - 2, kChange + 1, kChange - 1, kChange}) {
    std::vector<std::byte> packet(frames.size() + kControlOverhead);
    sealer.seal_frames(1, number, frames, packet);
    ASSERT_EQ(expand(read_header<PacketHeader>(packet).number, kPacketNumberBits, kChange - 1), number);
    std::vector<std::byte> buffer;
    EXPECT_FALSE(opener.open_frames(number - (1 << kPacketNumberBits), packet, buffer));
    EXPECT_TRUE(std::ranges::equal(opener.open_frames(number, packet, buffer).value(), frames));
  }
}

}  // namespace
}  // namespace taketurns
