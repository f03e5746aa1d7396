// The unencrypted headers of sealed packets. A session is one-way: its initiator sends data, and its responder replies.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "platform/platform.h"

namespace taketurns {

static_assert(std::endian::native == std::endian::little, "headers are copied to and from the wire as they lie");

/// A packet's first byte.
namespace kind {
inline constexpr uint8_t kPadding = 0;  // Any number of these may follow a data packet.
inline constexpr uint8_t kHello = 1;
inline constexpr uint8_t kChallenge = 2;
inline constexpr uint8_t kWelcome = 3;
inline constexpr uint8_t kRequest = 4;  // Frames from the initiator, acknowledged at once. A probe has no frames.
inline constexpr uint8_t kReply = 5;    // Frames from the responder.
inline constexpr uint8_t kVersionRefusal = 6;
inline constexpr uint8_t kInvitation = 7;  // It shows where its endpoint can be dialled, and opens the way there.
inline constexpr uint8_t kPortQuery = 8;   // It asks for another port to invite.
inline constexpr uint8_t kPortOffer = 9;   // It has that port's number in place of the initiator's session.
inline constexpr uint8_t kData = 0x40;     // Any of the four flags below may be added to this.
inline constexpr uint8_t kTimed = 1;       // The responder must report when this packet arrived.
inline constexpr uint8_t kAckNow = 2;      // The responder must acknowledge this packet without delay.
inline constexpr uint8_t kEnd = 4;         // This packet's message is the stream's end.
inline constexpr uint8_t kPatient = 8;     // The Status of a commit may wait as long as an Ack may.
constexpr bool is_data(uint8_t first_byte) { return (first_byte & ~(kTimed | kAckNow | kEnd | kPatient)) == kData; }
}  // namespace kind

using SessionId = uint16_t;
using PacketNumber = uint64_t;
inline constexpr int kPacketNumberBits = 24;
inline constexpr int kMessageNumberBits = 16;

struct [[gnu::packed]] PacketHeader {
  uint8_t kind;
  SessionId session;
  uint32_t number : kPacketNumberBits;
};

struct [[gnu::packed]] DataHeader {
  PacketHeader packet;
  uint16_t slot;
  uint16_t message;
  uint32_t message_length;
  uint32_t offset;
};

/// The associated data that a data packet's tag covers. Both ends know `binding` and `message`, which are not sent. So
/// a packet that was delayed until its slot or short message number was reused fails authentication.
struct [[gnu::packed]] DataContext {
  DataHeader header;
  uint32_t binding;
  uint64_t message;
  uint16_t padding = 0;  ///< The cipher is faster on whole blocks of 16 bytes.
};

static_assert(sizeof(PacketHeader) == 6 && sizeof(DataHeader) == 18);
inline constexpr size_t kDataOverhead = sizeof(DataHeader) + kTagSize;
inline constexpr size_t kControlOverhead = sizeof(PacketHeader) + kTagSize;
/// The largest control packet that this release sends, which fits any MTU. Larger ones are accepted.
inline constexpr size_t kMaxControlPacket = 512;
using FrameBuffer = std::array<std::byte, kMaxControlPacket - kControlOverhead>;

/// Returns the size of the IP and UDP headers.
inline size_t network_overhead(const Address& peer) { return peer.is_ipv4() ? 28 : 48; }

template <class Header>
ByteSpan bytes_of(const Header& header) {
  return std::as_bytes(std::span(&header, 1));
}

/// The caller has checked the packet's length.
template <class Header>
Header read_header(ByteSpan packet) {
  Header header;
  std::memcpy(&header, packet.data(), sizeof header);
  return header;
}

/// The first packet of a datagram. Only data that reaches the end of its message can be followed by more.
inline ByteSpan first_packet(ByteSpan datagram) {
  if (datagram.size() < kDataOverhead || !kind::is_data(static_cast<uint8_t>(datagram[0]))) return datagram;
  const auto header = read_header<DataHeader>(datagram);
  return datagram.first(std::min(datagram.size(), kDataOverhead + (header.message_length - header.offset)));
}

/// Skips the padding at the start of what follows a packet.
inline ByteSpan without_padding(ByteSpan rest) {
  return {std::ranges::find_if(rest, [](std::byte each) { return each != std::byte{kind::kPadding}; }), rest.end()};
}

inline PacketHeader packet_header(uint8_t first_byte, SessionId session, PacketNumber number) {
  return {first_byte, session, static_cast<uint32_t>(number % (1U << kPacketNumberBits))};
}

/// Expands a truncated number to the full number nearest to `expected`, as QUIC does for packet numbers.
constexpr uint64_t expand(uint64_t low_bits, int bits, uint64_t expected) {
  const uint64_t period = uint64_t{1} << bits;
  const uint64_t lowest = expected > period / 2 ? expected - period / 2 : 0;
  return lowest + ((low_bits - lowest) & (period - 1));
}

}  // namespace taketurns
