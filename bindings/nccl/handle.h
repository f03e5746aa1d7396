// What a listener tells its sender through NCCL, and what the sender tells it beside the slices.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/constant_time.h"
#include "nccl/nccl_net.h"
#include "nccl/packed_hosts.h"
#include "peers/witness.h"
#include "taketurns/address.h"
#include "taketurns/error.h"
#include "taketurns/key.h"
#include "taketurns/stream.h"
#include "wire/packet.h"

namespace taketurns::nccl {

/// A random name. An endpoint has one sender of each name over all its peers, so a counter would not do.
using Token = std::array<uint8_t, 12>;

inline Token random_token() {
  Token token;
  std::memcpy(token.data(), Key::generate().bytes.data(), token.size());
  return token;
}

inline std::string stream_name(const Token& token) { return fmt::format("nccl/{:02x}", fmt::join(token, "")); }

/// Which process is at one end of a connection. NCCL does not tell a plugin its ranks.
struct Identity {
  using Word = std::array<uint8_t, 8>;  // A handle has no room for alignment.
  static constexpr size_t kLeastRoomForName = 10;

  /// Without a witness, the card has a port of zero and an id that is still random.
  static Identity of_this_process(std::vector<Address> addresses, const Witness::Card& card,
                                  const std::optional<Address>& outside = {}) {
    const Address listening = addresses.front();
    const bool has_outside = outside && outside->host != listening.host;
    if (has_outside) addresses.insert(addresses.begin() + 1, *outside);
    Identity own{.host = listening.host,
                 .port = listening.port,
                 .witness_port = static_cast<uint16_t>(card.port),
                 .has_outside = has_outside,
                 .process = static_cast<uint32_t>(getpid()),
                 .endpoint = std::bit_cast<Word>(card.id)};
    gethostname(own.host_name.data(), own.host_name.size());  // A longer name is cut short.
    std::vector<std::byte> list(own.host_name.size() - kLeastRoomForName - 1);
    list.resize(pack_hosts(listening, std::span(addresses).subspan(1), list));
    if (list.empty()) return own;
    const size_t length = std::min(own.name().size(), own.host_name.size() - list.size() - 1);
    std::fill(own.host_name.begin() + length, own.host_name.end(), 0);
    std::memcpy(&own.host_name[length + 1], list.data(), list.size());
    return own;
  }

  /// Returns the process's address as seen from the interface `own`, which supplies the zone of a link-local address.
  Address address(const Address& own) const {
    return {host, port, host[0] == 0xfe && (host[1] & 0xc0) == 0x80 ? own.zone : 0};
  }

  Witness::Card card() const {
    if (witness_port == 0) return {};
    return {std::bit_cast<uint64_t>(endpoint), witness_port};
  }

  /// Those of further NICs, as far as there is room. A session tells of the rest.
  std::vector<Address> other_addresses() const {
    std::vector<Address> others = packed_addresses();
    if (outside()) others.erase(others.begin());
    return others;
  }

  /// Its setting `address`.
  std::optional<Address> outside() const {
    const std::vector<Address> packed = packed_addresses();
    return has_outside != 0 && !packed.empty() ? std::optional(packed.front()) : std::nullopt;
  }

  /// The process as other sites know it.
  Identity from_outside() const {
    Identity far = *this;
    far.host = outside().value().host;
    far.has_outside = 0;
    std::fill(far.host_name.begin() + name().size(), far.host_name.end(), 0);
    return far;
  }

  std::vector<Address> packed_addresses() const {
    const size_t start = std::min(name().size() + 1, host_name.size());
    return unpack_hosts({host, port}, std::as_bytes(std::span(host_name)).subspan(start));
  }

  /// All of them, as a Peer's text.
  std::string addresses(const Address& own) const {
    std::string text = to_string(address(own));
    for (const Address& other : other_addresses()) text += ',' + to_string(other);
    return text;
  }

  std::string_view name() const { return {host_name.data(), strnlen(host_name.data(), host_name.size())}; }
  std::string describe() const {
    return fmt::format("process {} on {} at {}", process, name(), to_string(Address{host, port}));
  }

