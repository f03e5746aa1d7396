#pragma once

#include "durable/commit_history.h"
#include "durable/dated_holder.h"
#include "durable/host_set.h"
#include "wire/codec.h"

namespace taketurns {

/// What an end remembers of the last peer that attached. All are zero until then.
struct KnownPeer {
  uint64_t identity = 0;
  uint64_t label = 0;
  uint64_t receiver_name = 0;  // A checksum of the name or address by which the sender reached the receiver.
  // At a sender, a checksum of the address that a name led to. At a receiver, the size that the sender stated. The
  // record has no room for a field for each.
  uint64_t address_or_size = 0;

  bool operator==(const KnownPeer&) const = default;
};

/// The state that one end of a durable stream keeps on disk. Add fields only at the end: an older record reads as zeros
/// there.
struct SavedState {
  Cursor cursor;  // A sender saves what is acknowledged, and a receiver what is committed.
  uint64_t highest_epoch = 0;
  uint64_t peer_epoch = 0;
  bool finished = false;  // A receiver sets this once the sender has saved the end too.
  uint64_t identity = 0;  // This is drawn at random by the first opening that finds none.
  KnownPeer peer;
  DigestKind digest_kind = DigestKind::fingerprint;
  bool is_in_doubt = false;  // A sender sets this while its last receiver is not known to hold all up to `cursor`.
  DatedHolder holder;
  HostSet first_addresses;    // Where a receiver first waited, until a sender has attached.
  uint64_t former_bytes = 0;  // A sender had so many acknowledged before its digest changed kind.

  bool operator==(const SavedState&) const = default;
  static void fields(auto& self, auto& codec) {
    codec(self.cursor, self.highest_epoch, self.peer_epoch, self.finished, self.identity, self.peer.identity,
          self.peer.label, self.peer.receiver_name, self.digest_kind, self.is_in_doubt, self.holder.incarnation,
          self.holder.opened, self.peer.address_or_size, self.first_addresses, self.holder.boot_date, self.former_bytes,
          self.holder.boot);
    codec.require(self.holder.is_possible());
    codec.require(self.highest_epoch < kMaxCount && self.peer_epoch < kMaxCount);
  }
};

/// Keeps a SavedState, and the history of its cursor, in a ring of pages. Each page has two checksummed copies, a disk
/// block apart, and saves alternate between them. A torn write thus leaves the one before it. With no disk, for an
/// ephemeral stream, every save is done at once and there is no history.
class CursorFile {
 public:
  static constexpr uint64_t kVersion = 2;
  static constexpr size_t kCopyStride = 4096;
  static constexpr size_t kMaxSize = kCopyStride * 2 * 192;

  /// Reads the file. Throws Error(storage). `on_saved` is called when a write ends, with its error if it failed.
  CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout = kForever);

  /// A file name that is safe for any stream name.
  static std::string name_for(std::string_view stream, std::string_view suffix);

  const SavedState& saved() const { return saved_; }
  const SavedState& wanted() const { return wanted_; }
  /// It reaches up to wanted().
  const CommitHistory& history() const { return history_; }
  bool is_writing() const { return phase_ == Phase::writing; }
  bool has_failed() const { return phase_ == Phase::failed; }
  /// States given while a write is under way are merged into one more write.
  void save(const SavedState& state, const Tail& tail = {});
  /// Behaves as if the file held this cursor and kind of digest, and no history. The next save makes that so.
  void restate(const Cursor& cursor, DigestKind kind);
  /// Adds a place on the way to the next save's cursor to the history, and forgets any later ones.
  void remember(const Place& place);

 private:
  /// After a failure nothing more is written, since the other copy is the only sound one.
  enum class Phase : uint8_t { idle, writing, failed };

  void load(ByteSpan contents);
  void start_write();
  void write(size_t offset, std::vector<std::byte> bytes);

  Disk* disk_;
  std::string file_;
  Disk::Report on_saved_;
  SavedState saved_;
  SavedState wanted_;
  CommitHistory history_;
  size_t unwritten_ = 0;  // This many places at the history's end are in no page yet.
  size_t page_ = 0;
  std::vector<Place> page_places_;
  uint64_t writes_ = 0;  // The number of copies that have been written.
  int unreported_ = 0;   // A save that passes the end of the ring takes two writes.
  int restatements_ = 0;
  Phase phase_ = Phase::idle;
  std::shared_ptr<CursorFile*> alive_;  // A write may report after this object is gone.
};

}  // namespace taketurns
