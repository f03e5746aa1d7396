#pragma once

#include <array>
#include <optional>
#include <vector>

#include "taketurns/stream.h"
#include "transfer/file.h"

namespace taketurns::transfer {

/// The size that the output file had before this transfer, and a digest of that size and the file's identity.
using OwnershipRecord = std::array<uint64_t, 2>;

/// The file being received. Bytes that it already holds are compared, and not written again. Bytes that it held before
/// this state folder first used it are never changed, because they are the user's or were acknowledged under a lost
/// state.
class OutputFile {
 public:
  OutputFile(const std::filesystem::path& path, const std::filesystem::path& state_folder);

  uint64_t size() const { return size_; }
  /// Treats all that the file holds now as pre-existing, whatever the state folder says.
  void disown();
  /// Throws Error(diverged) unless the file holds what lies before `place`. Storing continues from there.
  void resume_at(const Cursor& place);
  /// Takes the stream's next message, or its end. Throws Error(diverged) or Error(storage).
  void store(const Message& message);
  /// This may run concurrently with the other calls.
  void sync() { file_.sync(); }

 private:
  void notice_other_writers() const;
  size_t length_already_held(uint64_t offset, ByteSpan bytes);
  void finish(const Cursor& end);
  void require_digest(const Cursor& place) const;
  File open_ownership_file(const std::filesystem::path& state_folder) const;
  /// Returns nothing unless the record describes this output file.
  std::optional<uint64_t> preexisting_size_in(const File& ownership) const;
  OwnershipRecord ownership_record(uint64_t preexisting_size) const;
  void save_ownership();
  [[noreturn]] void refuse(std::string_view difference) const;

  File file_;
  File ownership_;  // This holds the OwnershipRecord.
  uint64_t size_;
  uint64_t preexisting_size_ = 0;
  bool ownership_saved_ = false;
  std::vector<std::byte> held_;
};

}  // namespace taketurns::transfer
