#include "protocol/known_prefix.h"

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

uint64_t KnownPrefix::digest(const Digest& function, uint64_t digest, ByteSpan bytes, uint64_t offset) {
  if (end_.ended && offset + bytes.size() > end_.bytes) is_contradicted_ = true;
  while (offset < end_.bytes) {
    const Cursor& place = next_place(offset);
    if (place.bytes - offset > bytes.size()) break;
    digest = function.extend(digest, bytes.first(place.bytes - offset));
    bytes = bytes.subspan(place.bytes - offset);
    offset = place.bytes;
    passed_ = std::max(passed_, offset);
    if (digest != place.digest) is_contradicted_ = true;
  }
  return function.extend(digest, bytes);
}

const Cursor& KnownPrefix::next_place(uint64_t bytes) const {
  const Ring<Cursor>& places = history_->places();
  const size_t next = history_->first_beyond(bytes);
  return next < places.size() && places[next].bytes < end_.bytes ? places[next] : end_;
}

}  // namespace taketurns
