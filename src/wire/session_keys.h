#pragma once

#include "wire/packet.h"

namespace taketurns {

/// Seals or opens one direction of a session. The packet number is the nonce, and every 2^24 packets have their own
/// key, which keeps that within its usage limit.
class PacketKeys {
 public:
  /// `direction` is kind::kRequest or kind::kReply.
  PacketKeys(Crypto& crypto, const Secret& session_secret, uint8_t direction)
      : crypto_(crypto), session_secret_(session_secret), direction_(direction) {}

  Cipher& cipher(PacketNumber number) {
    const uint64_t phase = number >> kPacketNumberBits;
    Phase& kept = phases_[phase % 2];
    if (kept.number != phase) kept = derive(phase);
    return *kept.cipher;
  }

  /// Room for a packet that must be authenticated before it shows. It lasts until the next call.
  std::span<std::byte> scratch(size_t size) {
    if (scratch_.size() < size) scratch_.resize(size);
    return std::span(scratch_).first(size);
  }

  /// Returns the same keys with separate cipher contexts, for another thread.
  PacketKeys copy() const { return {crypto_, session_secret_, direction_}; }

  /// Builds a control packet in `out`, and returns its size.
  size_t seal_frames(SessionId session, PacketNumber number, ByteSpan frames, std::span<std::byte> out);
  /// Decrypts a control packet into `buffer` and returns its frames, or nothing if it fails authentication.
  std::optional<ByteSpan> open_frames(PacketNumber number, ByteSpan packet, std::vector<std::byte>& buffer);

 private:
  struct Phase {
    uint64_t number = UINT64_MAX;
    std::unique_ptr<Cipher> cipher;
  };

  Phase derive(uint64_t phase) const;

  Crypto& crypto_;
  std::array<Phase, 2> phases_;
  Secret session_secret_;
  uint8_t direction_;
  std::vector<std::byte> scratch_;
};

/// The same keys for each lane, since a cipher context serves one thread at a time.
class LaneKeys {
 public:
  explicit LaneKeys(PacketKeys& serving) : serving_(serving) {}

  /// The serving thread calls this before it submits a task that uses them.
  void ready_for(const Lanes& lanes) {
    while (std::ssize(others_) < lanes.count() - 1) others_.push_back(serving_.copy());
  }
  PacketKeys& on(LaneIndex lane) { return lane == kServingLane ? serving_ : others_[lane - 1]; }

 private:
  PacketKeys& serving_;
  std::vector<PacketKeys> others_;
};

}  // namespace taketurns
