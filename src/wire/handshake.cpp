#include "wire/handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "base/constant_time.h"
#include "wire/address_list.h"
#include "wire/tlv.h"

namespace taketurns {
namespace {

static_assert(std::has_unique_object_representations_v<HandshakeHeader>, "it goes on the wire as it lies");
constexpr size_t kOptionsOffset = sizeof(HandshakeHeader) + sizeof(HandshakePacket::features);
constexpr Duration kCookiePeriod = Handshake::kCookieLife / 2;

struct HopCount {
  static constexpr int kType = 1;

  uint32_t routers = 0;

  static void fields(auto& self, auto& codec) {
    codec(self.routers);
    codec.require(self.routers <= UINT8_MAX);
  }
};

struct AddressOption {
  static constexpr int kType = 2;

  ByteSpan list;

  static void fields(auto& self, auto& codec) { codec(self.list); }
};

struct KeyShare {
  static constexpr int kType = 3;

  KeyExchange::Share share{};

  static void fields(auto& self, auto& codec) { codec(self.share); }
};

struct ResponderIdentity {
  static constexpr int kType = 4;

  uint64_t identity = 0;

  static void fields(auto& self, auto& codec) { codec(self.identity); }
};

using Option = std::variant<HopCount, AddressOption, KeyShare, ResponderIdentity>;

bool is_header_alone(const HandshakeHeader& header) {
  return header.version != kWireVersion || header.kind == kind::kVersionRefusal;
}

void append(std::vector<std::byte>& bytes, ByteSpan more) { std::ranges::copy(more, std::back_inserter(bytes)); }

Secret derive(Crypto& crypto, const Key& key, std::string_view purpose) {
  return crypto.authenticate(key.bytes, std::as_bytes(std::span(purpose)));
}

}  // namespace

Handshake::Handshake(Crypto& crypto, Network& network, const Key& key)
    : crypto_(crypto),
      network_(network),
      tag_key_(derive(crypto, key, "taketurns greeting")),
      session_key_(derive(crypto, key, "taketurns session")),
      name_key_(derive(crypto, key, "taketurns stream name")) {
  crypto.randomize(cookie_key_);
  identity_ = read_header<uint64_t>(derive(crypto, {cookie_key_}, "taketurns identity")) | uint64_t{1} << 63;
}

Nonce Handshake::fresh_nonce() {
  Nonce nonce;
  crypto_.randomize(nonce);
  return nonce;
}

std::vector<std::byte> Handshake::encode(const HandshakePacket& handshake) {
  std::vector<std::byte> bytes;
  bytes.reserve(kHelloSize);
  append(bytes, bytes_of(handshake.header));
  if (is_header_alone(handshake.header)) return bytes;
  append(bytes, bytes_of(handshake.features));
  TlvWriter options;
  if (handshake.routers > 0) options.add(HopCount{handshake.routers});
  if (handshake.share) options.add(KeyShare{*handshake.share});
  if (handshake.responder != 0) options.add(ResponderIdentity{handshake.responder});
  if (!handshake.addresses.empty()) options.add(AddressOption{handshake.addresses});
  append(bytes, options.bytes());
  if (handshake.header.kind == kind::kHello) bytes.resize(kHelloSize - sizeof(Nonce));  // Zeros are empty options.
  return bytes;
}

void Handshake::send(PortIndex from, const Rail& to, const HandshakePacket& handshake) {
  std::vector<std::byte> packet = encode(handshake);
  append(packet, tag(tag_key_, packet));
  std::ranges::copy(packet, network_.batch_buffer().begin());
  network_.transmit(from, to, packet.size(), packet.size());
}

void Handshake::refuse_version(const Rail& to, const HandshakePacket& hello) {
  HandshakePacket refusal{hello.header};
  refusal.header.kind = kind::kVersionRefusal;
  refusal.header.version = kWireVersion;
  send(kListeningPort, to, refusal);
  refused_.emplace(to, hello.header.version);
}

std::string Handshake::last_refusal(std::string_view prefix) const {
  if (!refused_) return "";
  return fmt::format("{}{} was refused, since it speaks wire version {} and this release version {}", prefix,
                     to_string(refused_->first), refused_->second, kWireVersion);
}

std::optional<HandshakePacket> Handshake::read(ByteSpan packet) {
  if (packet.size() < sizeof(HandshakeHeader) + sizeof(Nonce)) return std::nullopt;
  const ByteSpan body = without_tag(packet);
  if (!equal_in_constant_time(read_header<Nonce>(packet.last(sizeof(Nonce))), tag(tag_key_, body))) {
    return std::nullopt;
  }
  HandshakePacket handshake{read_header<HandshakeHeader>(body)};
  if (is_header_alone(handshake.header)) return handshake;
  if (body.size() < kOptionsOffset || (handshake.header.kind == kind::kHello && packet.size() < kHelloSize)) {
    return std::nullopt;
  }
  handshake.features = read_header<uint64_t>(body.subspan(sizeof(HandshakeHeader)));
  Decoder options(body.subspan(kOptionsOffset));
  for (Option option; read_tlv(options, option);) {
    if (const auto* hops = std::get_if<HopCount>(&option)) handshake.routers = hops->routers;
    if (const auto* more = std::get_if<AddressOption>(&option))
      handshake.addresses.assign(more->list.begin(), more->list.end());
    if (const auto* key = std::get_if<KeyShare>(&option)) handshake.share = key->share;
    if (const auto* responder = std::get_if<ResponderIdentity>(&option)) handshake.responder = responder->identity;
  }
  return handshake;
}

std::vector<std::byte> Handshake::list_for(const HandshakePacket& hello, const AddressList& addresses) {
  constexpr size_t kTypeAndLength = 3;
  if (addresses.empty()) return {};
  const HandshakePacket fullest{{.kind = kind::kWelcome}, kFeatures, UINT8_MAX, hello.share, UINT64_MAX};
  return encode_addresses(addresses, kHelloSize - sizeof(Nonce) - encode(fullest).size() - kTypeAndLength);
}

HandshakePacket Handshake::challenge(const HandshakePacket& hello, Time now, const AddressList& addresses) {
  HandshakePacket reply{hello.header};
  reply.header.kind = kind::kChallenge;
  reply.header.token = cookie(hello, now);
  reply.responder = identity_;
  reply.addresses = list_for(hello, addresses);
  return reply;
}

Nonce Handshake::token_for(std::string_view stream) { return tag(name_key_, std::as_bytes(std::span(stream))); }

bool Handshake::has_fresh_cookie(const HandshakePacket& hello, Time now) {
  return equal_in_constant_time(hello.header.token, cookie(hello, now)) ||
         equal_in_constant_time(hello.header.token, cookie(hello, now - kCookiePeriod));
}

Secret Handshake::session_secret(ByteSpan hello, ByteSpan welcome) {
  std::vector<std::byte> transcript(hello.begin(), hello.end());
  std::fill_n(transcript.begin() + offsetof(HandshakeHeader, token), sizeof(Nonce), std::byte{});
  append(transcript, welcome);
  append(transcript, bytes_of(uint64_t{hello.size()}));
  return crypto_.authenticate(session_key_, transcript);
}

std::optional<Secret> Handshake::session_secret(ByteSpan hello, ByteSpan welcome, const EphemeralKey& own,
                                                const std::optional<KeyExchange::Share>& peer_share) {
  if (!peer_share) return std::nullopt;
  try {
    return crypto_.authenticate(session_secret(hello, welcome), own.agree(*peer_share));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::invalid_argument) throw;
    return std::nullopt;
  }
}

std::optional<Secret> Handshake::complete_welcome(const HandshakePacket& hello, ByteSpan hello_bytes,
                                                  HandshakePacket& welcome) {
  if (!hello.share) return session_secret(hello_bytes, encode(welcome));
  const std::optional<EphemeralKey> own = crypto_.make_ephemeral_key();
  if (!own) return std::nullopt;
  welcome.share = own->share;
  return session_secret(hello_bytes, encode(welcome), *own, hello.share);
}

Nonce Handshake::tag(const Secret& key, ByteSpan message) {
  return read_header<Nonce>(crypto_.authenticate(key, message));
}

Nonce Handshake::cookie(const HandshakePacket& hello, Time issued) {
  const struct {
    Nonce initiator_nonce;
    int64_t period;
  } subject{hello.header.initiator_nonce, issued.time_since_epoch() / kCookiePeriod};
  return tag(cookie_key_, bytes_of(subject));
}

}  // namespace taketurns
