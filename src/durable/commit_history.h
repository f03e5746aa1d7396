#pragma once

#include <tuple>

#include "base/ring.h"
#include "taketurns/stream.h"

namespace taketurns {

/// Whether `a` is an earlier position than `b`, even if the same bytes were split into different messages.
inline bool is_before(const Cursor& a, const Cursor& b) {
  return std::tie(a.bytes, a.ended, a.messages) < std::tie(b.bytes, b.ended, b.messages);
}

/// After a repair, the same bytes may end after another number of messages.
inline bool stands_at(const Cursor& a, const Cursor& b) {
  return a == b || (a.ended && b.ended && a.bytes == b.bytes && a.digest == b.digest);
}

/// The latest places that a stream has passed, in order. A sender that queues old messages again compares its digests
/// with them.
class CommitHistory {
 public:
  static constexpr size_t kMaxCommits = 8192;

  explicit CommitHistory(size_t capacity = kMaxCommits + 1) : capacity_(capacity) {}

  const Ring<Cursor>& places() const { return places_; }
  void clear() { places_ = {}; }

  /// If the stream has gone back, the places from this one on are forgotten.
  void add(const Cursor& place) {
    while (!places_.empty() && !(is_before(places_.back(), place) && places_.back().messages < place.messages)) {
      places_.pop_back();
    }
    if (places_.size() == capacity_) places_.pop_front();
    places_.push_back(place);
  }

  /// The last place that has no more than this many messages before it.
  std::optional<Cursor> last_within(uint64_t messages) const {
    const size_t count = places_.partition_point([&](const Cursor& place) { return place.messages <= messages; });
    return count > 0 ? std::optional(places_[count - 1]) : std::nullopt;
  }

  /// Likewise for bytes.
  std::optional<Cursor> last_within_bytes(uint64_t bytes) const {
    const size_t count = first_beyond(bytes);
    return count > 0 ? std::optional(places_[count - 1]) : std::nullopt;
  }

  bool has(const Cursor& cursor) const { return last_within(cursor.messages) == cursor; }

  /// The index of the first place that lies beyond this many bytes.
  size_t first_beyond(uint64_t bytes) const {
    return places_.partition_point([&](const Cursor& place) { return place.bytes <= bytes; });
  }

 private:
  size_t capacity_;
  Ring<Cursor> places_;
};

}  // namespace taketurns
