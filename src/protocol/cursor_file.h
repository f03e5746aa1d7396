#pragma once

#include "protocol/codec.h"

namespace taketurns {

/// The state that one end of a durable stream keeps on disk.
struct SavedState {
  Cursor cursor;  // A sender saves what is acknowledged, and a receiver what is committed.
  uint64_t highest_epoch = 0;
  uint64_t peer_epoch = 0;
  bool finished = false;  // A receiver sets this once the sender has saved the end too.

  bool operator==(const SavedState&) const = default;
  static void fields(auto& self, auto& codec) {
    codec(self.cursor, self.highest_epoch, self.peer_epoch, self.finished);
    codec.require(self.highest_epoch < kMaxCount && self.peer_epoch < kMaxCount);
  }
};

/// Keeps a SavedState in two checksummed copies, a disk block apart, and overwrites the older. A torn write thus
/// leaves the one before it. With no disk, for an ephemeral stream, every save is done at once.
class CursorFile {
 public:
  static constexpr uint64_t kVersion = 1;
  static constexpr size_t kCopyStride = 4096;

  /// Reads the file. Throws Error(storage). `on_saved` is called when a write ends, with its error if it failed.
  CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout = kForever);

  /// A file name that is safe for any stream name.
  static std::string name_for(std::string_view stream, std::string_view suffix);

  const SavedState& saved() const { return saved_; }
  const SavedState& wanted() const { return wanted_; }
  bool is_writing() const { return phase_ == Phase::writing; }
  bool has_failed() const { return phase_ == Phase::failed; }
  /// States given while a write is under way are merged into one more write.
  void save(const SavedState& state);

 private:
  /// After a failure nothing more is written, since the other copy is the only sound one.
  enum class Phase : uint8_t { idle, writing, failed };

  void start_write();

  Disk* disk_;
  std::string file_;
  Disk::Report on_saved_;
  SavedState saved_;
  SavedState wanted_;
  uint64_t writes_ = 0;
  Phase phase_ = Phase::idle;
  std::shared_ptr<CursorFile*> alive_;  // A write may report after this object is gone.
};

}  // namespace taketurns
