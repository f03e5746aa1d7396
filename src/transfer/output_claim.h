#pragma once

#include <optional>
#include <vector>

#include "os/boot.h"
#include "transfer/output_mark.h"

namespace taketurns::transfer {

/// A record in the receiver's state folder which says that an unfinished transfer has been writing the output, and from
/// which offset. It does not say that the output still holds what was written. Every change is synced.
/// A record can outlive its transfer, as in a backup, so it also names the mark that it has put on the output.
class OutputClaim {
 public:
  struct Write {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  static constexpr char kSuffix[] = "claim";

  /// `path` is that of the record.
  OutputClaim(const File& output, const std::filesystem::path& path);

  /// Nothing if there is no record, or if it is damaged, about another file, or has been ended.
  std::optional<uint64_t> start() const { return start_; }
  /// The record is an earlier release's, which does not say whether it is from an old state, and it may be.
  bool is_doubtful() const { return is_doubtful_; }
  /// The output bears this claim's mark. It never does if it was copied without it, if its file system keeps none, or
  /// if an earlier release made the claim.
  bool is_marked() const { return token_ != 0 && token_ == mark_.token(); }
  /// Whether a write that was announced to save() began or ended at this size.
  bool expects_size(uint64_t size) const { return size > 0 && (size == write_.begin || size == write_.end); }
  bool announces_write() const { return write_.end > 0; }
  /// Whether the host has rebooted or a write has failed since the claimed bytes were last known to be sound. An
  /// earlier release's record does not say.
  bool may_be_spoiled() const { return sound_in_boot_ != boot_; }
  /// `is_sound` says that this run has checked or written all of the output.
  void save(uint64_t start, Write write, bool is_sound);
  /// Notes a failed write or sync in the record at this path, if it can. Any thread may call it.
  static void note_failure(const std::filesystem::path& path) noexcept;
  void drop();
  /// Call this before any of the output is acknowledged, so that no other transfer takes that for its own garbage.
  void end_other_claims();
  /// Takes the sender's word that more bytes were once acknowledged than the receiver's cursor says. Unless the claim
  /// was made in that knowledge, as in a repair, it is from an old state and is dropped.
  void note_acknowledged(uint64_t bytes);

 private:
  /// The offset, and then a checksum of it with each way of telling the output from other files. One match is enough,
  /// so the output can be renamed, restored in place, or moved together with the state folder. Last come
  /// `acknowledged_`, `write_`, `token_` and `sound_in_boot_`, which older records lack.
  using Record = std::vector<uint64_t>;

  Record record_for(uint64_t start) const;
  std::optional<uint64_t> start_in(const File& file) const;
  bool has_lost_its_mark() const;
  File open(const std::filesystem::path& path) const;

  std::vector<std::string> traits_;
  OutputMark mark_;
  File file_;
  std::optional<uint64_t> start_;
  std::optional<uint64_t> acknowledged_;
  Write write_;
  uint64_t token_ = 0;
  const uint64_t boot_ = read_boot();
  uint64_t sound_in_boot_ = 0;
  bool is_doubtful_ = false;
};

}  // namespace taketurns::transfer
