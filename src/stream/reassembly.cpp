#include "stream/reassembly.h"

#include <fmt/format.h>

#include <cassert>

#include "base/ensure.h"
#include "base/flagged_lines.h"
#include "base/streaming_copy.h"

namespace taketurns {
namespace {

// A message or a run of buffers of this size will have left the processor's caches before it is read.
constexpr size_t kLargerThanCache = 4 << 20;
// Copying so much takes about a millisecond, and more than keeps up with what arrives in one pass.
constexpr uint64_t kSlice = 4 << 20;

void require_room(size_t length, size_t room) {
  if (length <= room) return;
  throw Error(ErrorCode::message_too_large,
              fmt::format("a message has {} bytes, and the receiver has room for {}", length, room));
}

size_t last_line_of(ByteSpan message) { return message.empty() ? 0 : whole_lines(message.size() - 1); }

bool is_whole_lines(uint64_t begin, uint64_t end, ByteSpan message) {
  return begin == whole_lines(begin) && (end == whole_lines(end) || end == message.size());
}

}  // namespace

Credit Reassembly::credit() const {
  return {.posted_below = handed_over_.messages + posted_.size(),
          .messages_below = handed_over_.messages + Credit::kMaxMessagesAhead,
          .starting_below = handed_over_.bytes + static_cast<uint64_t>(window_.count())};
}

Bytes Reassembly::arrived() const {
  uint64_t bytes = 0;
  for (size_t index = 0; index < partials_.size(); ++index) {
    bytes += partials_[index].prefix;
    for (const auto& range : partials_[index].beyond.ranges()) bytes += range.end - range.begin;
  }
  return Bytes(static_cast<int64_t>(bytes));
}

void Reassembly::post(std::span<std::byte> buffer, SpareBuffers* spares) {
  spares_ = spares;
  posted_.push_back(buffer);
  posted_in_a_row_ += buffer.size();
  outgrows_cache_ = (outgrows_cache_ && posted_.size() > 1) || posted_in_a_row_ >= kLargerThanCache;
}

// A partly received message moves into the buffer, so that the rest of it needs no extra memory or copy.
bool Reassembly::continue_post() {
  if (posted_.empty() || posted_.size() > partials_.size()) return false;
  const size_t index = posted_.size() - 1;
  const std::span<std::byte> buffer = posted_.back();
  Partial& partial = partials_[index];
  const bool is_whole = partial.prefix == partial.buffer.size();
  if (!partial.storage || partial.was_withdrawn || is_whole || partial.buffer.size() > buffer.size()) return false;
  if (places_lines_) {
    move_lines(partial, buffer.data());
    return false;
  }
  if (copy_slice(partial, buffer.data())) return true;
  pins_.wait_for(handed_over_.messages + index, handed_over_.messages + index + 1);
  move_arrived(partial, buffer.data());
  drop_storage(partial);
  return false;
}

bool Reassembly::prepare_take() {
  if (!has_message() || posted_.empty()) return false;
  Partial& partial = partials_.front();
  const std::span<std::byte> buffer = posted_.front();
  return partial.storage && partial.buffer.size() <= buffer.size() && copy_slice(partial, buffer.data());
}

bool Reassembly::prepare_withdraw() {
  uint64_t moved = 0;
  for (size_t index = 0; index < std::min(partials_.size(), posted_.size()); ++index) {
    if (!is_in_posted_buffer(index)) continue;
    if (moved >= kSlice || copy_slice(partials_[index], next_storage_of(index))) return true;
    moved += partials_[index].prefix;
    move_to_storage(index);
  }
  return false;
}

bool Reassembly::copy_slice(Partial& partial, std::byte* to) {
  if (partial.prefix - partial.copied <= kSlice) return false;
  std::copy_n(partial.buffer.data() + partial.copied, kSlice, to + partial.copied);
  partial.copied += kSlice;
  return true;
}

std::byte* Reassembly::next_storage_of(size_t index) {
  Partial& partial = partials_[index];
  if (!partial.next_storage) partial.next_storage = std::make_shared_for_overwrite<std::byte[]>(partial.buffer.size());
  return partial.next_storage.get();
}

void Reassembly::move_to_storage(size_t index) {
  Partial& partial = partials_[index];
  pins_.wait_for(handed_over_.messages + index, handed_over_.messages + index + 1);
  move_arrived(partial, next_storage_of(index));
  partial.storage = std::move(partial.next_storage);
  partial.was_withdrawn = true;
}

void Reassembly::drop_storage(Partial& partial) {
  if (std::exchange(partial.is_spare, false)) spares_->give_back(std::move(partial.storage));
  partial.storage.reset();
}

void Reassembly::move_arrived(Partial& partial, std::byte* to) {
  const uint64_t copied = std::exchange(partial.copied, 0);
  std::copy_n(partial.buffer.data() + copied, partial.prefix - copied, to + copied);
  for (const RangeSet* ranges : {&partial.beyond, &partial.reserved}) {
    for (const auto& range : ranges->ranges()) {
      std::copy(partial.buffer.data() + range.begin, partial.buffer.data() + range.end, to + range.begin);
    }
  }
  partial.buffer = {to, partial.buffer.size()};
}

void Reassembly::store_lines(Partial& partial, uint64_t offset, ByteSpan bytes) {
  const size_t last_line = last_line_of(partial.buffer);
  if (!bytes.empty() && offset + bytes.size() > last_line) {
    if (!partial.last_line) partial.last_line = std::make_shared_for_overwrite<std::byte[]>(kFlaggedLine);
    std::ranges::copy(bytes.subspan(last_line - offset), partial.last_line.get());
    bytes = bytes.first(last_line - offset);
  }
  publish_lines(bytes, partial.buffer.data() + offset);
}

void Reassembly::move_lines(Partial& partial, std::byte* to) {
  partial.reserved_in_former = partial.reserved;
  partial.former_storage = std::move(partial.storage);
  const ByteSpan former = std::exchange(partial.buffer, {to, partial.buffer.size()});
  store_lines(partial, 0, former.first(partial.prefix));
  for (const auto& [begin, end] : partial.beyond.ranges())
    store_lines(partial, begin, former.subspan(begin, end - begin));
  if (partial.reserved.empty()) partial.former_storage.reset();
}

std::byte* Reassembly::place_for(uint64_t message, uint32_t offset, size_t length) {
  const uint64_t index = message - handed_over_.messages;
  const uint64_t end = uint64_t{offset} + length;
  // Until a genuine fragment has given the message's length, any byte of a posted buffer may lie past its end.
  if (index >= partials_.size() || !partials_[index].started) return nullptr;
  const Partial& partial = partials_[index];
  if (places_lines_ && (!is_whole_lines(offset, end, partial.buffer) || end > last_line_of(partial.buffer)))
    return nullptr;
  const bool vacant = offset >= partial.prefix && end <= partial.buffer.size() && !partial.beyond.overlaps(offset, end);
  return vacant ? partial.buffer.data() + offset : nullptr;
}

void Reassembly::reserve(uint64_t message, uint32_t offset, size_t length) {
  assert(length > 0 && place_for(message, offset, length) != nullptr && !is_reserved(message, offset, length));
  partials_[message - handed_over_.messages].reserved.insert(offset, offset + length);
}

bool Reassembly::is_reserved(uint64_t message, uint32_t offset, size_t length) const {
  const uint64_t index = message - handed_over_.messages;
  return !pins_.empty() && index < partials_.size() && partials_[index].reserved.overlaps(offset, offset + length);
}

ByteSpan Reassembly::end_reservation(uint64_t message, uint32_t offset, size_t length) {
  Partial& partial = partials_[message - handed_over_.messages];
  partial.reserved.erase(offset, offset + length);
  if (!partial.reserved_in_former.overlaps(offset, offset + length)) return partial.buffer.subspan(offset, length);
  partial.reserved_in_former.erase(offset, offset + length);
  return {&partial.former_storage[offset], length};
}

void Reassembly::cancel_reservations() {
  if (pins_.empty()) return;
  pins_.revoke_all();
  parts_.clear();
  for (size_t index = 0; index < partials_.size(); ++index)
    partials_[index].reserved = partials_[index].reserved_in_former = {};
}

void Reassembly::add(uint64_t message, const DataHeader& header, ByteSpan bytes) {
  if (message < whole_.messages) return;
  const uint64_t index = message - handed_over_.messages;
  const uint64_t end = uint64_t{header.offset} + bytes.size();
  if (index >= Credit::kMaxMessagesAhead || whole_.ended)
    throw Error(ErrorCode::incompatible, "the sender overran the stream");
  while (partials_.size() <= index) partials_.push_back({});
  Partial& partial = partials_[index];
  if (!partial.started) start(partial, index, header);
  if (header.message_length != partial.buffer.size() || end > partial.buffer.size() ||
      (places_lines_ && !is_whole_lines(header.offset, end, partial.buffer))) {
    throw Error(ErrorCode::incompatible, "a fragment does not fit its message");
  }
  ensure(!is_reserved(message, header.offset, bytes.size()), "two fragments never go to one place");
  std::byte* place = partial.buffer.data() + header.offset;
  if (place != bytes.data() && places_lines_ && !partial.storage) {
    store_lines(partial, header.offset, bytes);
  } else if (place != bytes.data()) {
    // A digest reads the bytes at once, so they must then stay in the cache.
    const bool bypasses_cache = !parts_.function() && (outgrows_cache_ || partial.buffer.size() >= kLargerThanCache);
    bypasses_cache ? streaming_copy(bytes, place) : void(std::copy(bytes.begin(), bytes.end(), place));
  }

  if (header.offset > partial.prefix) return partial.beyond.insert(header.offset, end);
  partial.prefix = std::max(partial.prefix, end);
  while (!partial.beyond.empty() && partial.beyond.ranges().front().begin <= partial.prefix) {
    partial.prefix = std::max(partial.prefix, partial.beyond.ranges().front().end);
    partial.beyond.drop_lowest();
  }
  advance_whole();
}

void Reassembly::start(Partial& partial, size_t index, const DataHeader& header) {
  const size_t length = header.message_length;
  if (index < posted_.size()) {
    require_room(length, posted_[index].size());
    partial.buffer = posted_[index].first(length);
  } else {
    const size_t promised = handed_over_.messages + index < withdrawn_below_ ? largest_withdrawn_ : 0;
    require_room(length, std::max(static_cast<size_t>(max_message_.count()), promised));
    try {
      partial.is_spare = spares_ != nullptr && !places_lines_ && SpareBuffers::suit(length);
      partial.storage = partial.is_spare ? spares_->take() : std::make_shared_for_overwrite<std::byte[]>(length);
    } catch (const std::bad_alloc&) {
      throw Error(ErrorCode::message_too_large, fmt::format("there is no memory for a message of {} bytes", length));
    }
    partial.buffer = {partial.storage.get(), length};
  }
  partial.is_end = (header.packet.kind & kind::kEnd) != 0;
  partial.started = true;
}

// The digest follows the bytes as they come into order, while they are still in the cache.
void Reassembly::advance_whole() {
  constexpr uint64_t kDigestStep = 32 << 10;
  for (size_t index = whole_.messages - handed_over_.messages; index < partials_.size() && !whole_.ended; ++index) {
    Partial& partial = partials_[index];
    const bool whole = partial.started && partial.prefix == partial.buffer.size();
    const MessagePosition reached{whole_.messages, static_cast<uint32_t>(partial.prefix)};
    if (parts_.function() &&
        (whole || (partial.prefix >= digested_ + kDigestStep && !parts_.has_part_across(reached)))) {
      parts_.advance(running_, {whole_.messages, static_cast<uint32_t>(digested_)},
                     partial.buffer.subspan(digested_, partial.prefix - digested_));
      digested_ = partial.prefix;
    }
    if (!whole) return;
    partial.end = whole_ = {whole_.messages + 1, whole_.bytes + partial.buffer.size(), running_.digest, partial.is_end};
    digested_ = 0;
  }
}

Message Reassembly::take() {
  Partial partial = partials_.pop_front();
  posted_in_a_row_ = 0;
  if (!posted_.empty()) {
    const std::span<std::byte> buffer = posted_.pop_front();
    require_room(partial.buffer.size(), buffer.size());
    if (places_lines_ && !partial.storage) {
      partial.buffer = {partial.last_line.get(), partial.buffer.size() - last_line_of(partial.buffer)};
      partial.storage = std::move(partial.last_line);
    } else if (!places_lines_ && partial.storage) {  // It was whole before the buffer was posted.
      move_arrived(partial, buffer.data());
      drop_storage(partial);
    }
  }
  handed_over_ = partial.end;
  return {{partial.buffer, std::move(partial.storage)}, partial.end};
}

void Reassembly::withdraw() {
  for (size_t index = 0; index < std::min(partials_.size(), posted_.size()); ++index) {
    if (is_in_posted_buffer(index)) move_to_storage(index);
    partials_[index].copied = 0;
  }
  if (handed_over_.messages >= withdrawn_below_) largest_withdrawn_ = 0;
  withdrawn_below_ = std::max(withdrawn_below_, handed_over_.messages + posted_.size());
  while (!posted_.empty()) largest_withdrawn_ = std::max(largest_withdrawn_, posted_.pop_front().size());
}

void Reassembly::forget_unreceived() {
  whole_ = handed_over_;
  forget_incomplete();
}

void Reassembly::forget_incomplete() {
  pins_.revoke_all();
  parts_.clear();
  while (partials_.size() > whole_.messages - handed_over_.messages) partials_.pop_back();
  digested_ = 0;
  running_ = whole_;
}

}  // namespace taketurns
