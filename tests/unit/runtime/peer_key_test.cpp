#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "crypto/system_crypto.h"
#include "sockets/socket_network.h"
#include "taketurns/event_loop.h"
#include "test_bytes.h"
#include "wire/handshake.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// How a stream from an endpoint with another key ends, if it is opened with `peer_key`.
StreamStatus open_stream(const Key& responder_key, const std::optional<Key>& peer_key, Duration timeout) {
  EventLoop responder({.listen = loopback(), .key = responder_key});
  EventLoop initiator({.listen = loopback(), .key = Key::generate()});
  const auto receiver = responder.transport().open_receiver("stream", {});
  const auto sender = initiator.transport().open_sender(
      responder.address(), "stream", {{.timeout = timeout, .on_change = [&] { initiator.stop(); }}, false, peer_key});
  const std::jthread serving([&] { responder.run(); });
  while (sender->state() == StreamState::opening) initiator.run();
  responder.stop();
  return sender->status();
}

TEST(PeerKey, AdmitsASenderWhoseEndpointHasAnotherKey) {
  const Key key = Key::generate();
  EXPECT_EQ(open_stream(key, key, 30s).state, StreamState::flowing);
}

TEST(PeerKey, AdmitsNoSenderWithoutIt) {
  EXPECT_EQ(open_stream(Key::generate(), Key::generate(), 200ms).state, StreamState::failed);
  EXPECT_EQ(open_stream(Key::generate(), std::nullopt, 200ms).state, StreamState::failed);
}

TEST(PeerKey, TheKeyAndBothHandshakePacketsDoNotGiveTheSecret) {
  const auto crypto = make_system_crypto();
  TransportClock clock(1);
  SocketNetwork network(loopback(), {}, clock);
  Handshake handshake(*crypto, network, Key::generate());
  const EphemeralKey initiators = make_system_crypto()->make_ephemeral_key().value();
  HandshakePacket hello{.header = {.kind = kind::kHello}, .share = initiators.share};
  HandshakePacket welcome{.header = {.kind = kind::kWelcome}};
  const auto hello_bytes = Handshake::encode(hello);
  const std::optional<Secret> secret = handshake.complete_welcome(hello, hello_bytes, welcome);
  const auto welcome_bytes = Handshake::encode(welcome);

  ASSERT_TRUE(secret);
  EXPECT_LE(welcome_bytes.size(), hello_bytes.size());
  EXPECT_EQ(handshake.session_secret(hello_bytes, welcome_bytes, initiators, welcome.share), secret);
  EXPECT_NE(handshake.session_secret(hello_bytes, welcome_bytes), secret);
  const EphemeralKey bystanders = make_system_crypto()->make_ephemeral_key().value();
  EXPECT_NE(handshake.session_secret(hello_bytes, welcome_bytes, bystanders, welcome.share), secret);
  EXPECT_FALSE(handshake.session_secret(hello_bytes, welcome_bytes, initiators, std::nullopt));
  hello.share = KeyExchange::Share{};
  EXPECT_FALSE(handshake.complete_welcome(hello, hello_bytes, welcome));
}

TEST(PeerKey, AnEndpointKeepsItsShareButEachPeerAndSessionHasItsOwnSecret) {
  const auto crypto = make_system_crypto();
  TransportClock clock(1);
  SocketNetwork network(loopback(), {}, clock);
  Handshake handshake(*crypto, network, Key::generate());
  std::set<Secret> secrets;
  std::set<KeyExchange::Share> own_shares;
  for (int peer = 0; peer < 3; ++peer) {
    const EphemeralKey initiators = make_system_crypto()->make_ephemeral_key().value();
    const HandshakePacket hello{.header = {.kind = kind::kHello}, .share = initiators.share};
    const auto hello_bytes = Handshake::encode(hello);
    for (int session = 0; session < 2; ++session) {
      HandshakePacket welcome{.header = {.kind = kind::kWelcome, .token = handshake.fresh_nonce()}};
      const Secret secret = handshake.complete_welcome(hello, hello_bytes, welcome).value();
      EXPECT_EQ(handshake.session_secret(hello_bytes, Handshake::encode(welcome), initiators, welcome.share), secret);
      secrets.insert(secret);
      own_shares.insert(welcome.share.value());
    }
  }
  EXPECT_EQ(secrets.size(), 6);
  EXPECT_EQ(own_shares.size(), 1);
}

}  // namespace
}  // namespace taketurns
