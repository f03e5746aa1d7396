#include "durable/known_prefix.h"

namespace taketurns {

void KnownPrefix::start_at(const Place& base) {
  passed_ = base.bytes;
  check_base(base);
}

void KnownPrefix::extend_to(const Place& end, const Place& base) {
  if (!is_before(end_, end)) return;
  end_ = end;
  passed_ = std::max(passed_, base.bytes);
  check_base(base);
}

void KnownPrefix::check_base(const Place& base) {
  if (base.bytes != end_.bytes && (base.bytes < end_.bytes ? base : end_).ended) is_contradicted_ = true;
  if (base.bytes == 0 || base.bytes > end_.bytes) return;
  const Place& place = next_place(base.bytes - 1);
  if (place.bytes == base.bytes && place.has_other_bytes_than(base)) is_contradicted_ = true;
}

void KnownPrefix::digest(const Digest& function, Place& running, ByteSpan bytes) {
  if (end_.ended && running.bytes + bytes.size() > end_.bytes) is_contradicted_ = true;
  while (running.bytes < end_.bytes) {
    const Place& place = next_place(running.bytes);
    const size_t distance = place.bytes - running.bytes;
    function.advance(running, bytes.first(std::min(distance, bytes.size())), place.tail_start());
    if (distance > bytes.size()) return;
    bytes = bytes.subspan(distance);
    passed_ = std::max(passed_, place.bytes);
    if (place.has_other_bytes_than(running)) is_contradicted_ = true;
    if (place.tail.length > running.tail.length && place.tail_start() >= function.tail_start) running.tail = place.tail;
  }
  function.advance(running, bytes);
}

const Place& KnownPrefix::next_place(uint64_t bytes) const {
  const Ring<Place>& places = history_->places();
  const size_t next = history_->first_beyond(bytes);
  return next < places.size() && places[next].bytes < end_.bytes ? places[next] : end_;
}

}  // namespace taketurns
