#pragma once

#include <tuple>

#include "base/ring.h"
#include "wire/place.h"

namespace taketurns {

/// Whether `a` is an earlier position than `b`, even if the same bytes were split into different messages.
inline bool is_before(const Cursor& a, const Cursor& b) {
  return std::tie(a.bytes, a.ended, a.messages) < std::tie(b.bytes, b.ended, b.messages);
}

/// The latest places that a stream has passed, in order. A sender that queues old messages again compares its digests
/// with them.
class CommitHistory {
 public:
  static constexpr size_t kMaxCommits = 8192;

  explicit CommitHistory(size_t capacity = kMaxCommits + 1) : capacity_(capacity) {}

  const Ring<Place>& places() const { return places_; }
  void clear() { places_ = {}; }

  /// If the stream has gone back, the places from this one on are forgotten.
  void add(const Place& place) {
    while (!places_.empty() && !(is_before(places_.back(), place) && places_.back().messages < place.messages)) {
      places_.pop_back();
    }
    if (places_.size() == capacity_) places_.pop_front();
    places_.push_back(place);
  }

  /// The last place that has no more than this many messages before it.
  std::optional<Place> last_within(uint64_t messages) const {
    const size_t count = places_.partition_point([&](const Cursor& place) { return place.messages <= messages; });
    return count > 0 ? std::optional(places_[count - 1]) : std::nullopt;
  }

  /// Likewise for bytes.
  std::optional<Place> last_within_bytes(uint64_t bytes) const {
    const size_t count = first_beyond(bytes);
    return count > 0 ? std::optional(places_[count - 1]) : std::nullopt;
  }

  /// The first of the places that lead up to this one, a message at a time. Across a gap the bytes may have changed.
  std::optional<Place> start_of_run_to(const Place& end) const {
    size_t count = places_.partition_point([&](const Cursor& place) { return place.messages <= end.messages; });
    if (count == 0 || !places_[count - 1].matches(end)) return std::nullopt;
    while (count > 1 && places_[count - 2].messages + 1 == places_[count - 1].messages) --count;
    return places_[count - 1];
  }

  bool has(const Cursor& cursor) const { return last_within(cursor.messages) == cursor; }
  /// The cursor with its tail, if that is remembered.
  Place place_of(const Cursor& cursor) const { return has(cursor) ? *last_within(cursor.messages) : Place{cursor}; }

  /// The index of the first place that lies beyond this many bytes.
  size_t first_beyond(uint64_t bytes) const {
    return places_.partition_point([&](const Cursor& place) { return place.bytes <= bytes; });
  }

 private:
  size_t capacity_;
  Ring<Place> places_;
};

}  // namespace taketurns