  std::array<uint8_t, 16> host{};
  uint16_t port = 0;
  uint16_t witness_port = 0;
  std::array<char, 39> host_name{};  ///< After its final zero come any outside address, and those of further NICs.
  uint8_t has_outside = 0;
  uint32_t process = 0;
  Word endpoint{};  ///< Tells the endpoint from an earlier one at its address.
};

/// A public random number, from which holders of the user's key derive one endpoint's key. So jobs stay apart.
struct KeyNonce {
  static KeyNonce draw() { return {read_header<decltype(bytes)>(Key::generate().bytes)}; }
  Key key_under(const Key& user_key) const {
    return user_key.derive(fmt::format("NCCL endpoint {:02x}", fmt::join(bytes, "")));
  }

  std::array<uint8_t, 16> bytes{};
};

/// NCCL passes it over plain TCP, so it holds no secret.
struct Handle {
  using Tag = std::array<std::byte, 16>;

  static constexpr std::array<char, 10> kFormat{'t', 'a', 'k', 'e', 't', 'u', 'r', 'n', 's', '6'};

  /// Throws Error(incompatible) for the handle of another transport or release.
  static Handle read(const void* bytes) {
    Handle handle;
    std::memcpy(&handle, bytes, sizeof handle);
    if (handle.format == kFormat) return handle;
    throw Error(ErrorCode::incompatible,
                "a peer uses another network transport, or another release of this one. Install the same plugin on "
                "every host, and set NCCL_NET_PLUGIN=taketurns and NCCL_NET=Taketurns for every rank");
  }

  void write(void* bytes) const {
    std::memset(bytes, 0, kHandleSize);
    std::memcpy(bytes, this, sizeof *this);
  }

  /// Returns the key of the listener's endpoint. Throws Error(incompatible) unless `user` has the key that signed this.
  Key listeners_key(const UserKey& user) const {
    if (equal_in_constant_time(tag, tag_under(user.key))) return nonce.key_under(user.key);
    throw Error(ErrorCode::incompatible, fmt::format("this rank and {} cannot talk, since their keys differ. {}",
                                                     listener.describe(), user.advice()));
  }

  /// Call it only once listeners_key() has checked the tag.
  Handle from_outside(const Key& user_key) const {
    Handle far = *this;
    far.listener = listener.from_outside();
    far.tag = far.tag_under(user_key);
    return far;
  }

  Identity listeners_shard() const {
    Identity shard = listener;
    shard.port = port;
    return shard;
  }

  Tag tag_under(const Key& user_key) const {
    const std::string covered(reinterpret_cast<const char*>(this), offsetof(Handle, tag));
    return read_header<Tag>(user_key.derive("NCCL handle " + covered).bytes);
  }

  std::array<char, 10> format = kFormat;
  uint16_t port = 0;  ///< That of the listener's shard. Its identity has the home's.
  Identity listener;
  Token stream{};
  KeyNonce nonce{};
  Tag tag{};  ///< It covers all that comes before.
};

/// A connection's first message.
struct Introduction {
  Identity sender;
  Token watch{};   ///< Names the stream of the sender's PeerWatch.
  KeyNonce nonce;  ///< That of the sender's endpoint.
};

/// Tells a connection's receiver how many of its messages the sender knows to be delivered.
struct Receipt {
  Token stream{};
  uint32_t padding = 0;
  uint64_t messages = 0;
};

template <class Record>
Payload payload_of(const Record& record) {
  static_assert(std::has_unique_object_representations_v<Record>);
  return Payload::copy_of(std::as_bytes(std::span(&record, 1)));
}

/// Throws Error(incompatible) if the message has another size.
template <class Record>
Record record_in(const Message& message) {
  Record record;
  if (message.payload.bytes.size() != sizeof record)
    throw Error(ErrorCode::incompatible, "the sender is not this plugin");
  std::memcpy(&record, message.payload.bytes.data(), sizeof record);
  return record;
}

static_assert(sizeof(Handle) <= kHandleSize && std::has_unique_object_representations_v<Handle>);

}  // namespace taketurns::nccl
