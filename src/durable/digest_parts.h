// Lanes digest the bytes that they seal or open, while those are in their caches. The serving thread only joins the
// parts.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "base/ring.h"
#include "durable/digest.h"

namespace taketurns {

/// A byte of a stream.
struct MessagePosition {
  uint64_t message = 0;
  uint32_t offset = 0;
  auto operator<=>(const MessagePosition&) const = default;
};

/// The digest, from zero, of consecutive bytes of one message.
struct DigestPart {
  uint32_t end() const { return start.offset + length; }

  MessagePosition start;
  uint32_t length = 0;
  uint64_t digest = 0;
};

/// The parts that lie ahead of a stream's digest. They only save work: the stream digests whatever no part covers.
class DigestParts {
 public:
  explicit DigestParts(Digest function) : function_(function) {}

  const Digest& function() const { return function_; }
  void add(const DigestPart& part);
  size_t size() const { return parts_.size(); }
  void clear() { parts_.clear(); }
  /// Whether the digest would waste a part by stopping at `position`.
  bool has_part_across(MessagePosition position) const;
  /// Returns the first part that does not start before `position`, and forgets the earlier ones.
  std::optional<DigestPart> first_from(MessagePosition position);
  /// Moves `place` past `bytes`, which lie in one message from `start` on. It reads only those that no part covers.
  void advance(Cursor& place, MessagePosition start, ByteSpan bytes);

 private:
  Digest function_;
  Ring<DigestPart> parts_;  // In the order of their starts.
};

/// Makes one task's parts. The serving thread calls begin() and finish(), and any lane may call add() between them.
class PartDigester {
 public:
  PartDigester() { parts_.reserve(kMaxBatchDatagrams); }

  /// For an ephemeral stream, the other calls do nothing.
  void begin(DigestParts& stream);
  void add(MessagePosition start, ByteSpan bytes);
  /// Gives the parts to the stream, which must still have those bytes.
  void finish();

 private:
  DigestParts* stream_ = nullptr;
  Digest function_;
  std::vector<DigestPart> parts_;
};

}  // namespace taketurns
