#include "durable/digest_parts.h"

#include "base/despite_exceptions.h"

namespace taketurns {

// Parts come nearly in order.
void DigestParts::add(const DigestPart& part) {
  parts_.push_back(part);
  for (size_t at = parts_.size() - 1; at > 0 && parts_[at].start < parts_[at - 1].start; --at) {
    std::swap(parts_[at], parts_[at - 1]);
  }
}

bool DigestParts::has_part_across(MessagePosition position) const {
  const size_t earlier = parts_.partition_point([&](const DigestPart& part) { return part.start < position; });
  return earlier > 0 && position < MessagePosition{parts_[earlier - 1].start.message, parts_[earlier - 1].end()};
}

std::optional<DigestPart> DigestParts::first_from(MessagePosition position) {
  while (!parts_.empty() && parts_.front().start < position) parts_.pop_front();
  return parts_.empty() ? std::nullopt : std::optional(parts_.front());
}

void DigestParts::advance(Cursor& place, MessagePosition start, ByteSpan bytes) {
  const uint64_t stop = start.offset + bytes.size();
  for (auto part = first_from(start); part && part->start.message == start.message && part->end() <= stop;
       part = first_from(start)) {
    function_.advance(place, bytes.first(part->start.offset - start.offset));
    place.bytes += part->length;
    place.digest = function_.crypto->join_digests(place.digest, part->digest, part->length);
    bytes = bytes.subspan(part->end() - start.offset);
    start.offset = parts_.pop_front().end();
  }
  function_.advance(place, bytes);
}

void PartDigester::begin(DigestParts& stream) {
  stream_ = &stream;
  function_ = stream.function();
  parts_.clear();
}

void PartDigester::add(MessagePosition start, ByteSpan bytes) {
  if (!function_) return;
  if (parts_.empty() || MessagePosition{parts_.back().start.message, parts_.back().end()} != start) {
    parts_.push_back({start});
  }
  DigestPart& part = parts_.back();
  part.digest = function_.crypto->extend_digest(part.digest, bytes);
  part.length += bytes.size();
}

void PartDigester::finish() {
  despite_exceptions([this] {
    for (const DigestPart& part : parts_) stream_->add(part);
  });
}

}  // namespace taketurns
