// What one switch process sends to another: many packets in one datagram, since cost follows datagrams, not bytes.
// Its packets carry only differences of time, so the two processes need no common clock.
#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "platform/platform.h"
#include "switch/packet.h"
#include "switch/tagged_channel.h"

namespace taketurns {

static_assert(std::endian::native == std::endian::little, "Bundles are copied as they lie in memory.");

struct BundleHeader {
  uint64_t run = 0;  ///< Bundles of other runs are dropped.
  Duration age{};    ///< The time from the base of its frames' times until it was sent.
  Time sent;         ///< By the sender's clock. Other hosts use it only to measure jitter.
};

/// Precedes each packet.
struct Frame {
  Duration arrival{};  ///< When the packet reaches the far end of the link that it is on.
  Headers headers;
  uint16_t size = 0;
  uint16_t hop : 15 = 0;
  uint16_t more : 1 = 0;
};

inline constexpr size_t kMaxBundledPacket =
    kMaxBatchBytes - TaggedChannel::kOverhead - sizeof(BundleHeader) - sizeof(Frame);

class BundleWriter {
 public:
  bool empty() const { return length_ == sizeof(BundleHeader); }
  /// The bundle's length if a packet of `size` bytes were added.
  size_t length_with(size_t size) const { return length_ + sizeof(Frame) + size; }

  void add(const Frame& frame, ByteSpan packet) {
    if (const size_t needed = length_with(packet.size()); bytes_.size() < needed) bytes_.resize(needed);
    std::memcpy(bytes_.data() + length_, &frame, sizeof frame);
    std::memcpy(bytes_.data() + length_ + sizeof frame, packet.data(), packet.size());
    length_ = length_with(packet.size());
  }

  /// The result is valid until the next add(), which begins another bundle.
  ByteSpan finish(const BundleHeader& header) {
    std::memcpy(bytes_.data(), &header, sizeof header);
    return {bytes_.data(), std::exchange(length_, sizeof header)};
  }

 private:
  std::vector<std::byte> bytes_;
  size_t length_ = sizeof(BundleHeader);
};

class BundleReader {
 public:
  explicit BundleReader(ByteSpan bundle) : rest_(bundle) {}

  /// Reads the header, and after that each Frame. Returns nothing if too few bytes are left.
  template <typename Fields>
  std::optional<Fields> read() {
    const auto bytes = read_bytes(sizeof(Fields));
    if (!bytes) return std::nullopt;
    Fields fields;
    std::memcpy(&fields, bytes->data(), sizeof fields);
    return fields;
  }

  std::optional<ByteSpan> read_bytes(size_t count) {
    if (rest_.size() < count) return std::nullopt;
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

 private:
  ByteSpan rest_;
};

}  // namespace taketurns
