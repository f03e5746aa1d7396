// What lets the wire grow, and what it costs.
#include "protocol/no_network.h"
#include "protocol/two_machines.h"
#include "wire/frames.h"
#include "wire/handshake.h"
#include "wire/session_keys.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

struct FutureFrame {
  static constexpr int kType = 900;
  std::string_view text = "unknown";
  static void fields(auto& self, auto& codec) { codec(self.text); }
};

struct LongerWindow {
  static constexpr int kType = Window::kType;
  uint32_t units = 7;
  uint64_t added = UINT64_MAX;
  static void fields(auto& self, auto& codec) { codec(self.units, self.added); }
};

TEST(Frames, UnknownTypesFieldsAndCodesAreSkipped) {
  FrameWriter frames;
  frames.add(FutureFrame{});
  frames.add(LongerWindow{});
  frames.add(Padding{200});
  frames.add(Reset{{40'000, 1}, 250, "why"});
  Decoder input(frames.bytes());
  Frame frame;
  ASSERT_TRUE(read_tlv(input, frame));
  EXPECT_EQ(std::get<Window>(frame).units, 7);
  ASSERT_TRUE(read_tlv(input, frame));
  EXPECT_EQ(std::get<Reset>(frame).binding.slot, 40'000);
  EXPECT_EQ(std::get<Reset>(frame).code, static_cast<uint8_t>(ErrorCode::aborted));
  EXPECT_FALSE(read_tlv(input, frame));
}

TEST(Frames, TheLargestAckFitsAControlPacket) {
  Ack ack{.next = UINT64_MAX, .run_count = Ack::kMaxRuns, .timing_count = Ack::kMaxTimings};
  ack.runs.fill(UINT32_MAX);
  ack.timings.fill({UINT32_MAX, UINT32_MAX});
  EXPECT_TRUE(FrameWriter().add(ack));
}

class Wire : public testing::Test, protected TwoMachines {
 protected:
  static uint8_t kind_of(const sim::Datagram& packet) { return static_cast<uint8_t>(packet.bytes[0]); }

  /// Returns a handshake packet as a holder of the key would have written it, with these bytes before its tag.
  std::vector<std::byte> tagged(std::vector<std::byte> bytes) {
    const std::string_view purpose = "taketurns greeting";
    const Secret key = crypto->authenticate(Key{{std::byte{1}}}.bytes, std::as_bytes(std::span(purpose)));
    const Secret tag = crypto->authenticate(key, bytes);
    bytes.insert(bytes.end(), tag.begin(), tag.begin() + sizeof(Nonce));
    return bytes;
  }
  void send_tagged(const sim::Datagram& envelope, std::vector<std::byte> bytes) {
    bed.inject(envelope, tagged(std::move(bytes)));
  }
  static std::vector<std::byte> body_of(const sim::Datagram& handshake) {
    return {handshake.bytes.begin(), handshake.bytes.end() - sizeof(Nonce)};
  }

  const std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(Random(2));
};

TEST_F(Wire, ResponderRefusesAnotherVersionInNoMoreBytesThanItGot) {
  std::vector<HandshakeHeader> replies;
  bed.filter = [&](const sim::Datagram& packet) {
    EXPECT_LE(packet.bytes.size(), sizeof(HandshakeHeader) + sizeof(Nonce));
    replies.push_back(read_header<HandshakeHeader>(packet.bytes));
    return false;
  };
  const HandshakeHeader hello{.kind = kind::kHello, .version = 9, .initiator_nonce = {std::byte{5}}};
  send_tagged({a.host.id(), b.host.id(), 7000, 7000}, {bytes_of(hello).begin(), bytes_of(hello).end()});
  bed.run_for(10ms);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(replies[0].kind, kind::kVersionRefusal);
  EXPECT_EQ(replies[0].version, kWireVersion);
  EXPECT_EQ(replies[0].initiator_nonce, hello.initiator_nonce);
}

// A sender of version 1 does not understand the refusal, so only this end can say what is wrong.
TEST_F(Wire, AReceiverThatTimesOutNamesTheVersionThatItRefused) {
  const Sink& sink = b.open_sink({.timeout = 1s});
  const HandshakeHeader hello{.kind = kind::kHello, .version = 1};
  send_tagged({a.host.id(), b.host.id(), 7000, 7000}, {bytes_of(hello).begin(), bytes_of(hello).end()});
  bed.run_for(2s);
  EXPECT_THAT(sink.stream->status().error.value().what(), HasSubstr("wire version 1"));
}

class OtherVersion : public Wire, public testing::WithParamInterface<uint8_t> {};

// A responder of version 1 challenges Hellos of its own version and ignores the rest. A later one refuses them.
TEST_P(OtherVersion, IsNamedInTheSendersError) {
  bed.filter = [&](const sim::Datagram& packet) {
    auto reply = read_header<HandshakeHeader>(packet.bytes);
    if (GetParam() == 1 && (reply.version != 1 || packet.bytes.size() != 70)) return false;
    reply.kind = GetParam() == 1 ? kind::kChallenge : kind::kVersionRefusal;
    reply.version = GetParam();
    send_tagged({packet.to, packet.from, packet.to_port, packet.from_port},
                {bytes_of(reply).begin(), bytes_of(reply).end()});
    return false;
  };
  const SendStream& sender = a.open_sender(b);
  bed.run_for(1s);
  ASSERT_EQ(failure_of(sender), ErrorCode::incompatible);
  EXPECT_THAT(sender.status().error->what(), HasSubstr("wire version " + std::to_string(GetParam())));
}

INSTANTIATE_TEST_SUITE_P(Versions, OtherVersion, testing::Values(1, 2, 3, 4, kWireVersion + 1));

TEST_F(Wire, ResponderDoesNotTakeAProbeForAPeerOfTheFirstVersion) {
  int probes = 0;
  int answers = 0;
  bed.filter = [&](const sim::Datagram& packet) {
    answers += packet.from == b.host.id();
    return read_header<HandshakeHeader>(packet.bytes).version == kFirstWireVersion && ++probes > 0;
  };
  a.open_sender(b);
  bed.run_for(5s);
  EXPECT_GT(probes, 0);
  EXPECT_EQ(answers, 0);
}

TEST_F(Wire, WelcomeGrantsOnlyKnownFeaturesAndSkipsUnknownOptions) {
  std::optional<uint64_t> granted;
  bed.filter = [&](const sim::Datagram& packet) {
    if (kind_of(packet) == kind::kWelcome)
      granted = read_header<uint64_t>(packet.bytes.subspan(sizeof(HandshakeHeader)));
    if (kind_of(packet) != kind::kHello) return true;
    std::vector<std::byte> hello = body_of(packet);
    TlvWriter options;
    options.add(FutureFrame{});
    std::ranges::copy(options.bytes(), std::fill_n(hello.begin() + sizeof(HandshakeHeader), 8, std::byte{0xff}));
    send_tagged(packet, hello);
    return false;
  };
  const Sink& sink = b.open_sink();
  send_all(a.open_sender(b));
  bed.run_for(50ms);
  EXPECT_EQ(granted, kFeatures);
  EXPECT_THAT(sink.messages, testing::IsEmpty()) << "the ends saw different Hellos, so their keys must differ";
}

/// Plays one end as a later release would, with options that fill a long packet.
class LaterRelease : public Wire {
 protected:
  struct FurtherAddress {
    static constexpr int kType = 2;
    std::array<std::byte, 18> host_and_port{std::byte{7}};
    static void fields(auto& self, auto& codec) { codec(self.host_and_port); }
  };

  LaterRelease() {
    bed.filter = [this](const sim::Datagram& packet) {
      heard[kind_of(packet)].assign(packet.bytes.begin(), packet.bytes.end());
      last_port = packet.to_port;
      return false;
    };
  }

  static std::vector<std::byte> with_unknown_options(const HandshakePacket& packet) {
    std::vector<std::byte> bytes = Handshake::encode(packet);
    TlvWriter options;
    for (int address = 0; address < 16; ++address) EXPECT_TRUE(options.add(FurtherAddress{}));
    EXPECT_TRUE(options.add(FutureFrame{}));
    const auto first_option = bytes.begin() + sizeof packet.header + sizeof packet.features;
    bytes.insert(first_option, options.bytes().begin(), options.bytes().end());
    return bytes;
  }

  bool opens(const Secret& secret, uint8_t direction) {
    const std::vector<std::byte>& packet = heard.at(direction);
    std::vector<std::byte> frames;
    PacketKeys keys(*crypto, secret, direction);
    return keys.open_frames(read_header<PacketHeader>(packet).number, packet, frames).has_value();
  }

  NoNetwork no_network;
  Handshake later{*crypto, no_network, {{std::byte{1}}}};
  HandshakePacket hello{{.kind = kind::kHello, .initiator_nonce = {std::byte{5}}}, UINT64_MAX};
  const sim::Datagram to_b{a.host.id(), b.host.id(), 7000, 7000};
  std::map<uint8_t, std::vector<std::byte>> heard;  // The last packet of each kind.
  uint16_t last_port = 0;
};

TEST_F(LaterRelease, OpensASessionAndUsesItFromAnotherAddress) {
  send_tagged(to_b, with_unknown_options(hello));
  bed.run_for(10ms);
  hello.header.token = later.read(heard.at(kind::kChallenge)).value().header.token;
  send_tagged(to_b, with_unknown_options(hello));
  bed.run_for(10ms);
  const HandshakePacket welcome = later.read(heard.at(kind::kWelcome)).value();
  EXPECT_EQ(welcome.features, kFeatures);

  const Secret secret =
      later.session_secret(with_unknown_options(hello), Handshake::without_tag(heard.at(kind::kWelcome)));
  std::vector<std::byte> probe(kControlOverhead);
  PacketKeys(*crypto, secret, kind::kRequest).seal_frames(welcome.header.responder_session, 0, {}, probe);
  bed.inject({.from = a.host.id(), .to = b.host.id(), .from_port = 7123, .to_port = 7000}, probe);
  bed.run_for(10ms);
  EXPECT_TRUE(opens(secret, kind::kReply));
  EXPECT_EQ(last_port, 7123);
}

TEST_F(LaterRelease, ItsWelcomeIsAcceptedAndTheKeysCoverItsOptions) {
  a.open_sender(b);
  bed.run_for(5ms);
  HandshakePacket welcome = later.read(heard.at(kind::kHello)).value();
  const std::vector<std::byte> their_hello = Handshake::encode(welcome);
  welcome.header.kind = kind::kWelcome;
  welcome.header.token = later.fresh_nonce();
  welcome.responder = later.identity();
  send_tagged({b.host.id(), a.host.id(), 7000, 7000}, with_unknown_options(welcome));
  bed.run_for(10ms);
  EXPECT_TRUE(opens(later.session_secret(their_hello, with_unknown_options(welcome)), kind::kRequest));
  EXPECT_FALSE(opens(later.session_secret(their_hello, Handshake::encode(welcome)), kind::kRequest));
}

TEST_F(LaterRelease, NoByteOfItsHelloCanBeChangedOnTheWay) {
  const std::vector<std::byte> packet = tagged(with_unknown_options(hello));
  for (size_t place = 0; place < packet.size(); ++place) {
    std::vector<std::byte> changed = packet;
    changed[place] ^= std::byte{1};
    bed.inject(to_b, changed);
    bed.run_for(1ms);
  }
  bed.run_for(10ms);
  EXPECT_THAT(heard, testing::IsEmpty());
  bed.inject(to_b, packet);
  bed.run_for(10ms);
  EXPECT_TRUE(heard.contains(kind::kChallenge));
}

TEST_F(Wire, HeadersAndAcksCostAtMostSixPercent) {
  const std::vector<std::byte> message(20'000'000);
  size_t on_wire = 0;
  bed.filter = [&](const sim::Datagram& packet) { return (on_wire += packet.bytes.size() + 28) > 0; };
  const Sink& sink = b.open_sink();
  a.open_sender(b).send({message});
  ASSERT_NE(bed.run_until([&] { return !sink.messages.empty(); }), kForever);
  EXPECT_LE(1 - static_cast<double>(message.size()) / static_cast<double>(on_wire), 0.06);
}

TEST_F(Wire, HeartbeatsOfManyStreamsSharePackets) {
  constexpr int kStreams = 1000;
  for (int stream = 0; stream < kStreams; ++stream) {
    b.open_sink({}, std::to_string(stream));
    a.open_sender(b, {}, std::to_string(stream));
    bed.run_for(300us);
  }
  bed.run_for(1s);
  int requests = 0;
  bed.filter = [&](const sim::Datagram& packet) { return (requests += kind_of(packet) == kind::kRequest) >= 0; };
  bed.run_for(1s);
  EXPECT_LT(requests, 5 * kStreams / 15);
  for (const StreamStatus& status : a.transport->statistics().senders) EXPECT_EQ(status.state, StreamState::flowing);
}

}  // namespace
}  // namespace taketurns
