// Whom a listening doctor answers. All sockets are the test's own, on loopback.
#include "doctor/link.h"

#include <gtest/gtest.h>

#include <future>

#include "crypto/system_crypto.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 60s;
const Address kRelayHost = Address::ipv4(0x7f000002, 0);
const Address kOtherHost = Address::ipv4(0x7f000003, 0);
const Address kLoopback = Address::ipv4(0x7f000001, 0);

using Packet = std::vector<std::byte>;

class Tap {
 public:
  explicit Tap(const Address& host) : socket_(host) {}

  Address address() const { return socket_.address(); }
  void send(const Address& to, const Packet& packet) { socket_.send(to, packet, packet.size()); }
  std::optional<Packet> receive() {
    Packet buffer(UdpSocket::kReceiveBufferSize);
    const std::optional<ReceivedBatch> batch = socket_.receive(buffer);
    if (!batch) return std::nullopt;
    last_sender = batch->from;
    buffer.resize(batch->datagrams.size());
    return buffer;
  }
  Packet await() {
    for (const Time deadline = now() + kPatience; now() < deadline; std::this_thread::sleep_for(1ms)) {
      if (std::optional<Packet> packet = receive()) return *packet;
    }
    throw std::runtime_error("no packet came");
  }

  Address last_sender;

 private:
  UdpSocket socket_;
};

class DoctorLink : public testing::Test {
 protected:
  Address listening() { return listener.network().socket().address(); }
  Packet record_hello(Link& link) {
    EXPECT_THROW(link.connect(relay.address(), 1ms), Error);
    return relay.await();
  }
  /// Passes packets both ways until the listener has a first message.
  void connect_through_relay() {
    auto accepted = std::async([this] { listener.accept(kPatience, {}); });
    auto connected = std::async([this] {
      connector.connect(relay.address(), kPatience);
      connector.send(Intro{}, {});
    });
    Address origin;
    while (accepted.wait_for(1ms) != std::future_status::ready) {
      const std::optional<Packet> packet = relay.receive();
      if (!packet) continue;
      if (relay.last_sender != listening()) origin = relay.last_sender;
      relay.send(relay.last_sender == listening() ? origin : listening(), *packet);
    }
    accepted.get();
    connected.get();
    while (relay.receive()) {
    }
  }

  const Key key = Key::generate();
  Link listener{kLoopback, {}, key};
  Link connector{kLoopback, {}, key};
  Tap relay{kRelayHost};
};

TEST_F(DoctorLink, AnotherKeyGetsNoAnswer) {
  Link stranger(kLoopback, {}, Key::generate());
  const Packet hello = record_hello(stranger);
  for (const Packet& packet : {hello, hello, Packet(1), Packet(2000)}) relay.send(listening(), packet);
  int warnings = 0;
  EXPECT_THROW(listener.accept(100ms, [&](const std::string&) { ++warnings; }), Error);
  EXPECT_EQ(warnings, 1);
  while (relay.receive()) EXPECT_NE(relay.last_sender, listening());
}

TEST_F(DoctorLink, AnotherReleaseIsNotTakenForBlockedUdp) {
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  const auto derive = [&](const Key& from, std::string_view purpose) {
    return Key{crypto->authenticate(from.bytes, std::as_bytes(std::span(purpose)))};
  };
  Packet hello = record_hello(connector);
  hello[offsetof(HandshakeHeader, version)] = std::byte{kWireVersion - 1};
  const Key tag_key = derive(derive(key, "taketurns doctor"), "taketurns greeting");
  const Secret tag = crypto->authenticate(tag_key.bytes, Handshake::without_tag(hello));
  std::copy_n(tag.begin(), sizeof(Nonce), hello.end() - sizeof(Nonce));
  relay.send(listening(), hello);
  try {
    listener.accept(100ms, {});
    ADD_FAILURE();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), ErrorCode::incompatible) << error.what();
  }
}

TEST_F(DoctorLink, RepeatsOfOneHelloDrawFewAndShorterAnswers) {
  const Packet hello = record_hello(connector);
  Tap other(kOtherHost);
  const Time began = now();
  for (int i = 0; i < 150; ++i) other.send(listening(), hello);
  EXPECT_THROW(listener.accept(100ms, {}), Error);
  int answers = 0;
  for (; const std::optional<Packet> answer = other.receive(); ++answers) EXPECT_LT(answer->size(), hello.size());
  EXPECT_GT(answers, 0);
  EXPECT_LE(answers, 100 * (1 + (now() - began) / 1s));
}

TEST_F(DoctorLink, AnswersGoOnlyToTheHostOfTheHandshakeAndOnlyOnce) {
  connect_through_relay();
  connector.send(Probe{}, {});
  const Packet probe = relay.await();
  Tap other(kOtherHost.with_port(relay.address().port));
  other.send(listening(), probe);
  other.send(listening(), probe);
  int requests = 0;
  for (; const std::optional<Incoming> request = listener.receive(now() + 200ms); ++requests) {
    listener.answer(*request, Echo{});
  }
  EXPECT_EQ(requests, 1);
  relay.await();
  EXPECT_EQ(relay.last_sender, listening());
  EXPECT_FALSE(other.receive());
}

}  // namespace
}  // namespace taketurns::doctor
