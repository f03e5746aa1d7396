#include "shared_memory/shared_ring.h"

#include <algorithm>
#include <bit>
#include <cassert>
#include <cstring>
#include <utility>

#include "base/ensure.h"

// Every atomic access here is sequentially consistent. An end stores its position and then loads the peer's flag, while
// the peer stores that flag and then loads the position. So at least one sees the other's store, and no wake is missed.

namespace taketurns {

static_assert(std::atomic<uint64_t>::is_always_lock_free, "a lock would not be shared between processes");

RingEnd::RingEnd(RingControl& control, std::span<std::byte> memory) : control_(control), memory_(memory) {
  assert(std::has_single_bit(memory.size()) && memory.size() >= sizeof(Prefix));
}

bool RingWriter::has_room(size_t payload, size_t spare) {
  const size_t size = size_for(payload);
  const size_t skipped = size > ahead().size() ? ahead().size() : 0;
  const auto fits = [&] { return position_ - peer_position_ + skipped + size + spare <= memory_.size(); };
  if (!fits()) {
    const uint64_t consumed = control_.consumed;
    is_corrupt_ |= consumed < peer_position_ || consumed > position_;
    if (!is_corrupt_) peer_position_ = consumed;
  }
  return !is_corrupt_ && fits();
}

bool RingWriter::write(const LinkRecord& record) {
  const size_t size = size_for(record.payload.size());
  if (size > ahead().size()) {
    const Prefix skip;
    std::memcpy(ahead().data(), &skip, sizeof skip);
    position_ += ahead().size();
  }
  ensure(position_ + size - peer_position_ <= memory_.size(), "a record overwrites none that is unread");
  const Prefix prefix{record.header, static_cast<uint32_t>(record.payload.size())};
  std::memcpy(ahead().data(), &prefix, sizeof prefix);
  copier_.copy(record.payload, ahead().data() + sizeof prefix);
  control_.written = position_ += size;
  return take(control_.reader_sleeps);
}

std::optional<LinkRecord> RingReader::peek() {
  if (position_ == peer_position_) peer_position_ = control_.written;
  while (position_ != peer_position_ && !is_corrupt_) {
    const uint64_t unread = peer_position_ - position_;
    const std::span<const std::byte> bytes = ahead();
    Prefix prefix;
    std::memcpy(&prefix, bytes.data(), sizeof prefix);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // What is checked and what is used must be the same copy.
    const bool is_skip = prefix.header.kind == LinkRecord::Kind{};
    peeked_size_ = is_skip ? bytes.size() : size_for(prefix.length);
    // A skip is always followed by the record that did not fit, and no record is too long to start the ring.
    const bool is_sound = is_skip ? peeked_size_ < unread && bytes.size() <= size_for(LinkRecord::kMaxPayload)
                                  : peeked_size_ <= std::min<uint64_t>(unread, bytes.size());
    is_corrupt_ = unread > memory_.size() || !is_sound;
    if (is_corrupt_) break;
    if (!is_skip) return LinkRecord{prefix.header, bytes.subspan(sizeof prefix, prefix.length)};
    position_ += peeked_size_;
  }
  return std::nullopt;
}

bool RingReader::consume() {
  ensure(peeked_size_ > 0, "a record is read before it is consumed");
  control_.consumed = position_ += std::exchange(peeked_size_, 0);
  return take(control_.writer_sleeps);
}

}  // namespace taketurns
