#pragma once

#include "durable/cursor_file.h"

namespace taketurns {

/// The ends of the latest messages that a receiver has committed several at a time, at which a sender that repeats its
/// messages may flush. They have a file of their own, so that they push no commit out of the history. A commit does
/// not need that file to be saved, since its loss can only fail such a flush.
class MessageEnds {
 public:
  static constexpr std::string_view kSuffix = "ends";

  /// Reads the file, and keeps only what leads to `start` or to one of the `commits` before it. Throws Error(storage).
  MessageEnds(Disk& disk, std::string_view stream, const CommitHistory& commits, const Cursor& start,
              Duration read_timeout);

  std::optional<Cursor> last_within(uint64_t messages) const { return file_.history().last_within(messages); }
  /// The first `count` of these are being committed together.
  void save(const Ring<Cursor>& ends, size_t count);

 private:
  CursorFile file_;
};

}  // namespace taketurns
