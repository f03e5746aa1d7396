#pragma once

#include "durable/cursor_file.h"
#include "durable/fence.h"
#include "durable/resumption.h"

namespace taketurns {

/// All that one end of a stream keeps across restarts: what its file holds, and what the next save adds to that.
class Ledger : private CursorFile {
 public:
  using CursorFile::Gate;

  /// In place of SavedState::source_version, after a start with no state. Zero says that no version was given.
  static constexpr uint64_t kUnknownVersion = 1;

  /// Reads the file, and throws as CursorFile and Resumption do. `role` is "sender" or "receiver".
  Ledger(Disk& disk, std::string_view stream, std::string_view role, const std::optional<Cursor>& resume_from,
         Disk::Report on_saved, Duration read_timeout, Gate gate = {});

  using CursorFile::has_failed;
  using CursorFile::history;
  using CursorFile::is_writing;
  using CursorFile::remember;
  using CursorFile::saved;
  using CursorFile::wanted;

  /// See SavedState.
  uint64_t former_bytes() const { return former_bytes_; }
  uint64_t bytes_ever_saved() const { return std::max(wanted().cursor.bytes, former_bytes_); }

  void save(const Cursor& place, bool finished, const Fence& fence);
  /// Saves what the fence knows of the holder, if it can leave the rest of the file as it is.
  void save_holder(const Fence& fence);
  /// Keeps only the count of bytes, to detect a loss. The file keeps its cursor until the next save().
  void forget_digests();
  /// Prepares a save of the receiver's place, although nothing links it to this end's bytes.
  void move_to(const Cursor& place, uint64_t its_crc_bytes);

  const Resumption resumed;
  /// The next save takes these. See SavedState.
  KnownPeer peer = saved().peer;
  bool is_in_doubt = saved().is_in_doubt;
  uint64_t crc_bytes = resumed.crc_bytes;
  uint64_t source_version = saved() == SavedState{} ? kUnknownVersion : saved().source_version;

 private:
  uint64_t former_bytes_ = saved().former_bytes;
  bool has_unsaved_forgetting_ = false;
};

}  // namespace taketurns
