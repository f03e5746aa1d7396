#pragma once

#include <list>

#include "peers/records.h"

namespace taketurns {

/// Carries messages both ways between two endpoints, whole and in order, in notes that may be lost, repeated or
/// reordered. Either end may forget its state. Its unsent messages are then lost, and one may arrive twice.
class MessagePipe {
 public:
  static constexpr size_t kMaxMessageSize = 128 << 10;

  /// `first` must not be below the end() of any earlier pipe to this peer.
  explicit MessagePipe(uint64_t first) : oldest_(first), next_(first) {}

  void push(ByteSpan message);
  /// The number of the next piece to be pushed.
  uint64_t end() const { return oldest_ + pieces_.size(); }
  bool has_delivered(uint64_t end) const { return oldest_ >= end; }
  bool is_empty() const { return pieces_.empty(); }
  bool has_unsent() const { return next_ < end(); }
  bool has_unacknowledged() const { return next_ > oldest_; }
  /// Makes all that is not acknowledged unsent again.
  void rewind() { next_ = oldest_; }

  /// Completes the header, and returns it with as many unsent pieces as fit, if `with_pieces`.
  Blob write(NoteHeader header, bool with_pieces);
  /// Returns the messages that the note completes.
  std::vector<Blob> read(const NoteHeader& header, ByteSpan pieces);

 private:
  std::list<Blob> pieces_;
  uint64_t oldest_;
  uint64_t next_;
  uint64_t received_ = 0;
  std::optional<Blob> partial_;
};

}  // namespace taketurns
