#include "peers/message_pipe.h"

#include <cassert>
#include <utility>

#include "base/ensure.h"
#include "context/notes.h"

namespace taketurns {
namespace {

/// It leaves room in a note for the largest header.
constexpr size_t kMaxPieceSize = kMaxNoteSize - 64;

}  // namespace

void MessagePipe::push(ByteSpan message) {
  assert(!message.empty() && message.size() <= kMaxMessageSize);
  for (size_t start = 0; start < message.size(); start += kMaxPieceSize) {
    const size_t size = std::min(kMaxPieceSize, message.size() - start);
    append_record(pieces_.emplace_back(),
                  Piece{start == 0, start + size == message.size(), message.subspan(start, size)}, size);
  }
}

Blob MessagePipe::write(NoteHeader header, bool with_pieces) {
  ensure(oldest_ <= next_ && next_ <= end(), "a pipe sends what it holds");
  header.received = received_;
  header.oldest = oldest_;
  header.first = next_;
  Blob note;
  append_record(note, header);
  for (auto piece = std::next(pieces_.begin(), static_cast<ptrdiff_t>(next_ - oldest_));
       with_pieces && piece != pieces_.end() && note.size() + piece->size() <= kMaxNoteSize; ++piece, ++next_) {
    note.insert(note.end(), piece->begin(), piece->end());
  }
  return note;
}

std::vector<Blob> MessagePipe::read(const NoteHeader& header, ByteSpan pieces) {
  for (; !pieces_.empty() && oldest_ < header.received; ++oldest_) pieces_.pop_front();
  next_ = std::max(next_, oldest_);
  if (received_ < header.oldest) {
    received_ = header.oldest;
    partial_.reset();
  }
  std::vector<Blob> messages;
  for (uint64_t number = header.first; const std::optional<Piece> piece = take_record<Piece>(pieces); ++number) {
    if (number != received_) continue;
    ++received_;
    if (piece->begins_message) partial_.emplace();
    if (partial_ && partial_->size() + piece->bytes.size() > kMaxMessageSize) partial_.reset();
    if (!partial_) continue;
    partial_->insert(partial_->end(), piece->bytes.begin(), piece->bytes.end());
    if (piece->ends_message) messages.push_back(*std::exchange(partial_, std::nullopt));
  }
  return messages;
}

}  // namespace taketurns
