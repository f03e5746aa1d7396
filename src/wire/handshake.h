// The handshake has four packets: Hello, Challenge, Hello with the Challenge's cookie, and Welcome. Each is
// authenticated with the job's key. The cookie proves that a Hello is fresh, so a replayed one creates no state.
#pragma once

#include "taketurns/key.h"
#include "wire/packet.h"

namespace taketurns {

inline constexpr uint8_t kWireVersion = 6;
/// A responder of this version ignores the others without a refusal, so only a Hello of its own can detect it.
inline constexpr uint8_t kFirstWireVersion = 1;
/// A bit for each later addition to this wire version that both ends must understand.
inline constexpr uint64_t kFeatures = 0;
using Nonce = std::array<std::byte, 16>;

/// The start of every handshake packet. This header and the closing tag are the same in every wire version.
struct HandshakeHeader {
  uint8_t kind = 0;
  uint8_t version = kWireVersion;
  SessionId initiator_session = 0;
  SessionId responder_session = 0;  // In a Hello, this and `replaces` name a session that has gone silent.
  Nonce initiator_nonce{};
  Nonce replaces{};  // That session's responder nonce, which is unique even if several responders answered.
  Nonce token{};     // A Challenge or Hello has the cookie here, and a Welcome the responder's nonce.

  /// Returns this Hello as one of kFirstWireVersion. It replaces itself, by which later releases know to ignore it.
  HandshakeHeader as_version_probe() const {
    return {kind, kFirstWireVersion, initiator_session, 0, initiator_nonce, initiator_nonce};
  }
  bool is_version_probe() const {
    return version == kFirstWireVersion && replaces != Nonce{} && replaces == initiator_nonce;
  }
};

struct HandshakePacket {
  HandshakeHeader header;
  uint64_t features = kFeatures;            ///< A Welcome lists the features that both ends have.
  uint32_t routers = 0;                     ///< A Welcome gives the number that the Hello crossed, or 0 if unknown.
  std::optional<KeyExchange::Share> share;  ///< A Welcome has one if its Hello has.
  uint64_t responder = 0;                   ///< A Challenge, Welcome or Invitation gives its endpoint's identity.
  std::vector<std::byte> addresses;         ///< A Challenge or Welcome lists those of its NICs; see address_list.h.
};

class Handshake {
 public:
  /// A session must be remembered for this long, or its Hello could be replayed.
  static constexpr Duration kCookieLife = std::chrono::seconds(8);
  /// Hellos are padded to at least this size, and no reply is longer than its Hello, so none can amplify traffic.
  static constexpr size_t kHelloSize = 256;

  Handshake(Crypto& crypto, Network& network, const Key& key);

  /// A random number, never zero, that tells this endpoint from any other, and from its own restarts.
  uint64_t identity() const { return identity_; }
  void set_identity(uint64_t identity) { identity_ = identity; }
  Nonce fresh_nonce();
  /// Encodes a packet without its tag. A version refusal, or a packet of another version, has only its header.
  static std::vector<std::byte> encode(const HandshakePacket& handshake);
  void send(PortIndex from, const Rail& to, const HandshakePacket& handshake);
  /// Answers a Hello of another version by echoing its header with this release's version.
  void refuse_version(const Rail& to, const HandshakePacket& hello);
  /// Says after `prefix` whose version was last refused. It is empty if none was.
  std::string last_refusal(std::string_view prefix = "") const;
  /// Returns nothing if the tag is wrong. Only the header is read from a packet of another version.
  std::optional<HandshakePacket> read(ByteSpan packet);
  static ByteSpan without_tag(ByteSpan packet) { return packet.first(packet.size() - sizeof(Nonce)); }

  HandshakePacket challenge(const HandshakePacket& hello, Time now, const AddressList& addresses = {});
  /// Encodes as many as a reply to this Hello has room for.
  static std::vector<std::byte> list_for(const HandshakePacket& hello, const AddressList& addresses);
  /// Stands for a stream's name in an Invitation, and tells nothing to anyone who lacks the key.
  Nonce token_for(std::string_view stream);
  bool has_fresh_cookie(const HandshakePacket& hello, Time now);
  /// Derives the session's secret from both packets, without their tags and the cookie, which differs between repeats
  /// of a Hello. The packets hold both ends' nonces, so no two sessions share keys.
  Secret session_secret(ByteSpan hello, ByteSpan welcome);
  /// Derives the secret from a key exchange as well. Returns nothing if the peer's share is missing or invalid.
  std::optional<Secret> session_secret(ByteSpan hello, ByteSpan welcome, const EphemeralKey& own,
                                       const std::optional<KeyExchange::Share>& peer_share);
  /// Puts the responder's share into `welcome` if the Hello has one, and returns the session's secret as above.
  std::optional<Secret> complete_welcome(const HandshakePacket& hello, ByteSpan hello_bytes, HandshakePacket& welcome);

 private:
  Nonce tag(const Secret& key, ByteSpan message);
  Nonce cookie(const HandshakePacket& hello, Time issued);

  Crypto& crypto_;
  Network& network_;
  Secret tag_key_;
  Secret session_key_;
  Secret name_key_;
  Secret cookie_key_;
  uint64_t identity_;
  std::optional<std::pair<Address, int>> refused_;  // A peer, and its version.
};

}  // namespace taketurns
