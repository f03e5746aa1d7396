#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "taketurns/stream.h"
#include "transfer/file_digest.h"
#include "transfer/output_claim.h"
#include "transfer/transfer.h"

namespace taketurns::transfer {

/// The file being received. Bytes that it already holds are compared before they are written again. Bytes that differ
/// are replaced only if a power cut or a disk error can have left them: see discard_from().
class OutputFile {
 public:
  /// `on_warning` is called from within store().
  explicit OutputFile(const TransferOptions& options);

  /// Any thread may call it.
  uint64_t size() const { return size_; }
  /// Treats all that the file holds now as the user's, whatever the state folder says.
  void disown() { claim_.drop(); }
  void note_acknowledged(uint64_t bytes) { claim_.note_acknowledged(bytes); }
  /// Throws Error(diverged) unless the file holds what lies before `place`. Storing continues from there.
  void resume_at(const Cursor& place, DigestKind kind);
  /// Throws Error(diverged) unless the file is that of a sender which has gone on. It can still be resumed then.
  void confirm(const Contents& contents);
  /// Ends all claims. Call it once the whole file is checked and synced, since until then a fault can leave garbage.
  void release();
  /// Of the file's first bytes.
  uint64_t fingerprint(uint64_t bytes) const { return digest_range(file_, DigestKind::fingerprint, 0, 0, bytes); }
  /// Takes the stream's next message, or its end. Throws Error(diverged) or Error(storage).
  void store(const Message& message, DigestKind kind);
  /// Throws Error(diverged) if the file was resized, moved or removed.
  void require_in_place() const;
  /// This may run concurrently with the other calls.
  void sync();

 private:
  size_t harmless_length(uint64_t offset, ByteSpan bytes);
  bool is_on_disk(uint64_t offset, ByteSpan bytes) const;
  bool is_within_reach(uint64_t offset) const;
  void claim_for(OutputClaim::Write write);
  void discard_from(uint64_t offset, std::string_view difference);
  void keep_copy(const std::string& prefix, uint64_t offset, ByteSpan bytes) const;
  void require_on_disk(const Cursor& place, DigestKind kind);
  void finish(const Cursor& end, const std::function<uint64_t()>& read_digest);
  void require_digest(const Cursor& place, uint64_t digest);
  [[noreturn]] void refuse(std::string_view difference);

  const std::filesystem::path claim_path_;
  File file_;
  const std::filesystem::path state_folder_;
  const std::function<void(const std::string&)> warn_;
  OutputClaim claim_;
  std::atomic<uint64_t> size_;
  bool resumed_ = false;  // The file has matched a saved cursor that covers some bytes.
  bool has_claimed_ = false;
  bool is_sound_ = false;  // This run has checked or written all of the file.
  std::atomic<bool> has_synced_ = false;
  std::vector<std::byte> held_;
};

}  // namespace taketurns::transfer
