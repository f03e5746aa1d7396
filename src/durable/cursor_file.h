#pragma once

#include "durable/commit_history.h"
#include "durable/state_copy.h"

namespace taketurns {

/// Keeps a SavedState, and the history of its cursor, in a ring of pages. Each page has two checksummed copies, a disk
/// block apart, and saves alternate between them. A torn write thus leaves the one before it.
class CursorFile {
 public:
  static constexpr size_t kCopyStride = StateCopy::kMaxSize;
  static constexpr size_t kMaxSize = kCopyStride * 2 * 192;  // Format 2 had up to so many pages.

  /// Calls its argument once a write that has ended may count as saved, if that ever is so.
  using Gate = std::function<void(std::function<void()>)>;

  /// Reads the file. Throws Error(storage). `on_saved` is called when a write ends, with its error if it failed.
  CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout = kForever, Gate gate = {});

  /// A file name that is safe for any stream name.
  static std::string name_for(std::string_view stream, std::string_view suffix);

  const SavedState& saved() const { return saved_; }
  const SavedState& wanted() const { return wanted_; }
  /// It reaches up to wanted().
  const CommitHistory& history() const { return history_; }
  bool is_writing() const { return phase_ == Phase::writing; }
  bool has_failed() const { return phase_ == Phase::failed; }
  /// States given while a write is under way are merged into one more write.
  void save(const SavedState& state);
  /// Behaves as if the file held no cursor and no history. The next save makes that so.
  void forget_places();
  /// Adds a place on the way to the next save's cursor to the history, and forgets any later ones.
  void remember(const Cursor& place);

 private:
  /// After a failure nothing more is written, since the other copy is the only sound one.
  enum class Phase : uint8_t { idle, writing, failed };

  void load(ByteSpan contents);
  void start_write();
  void write(size_t offset, std::vector<std::byte> bytes);

  Disk* disk_;
  std::string file_;
  Disk::Report on_saved_;
  Gate gate_;
  SavedState saved_;
  SavedState wanted_;
  CommitHistory history_;
  size_t unwritten_ = 0;  // This many places at the history's end are in no page yet.
  size_t page_ = 0;
  std::vector<Cursor> page_places_;
  uint64_t writes_ = 0;  // The number of copies that have been written.
  int unreported_ = 0;   // A save that passes the end of the ring takes two writes.
  int times_forgotten_ = 0;
  Phase phase_ = Phase::idle;
  std::shared_ptr<CursorFile*> alive_;  // A write may report after this object is gone.
};

}  // namespace taketurns
