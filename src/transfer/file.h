#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string_view>

#include "durable/digest.h"
#include "os/descriptor.h"

namespace taketurns::transfer {

enum class DigestKind : uint8_t {
  fingerprint,
  crc64,  ///< In the cursors of state format 1.
};

DigestKind digest_kind_of(const Stream& stream);

/// Continues a digest as Cursor::digest does. Any thread may call it.
uint64_t extend_digest(DigestKind kind, uint64_t digest, ByteSpan bytes);

struct FileRange {
  uint64_t end() const { return offset + size; }

  uint64_t offset = 0;
  uint64_t size = 0;
};

/// An open regular file. Every failure throws Error(storage), with the path and the cause.
class File {
 public:
  /// Most writes to a file change its stamp. A write through a memory mapping need not, and the time can be set back.
  struct Stamp {
    uint64_t size = 0;
    Duration modified{};
    bool operator==(const Stamp&) const = default;
  };

  static File open_to_read(const std::filesystem::path& path);
  /// Creates it if need be, and locks it against other writers of this kind.
  static File open_to_write(const std::filesystem::path& path, mode_t mode = 0666);
  /// The same for a file in a state folder, which only its owner may use. It makes its name and contents durable.
  static File open_private(const std::filesystem::path& path);

  /// Opens the file again for reading. Throws Error(diverged) if its name no longer leads to it.
  File reopened() const;

  const std::string& name() const { return name_; }
  int descriptor() const { return descriptor_.get(); }
  Stamp stamp() const;
  /// Makes a network file system ask its server for the size and the times, which show a writer on another host.
  /// Returns false if that call is not available.
  bool revalidate() const;
  /// Throws if such a writer could go unseen.
  void require_sight_of_other_hosts() const;
  [[noreturn]] void refuse_unseen_writes(std::string_view cause) const;
  /// As posix_fadvise(). An empty range stands for the whole file.
  void advise(const FileRange& range, int advice) const;
  uint64_t inode() const { return status().st_ino; }
  /// False once it was removed, or another file took its place.
  bool is_still_at_its_path() const;
  /// Whether it has another name, and nothing has taken its old one.
  bool was_only_renamed() const;
  /// Runs `read_all` until no write has come during a run, and returns false if writes keep coming. Unlike a stamp,
  /// this sees writes through a mapping and writes whose time is set back.
  bool read_at_rest(const std::function<void()>& read_all) const;

  void read(uint64_t offset, std::span<std::byte> bytes) const;
  /// The same, but returns false if the disk has lost some of the bytes. ext4 says so of those of a failed write.
  bool read_unless_lost(uint64_t offset, std::span<std::byte> bytes) const;
  /// Hands over these bytes in order, as the disk itself holds them, except for pinned_ranges().
  void read_past_cache(const FileRange& range, const std::function<void(ByteSpan)>& take) const;
  bool has_byte_at(uint64_t offset) const;

  /// Also starts the write-back, so that a later sync() has less to wait for.
  void write(uint64_t offset, ByteSpan bytes);
  /// Writes bytes that the file holds already. It then sets the file's time back, if this user may.
  void rewrite(uint64_t offset, ByteSpan bytes);
  void truncate(uint64_t size);
  void sync();
  void sync_with_its_name();

 private:
  File(const std::filesystem::path& path, int flags, mode_t mode = 0);
  struct stat status() const;
  void write_back() const;
  [[noreturn]] void fail_as_shortened() const;
  [[noreturn]] void fail(std::string_view action) const;

  std::string name_;
  Descriptor descriptor_;
};

}  // namespace taketurns::transfer
