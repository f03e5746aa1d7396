#include "transfer/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <vector>

#include "runtime/system_crypto.h"
#include "transfer/disk_watchdog.h"

namespace taketurns::transfer {

uint64_t extend_digest(uint64_t digest, ByteSpan bytes) {
  static const std::unique_ptr<Crypto> crypto = make_system_crypto();
  return crypto->extend_digest(digest, bytes);
}

File::File(const std::filesystem::path& path, int flags) : name_(path.string()) {
  const auto open = [&](int more) {
    return Descriptor(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC | more, 0666)));
  };
  // O_NONBLOCK keeps a named pipe from waiting for its other end. It also refuses a file on which a file server holds a
  // lease. That wait is wanted, and the kernel ends it after fs.lease-break-time.
  descriptor_ = open(O_NONBLOCK);
  if (!descriptor_ && errno == EWOULDBLOCK) descriptor_ = open(0);
  if (!descriptor_) fail("open");
}

File File::open_to_read(const std::filesystem::path& path) {
  File file(path, O_RDONLY);
  file.stamp();
  ::posix_fadvise(file.descriptor_.get(), 0, 0, POSIX_FADV_SEQUENTIAL);
  return file;
}

File File::open_to_write(const std::filesystem::path& path) {
  File file(path, O_RDWR | O_CREAT);
  file.stamp();
  if (::flock(file.descriptor_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error(ErrorCode::storage, fmt::format("another process is writing {}", file.name_));
  }
  const DiskCall call("sync", path.native());
  if (::fsync(file.descriptor_.get()) != 0) file.fail("sync");
  const Descriptor folder(::open(std::filesystem::canonical(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // A folder that is writable but not readable cannot be opened to sync it, so its whole file system is synced.
  if (!(folder ? sync_folder(folder) : ::syncfs(file.descriptor_.get()) == 0)) file.fail("sync the folder of");
  return file;
}

struct stat File::status() const {
  const DiskCall call("examine", name_);
  struct stat status {};
  if (::fstat(descriptor_.get(), &status) != 0) fail("examine");
  return status;
}

File::Stamp File::stamp() const {
  const struct stat now = status();
  if (!S_ISREG(now.st_mode)) {
    throw Error(ErrorCode::storage, fmt::format("{} is not a regular file, which resuming needs", name_));
  }
  return {static_cast<uint64_t>(now.st_size), std::chrono::seconds(now.st_mtim.tv_sec) + Duration(now.st_mtim.tv_nsec)};
}

bool File::is_still_at_its_path() const {
  const DiskCall call("examine", name_);
  const struct stat open = status();
  struct stat named {};
  return ::stat(name_.c_str(), &named) == 0 && named.st_dev == open.st_dev && named.st_ino == open.st_ino;
}

void File::read(uint64_t offset, std::span<std::byte> bytes) const {
  const DiskCall call("read", name_);
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), bytes.data(), bytes.size(), offset));
    if (count < 0) fail("read");
    if (count == 0) throw Error(ErrorCode::diverged, fmt::format("{} was shortened during the transfer", name_));
    offset += count;
    bytes = bytes.subspan(count);
  }
}

bool File::has_byte_at(uint64_t offset) const {
  const DiskCall call("read", name_);
  std::byte byte;
  const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), &byte, 1, offset));
  if (count < 0) fail("read");
  return count > 0;
}

uint64_t File::digest_range(uint64_t digest, uint64_t begin, uint64_t end) const {
  std::vector<std::byte> buffer(256 << 10);  // Stays in the processor's cache between the copy and the digest.
  for (; begin < end; begin += buffer.size()) {
    const std::span piece(buffer.data(), std::min<uint64_t>(buffer.size(), end - begin));
    read(begin, piece);
    digest = extend_digest(digest, piece);
  }
  return digest;
}

void File::write(uint64_t offset, ByteSpan bytes) {
  const DiskCall call("write", name_);
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, offset + done));
    if (count < 0) fail("write");
    done += count;
  }
  ::sync_file_range(descriptor_.get(), offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
}

void File::truncate(uint64_t size) {
  const DiskCall call("shorten", name_);
  if (::ftruncate(descriptor_.get(), size) != 0) fail("shorten");
}

void File::sync() {
  const DiskCall call("sync", name_);
  if (::fdatasync(descriptor_.get()) != 0) fail("sync");
}

void File::drop_cache_from(uint64_t offset) { ::posix_fadvise(descriptor_.get(), offset, 0, POSIX_FADV_DONTNEED); }

void File::fail(std::string_view action) const {
  const int number = errno;
  throw errno_error(fmt::format("cannot {} {}", action, name_), ErrorCode::storage, number);
}

}  // namespace taketurns::transfer
