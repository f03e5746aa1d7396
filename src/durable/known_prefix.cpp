#include "durable/known_prefix.h"

namespace taketurns {

void KnownPrefix::start_at(const Cursor& base) {
  passed_ = base.bytes;
  check_base(base);
}

void KnownPrefix::extend_to(const Cursor& end, const Cursor& base) {
  if (!is_before(end_, end)) return;
  end_ = end;
  passed_ = std::max(passed_, base.bytes);
  check_base(base);
}

void KnownPrefix::check_base(const Cursor& base) {
  if (base.bytes != end_.bytes && (base.bytes < end_.bytes ? base : end_).ended) is_contradicted_ = true;
  if (base.bytes == 0 || base.bytes > end_.bytes) return;
  const Cursor& place = next_place(base.bytes - 1);
  if (place.bytes == base.bytes && place.digest != base.digest) is_contradicted_ = true;
}

void KnownPrefix::digest(const Digest& function, Cursor& running, ByteSpan bytes) {
  if (end_.ended && running.bytes + bytes.size() > end_.bytes) is_contradicted_ = true;
  while (running.bytes < end_.bytes) {
    const Cursor& place = next_place(running.bytes);
    const size_t distance = place.bytes - running.bytes;
    function.advance(running, bytes.first(std::min(distance, bytes.size())));
    if (distance > bytes.size()) return;
    bytes = bytes.subspan(distance);
    passed_ = std::max(passed_, place.bytes);
    if (place.digest != running.digest) is_contradicted_ = true;
  }
  function.advance(running, bytes);
}

const Cursor& KnownPrefix::next_place(uint64_t bytes) const {
  const Ring<Cursor>& places = history_->places();
  const size_t next = history_->first_beyond(bytes);
  return next < places.size() && places[next].bytes < end_.bytes ? places[next] : end_;
}

}  // namespace taketurns
