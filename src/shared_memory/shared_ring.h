// A single-producer, single-consumer queue of records in shared memory. Each end keeps its own position privately and
// validates all that it reads, so corrupt memory cannot make it access anything outside the ring.
#pragma once

#include <atomic>

#include "platform/local_peers.h"
#include "shared_memory/ring_copier.h"

namespace taketurns {

/// What the two ends of a ring tell each other. It starts as zeros. Positions count bytes, and never wrap.
struct RingControl {
  static constexpr size_t kApart = 128;  // Processors fetch cache lines in pairs.

  alignas(kApart) std::atomic<uint64_t> written;
  alignas(kApart) std::atomic<uint64_t> consumed;
  alignas(kApart) std::atomic<uint32_t> reader_sleeps;
  std::atomic<uint32_t> writer_sleeps;
};

/// What the writer and the reader have in common.
class RingEnd {
 public:
  bool is_corrupt() const { return is_corrupt_; }

 protected:
  /// Precedes each payload, which therefore starts a cache line. A prefix with no kind tells the reader to wrap around.
  struct alignas(64) Prefix {
    LinkRecord::Header header;
    uint32_t length = 0;
  };

  /// The size of `memory` is a power of two.
  RingEnd(RingControl& control, std::span<std::byte> memory);

  static size_t size_for(size_t payload) {
    return (2 * sizeof(Prefix) + payload - 1) / sizeof(Prefix) * sizeof(Prefix);
  }
  /// From this end's position to the end of the memory.
  std::span<std::byte> ahead() const { return memory_.subspan(position_ & (memory_.size() - 1)); }
  /// Returns whether the peer has set `flag` to say that it sleeps, and clears it. The caller must then wake the peer.
  static bool take(std::atomic<uint32_t>& flag) { return flag.load() != 0 && flag.exchange(0) != 0; }

  RingControl& control_;
  const std::span<std::byte> memory_;
  uint64_t position_ = 0;
  uint64_t peer_position_ = 0;  // A cached copy, since reading the shared one costs a cache miss.
  bool is_corrupt_ = false;
};

class RingWriter : public RingEnd {
 public:
  RingWriter(RingControl& control, std::span<std::byte> memory) : RingEnd(control, memory) {}

  /// Whether a record with this much payload would leave `spare` bytes free.
  bool has_room(size_t payload, size_t spare);
  /// Requires has_room(). Returns whether the reader must be woken.
  bool write(const LinkRecord& record);
  /// After announcing sleep, ask has_room() again.
  void set_sleeping(bool sleeping) { control_.writer_sleeps = sleeping; }

 private:
  RingCopier copier_;
};

class RingReader : public RingEnd {
 public:
  RingReader(RingControl& control, std::span<std::byte> memory) : RingEnd(control, memory) {}

  std::optional<LinkRecord> peek();
  /// Frees the record that peek() gave. Returns whether the writer must be woken.
  bool consume();
  /// After announcing sleep, peek() again.
  void set_sleeping(bool sleeping) { control_.reader_sleeps = sleeping; }

 private:
  size_t peeked_size_ = 0;
};

}  // namespace taketurns
