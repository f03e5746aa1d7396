// The packets that a switch holds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <vector>

#include "platform/platform.h"
#include "scenario/scenario.h"

namespace taketurns {

/// Stands for one of a worker's UDP ports. See edge_ports.h.
using PortSlot = uint8_t;
inline constexpr PortSlot kListeningSlot = 0;
inline constexpr int kPortSlots = kMaxPaths;

struct PortPair {
  PortSlot source = kListeningSlot;
  PortSlot target = kListeningSlot;

  bool operator==(const PortPair&) const = default;
};

/// What a switch reads in a packet's IP and UDP headers.
struct Headers {
  WorkerId source = 0;
  WorkerId target = 0;
  PortPair ports;
  uint8_t dscp = 0;

  bool operator==(const Headers&) const = default;
};

/// One datagram. Its bytes follow it in memory.
struct Packet {
  Packet* next = nullptr;
  uint16_t size = 0;
  uint16_t hop = 0;   ///< How many links of its route it has crossed.
  bool more = false;  ///< More packets of its sender's batch follow.
  PortPair ports;

  std::span<std::byte> bytes() { return {reinterpret_cast<std::byte*>(this + 1), size}; }
};

/// Grows to the most packets ever held at once, and reuses the latest freed, which the cache still holds.
class PacketPool {
 public:
  explicit PacketPool(size_t max_size) : slot_size_((sizeof(Packet) + max_size + kLine - 1) / kLine * kLine) {}

  Packet* copy_of(ByteSpan bytes, PortPair ports, uint16_t hop, bool more) {
    if (free_ == nullptr) grow();
    Packet* packet = free_;
    free_ = packet->next;
    *packet = {.size = static_cast<uint16_t>(bytes.size()), .hop = hop, .more = more, .ports = ports};
    std::memcpy(packet->bytes().data(), bytes.data(), bytes.size());
    return packet;
  }

  void release(Packet* packet) {
    packet->next = free_;
    free_ = packet;
  }

 private:
  static constexpr size_t kLine = 64;
  static constexpr size_t kSlotsPerBlock = 64;

  void grow() {
    std::byte* block = blocks_.emplace_back(slot_size_ * kSlotsPerBlock).data();
    for (size_t slot = 0; slot < kSlotsPerBlock; ++slot) release(new (block + slot * slot_size_) Packet);
  }

  size_t slot_size_;
  Packet* free_ = nullptr;
  std::vector<std::vector<std::byte>> blocks_;
};

}  // namespace taketurns
