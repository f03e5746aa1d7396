#pragma once

#include "taketurns/stream.h"
#include "transfer/file_digest.h"
#include "transfer/read_lease.h"

namespace taketurns::transfer {

/// The file being sent. It throws Error(diverged) rather than return bytes of two different versions.
class SourceFile {
 public:
  SourceFile(const std::filesystem::path& path, bool has_no_other_writers);

  uint64_t size() const { return opened_as_.size; }
  /// Throws unless the file begins with the bytes that lie before `place`, and ends there if `place` is the end.
  void confirm(const Cursor& place, DigestKind kind);
  /// Reads on from the position that was last confirmed.
  void read(std::span<std::byte> bytes);
  /// All that lies before the next read.
  Contents confirmed() const { return {place_.bytes, place_.digest}; }
  /// After the last read, throws unless the file still is what was read.
  void confirm_end();
  /// Throws if the file's size or time has changed, or it was removed or replaced.
  void require_unchanged() const;
  /// Throws if a writer has broken the lease of a file in memory. That writer waits for this call, which any thread
  /// may make.
  void require_no_writer();

 private:
  void require_same_stamp() const;
  void require_stated_length() const;
  [[noreturn]] void fail_as_changed(std::string_view how = "changed") const;

  File file_;
  ReadLease lease_;
  File::Stamp opened_as_;
  Cursor place_;  // Its digest is a fingerprint, whatever the stream's is.
};

}  // namespace taketurns::transfer
