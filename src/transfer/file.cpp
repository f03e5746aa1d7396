#include "transfer/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "crypto/system_crypto.h"
#include "transfer/disk_watchdog.h"
#include "transfer/optional_calls.h"

namespace taketurns::transfer {
namespace {

Duration since_epoch(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); }

/// File times come from a clock that moves in ticks, so a second write within one tick would leave no trace.
void wait_for_next_tick() {
  timespec tick{};
  ::clock_getres(CLOCK_REALTIME_COARSE, &tick);
  std::this_thread::sleep_for(2 * since_epoch(tick));
}

void start_write_back(int descriptor, const FileRange& range, unsigned flags) {
  if (::sync_file_range(descriptor, range.offset, range.size, flags) != 0)
    note_if_unavailable("sync_file_range", "each sync takes longer");
}

}  // namespace

DigestKind digest_kind_of(const Stream& stream) {
  return stream.peer_details().crc_bytes > 0 ? DigestKind::crc64 : DigestKind::fingerprint;
}

uint64_t extend_digest(DigestKind kind, uint64_t digest, ByteSpan bytes) {
  static const std::unique_ptr<Crypto> crypto = make_system_crypto();
  return kind == DigestKind::crc64 ? extend_crc(digest, bytes) : crypto->extend_digest(digest, bytes);
}

File::File(const std::filesystem::path& path, int flags, mode_t mode) : name_(path.string()) {
  const auto open = [&](int more) {
    return Descriptor(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC | more, mode)));
  };
  // O_NONBLOCK keeps a named pipe from waiting for its other end. It also refuses a file on which a file server holds a
  // lease. That wait is wanted, and the kernel ends it after fs.lease-break-time.
  {
    const DiskCall call("open", name_);
    descriptor_ = open(O_NONBLOCK);
    if (!descriptor_ && errno != EWOULDBLOCK) fail("open");
  }
  if (!descriptor_) descriptor_ = open(0);
  if (!descriptor_) fail("open");
}

File File::open_to_read(const std::filesystem::path& path) {
  File file(path, O_RDONLY);
  file.revalidate();
  file.stamp();
  file.advise({}, POSIX_FADV_SEQUENTIAL);
  return file;
}

File File::open_to_write(const std::filesystem::path& path, mode_t mode) {
  File file(path, O_RDWR | O_CREAT, mode);
  file.stamp();
  const DiskCall call("lock", path.native());
  if (::flock(file.descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) throw Error(ErrorCode::storage, fmt::format("another process is writing {}", file.name_));
    note_if_unavailable("flock", "another writer of the output is noticed only by its changes");
  }
  return file;
}

void File::sync_with_its_name() {
  const DiskCall call("sync", name_);
  if (::fsync(descriptor()) != 0) fail("sync");
  const Descriptor folder(::open(std::filesystem::canonical(name_).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // A folder that is writable but not readable cannot be opened to sync it, so its whole file system is synced.
  if (!(folder ? sync_folder(folder) : ::syncfs(descriptor()) == 0)) fail("sync the folder of");
}

File File::open_private(const std::filesystem::path& path) {
  File file = open_to_write(path, S_IRUSR | S_IWUSR);
  file.sync_with_its_name();
  return file;
}

void File::require_sight_of_other_hosts() const {
  // NFS, CIFS, SMB2, Ceph, FUSE, Lustre and GPFS, most of which have no name in older kernels' headers.
  constexpr std::array<uint32_t, 7> kShared{0x6969,     0xff534d42, 0xfe534d42, 0xc36400,
                                            0x65735546, 0xbd00bd0,  0x47504653};
  if (revalidate()) return;
  const DiskCall call("examine", name_);
  struct statfs system {};
  if (::fstatfs(descriptor(), &system) == 0 && std::ranges::count(kShared, static_cast<uint32_t>(system.f_type)) == 0)
    return;
  refuse_unseen_writes("it may be on a network file system, and statx is not available here");
}

void File::refuse_unseen_writes(std::string_view cause) const {
  throw Error(
      ErrorCode::storage,
      fmt::format("cannot tell whether {} changes during the transfer, since {}. Use a file on a local disk, or "
                  "give --no-other-writers if nothing else writes it",
                  name_, cause));
}

File File::reopened() const {
  if (is_still_at_its_path()) {
    File again(name_, O_RDONLY);
    if (again.inode() == inode()) return again;
  }
  throw Error(ErrorCode::diverged, fmt::format("{} was moved or removed during the transfer", name_));
}

struct stat File::status() const {
  const DiskCall call("examine", name_);
  struct stat status {};
  if (::fstat(descriptor_.get(), &status) != 0) fail("examine");
  return status;
}

bool File::revalidate() const {
  const DiskCall call("examine", name_);
  struct statx status {};
  if (::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) == 0) return true;
  if (!note_if_unavailable("statx", "a write from another host of a network file system may go unnoticed"))
    fail("examine");
  return false;
}

void File::advise(const FileRange& range, int advice) const {
  errno = ::posix_fadvise(descriptor_.get(), range.offset, range.size, advice);
  note_if_unavailable("posix_fadvise", "reading and resuming take longer");
}

File::Stamp File::stamp() const {
  const struct stat now = status();
  if (!S_ISREG(now.st_mode)) {
    throw Error(ErrorCode::storage, fmt::format("{} is not a regular file, which resuming needs", name_));
  }
  return {static_cast<uint64_t>(now.st_size), since_epoch(now.st_mtim)};
}

bool File::is_still_at_its_path() const {
  const DiskCall call("examine", name_);
  const struct stat open = status();
  struct stat named {};
  return ::stat(name_.c_str(), &named) == 0 && named.st_dev == open.st_dev && named.st_ino == open.st_ino;
}

bool File::was_only_renamed() const {
  const DiskCall call("examine", name_);
  return status().st_nlink > 0 && ::access(name_.c_str(), F_OK) != 0 && errno == ENOENT;
}

// A mapped page that is dirty takes writes unseen. Once it has been written back, the next write moves the change time.
// A new mode or link moves that time too, which is why one disturbed run is not a failure.
bool File::read_at_rest(const std::function<void()>& read_all) const {
  constexpr int kMaxRuns = 3;
  const auto change_time = [this] {
    revalidate();
    return since_epoch(status().st_ctim);
  };
  for (int run = 0; run < kMaxRuns; ++run) {
    const Duration changed = change_time();
    wait_for_next_tick();
    write_back();
    read_all();
    if (change_time() == changed) return true;
  }
  return false;
}

// Errors are ignored, since a file system that cannot sync is read-only. A failed write is reported once to each
// descriptor, so a writer uses another here, and its sync() still sees the failure.
void File::write_back() const {
  constexpr uint64_t kStep = 16 << 20;  // One call for the whole of a large file would look like a hung disk.
  const Descriptor own = [&] {
    const DiskCall call("open", name_);
    const bool is_reader = (::fcntl(descriptor(), F_GETFL) & O_ACCMODE) == O_RDONLY;
    return Descriptor(is_reader ? ::fcntl(descriptor(), F_DUPFD_CLOEXEC, 0)
                                : ::open(name_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  }();
  if (!own && is_still_at_its_path()) fail("open");
  const uint64_t size = stamp().size;
  for (uint64_t offset = 0; offset < size; offset += kStep) {
    const DiskCall call("sync", name_);
    start_write_back(own.get(), {offset, kStep}, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  }
  const DiskCall call("sync", name_);
  ::fdatasync(own.get());  // Only this call passes through an overlay file system.
}

void File::read(uint64_t offset, std::span<std::byte> bytes) const {
  if (!read_unless_lost(offset, bytes)) throw errno_error("cannot read " + name_, ErrorCode::storage, EIO);
}

bool File::read_unless_lost(uint64_t offset, std::span<std::byte> bytes) const {
  const DiskCall call("read", name_);
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), bytes.data(), bytes.size(), offset));
    if (count < 0 && errno == EIO) return false;
    if (count < 0) fail("read");
    if (count == 0) fail_as_shortened();
    offset += count;
    bytes = bytes.subspan(count);
  }
  return true;
}

void File::read_past_cache(const FileRange& range, const std::function<void(ByteSpan)>& take) const {
  constexpr size_t kAlignment = 64 << 10;  // No disk has larger blocks.
  constexpr size_t kStep = 4 << 20;        // The kernel reads nothing ahead, so each request must be large.
  if (range.size == 0) return;
  const File own = reopened();
  {
    // Some file systems refuse direct reads, and others serve them from the cache.
    const DiskCall call("examine", name_);
    ::fcntl(own.descriptor(), F_SETFL, O_DIRECT);
    own.advise(range, POSIX_FADV_DONTNEED);
  }
  struct alignas(kAlignment) Buffer {
    std::byte bytes[kStep];
  };
  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  const uint64_t block = std::bit_ceil(std::clamp<uint64_t>(status().st_blksize, 4096, kAlignment));
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t start = offset - offset % block;
    const size_t whole_blocks = std::min<uint64_t>(kStep, (range.end() - start + block - 1) / block * block);
    const DiskCall call("read", name_);
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(own.descriptor(), buffer->bytes, whole_blocks, start));
    if (count < 0) fail("read");
    const uint64_t end = std::min(start + count, range.end());
    if (end <= offset) fail_as_shortened();
    take({&buffer->bytes[offset - start], end - offset});
    offset = end;
  }
}

bool File::has_byte_at(uint64_t offset) const {
  const DiskCall call("read", name_);
  std::byte byte;
  const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), &byte, 1, offset));
  if (count < 0) fail("read");
  return count > 0;
}

void File::write(uint64_t offset, ByteSpan bytes) {
  const DiskCall call("write", name_);
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, offset + done));
    if (count < 0) fail("write");
    done += count;
  }
  start_write_back(descriptor_.get(), {offset, bytes.size()}, SYNC_FILE_RANGE_WRITE);
}

void File::rewrite(uint64_t offset, ByteSpan bytes) {
  const timespec times[] = {{.tv_nsec = UTIME_OMIT}, status().st_mtim};
  write(offset, bytes);
  const DiskCall call("write", name_);
  ::futimens(descriptor_.get(), times);
}

void File::truncate(uint64_t size) {
  const DiskCall call("shorten", name_);
  if (::ftruncate(descriptor_.get(), size) != 0) fail("shorten");
}

void File::sync() {
  const DiskCall call("sync", name_);
  if (::fdatasync(descriptor_.get()) != 0) fail("sync");
}

void File::fail_as_shortened() const {
  throw Error(ErrorCode::diverged, fmt::format("{} was shortened during the transfer", name_));
}

void File::fail(std::string_view action) const {
  const int number = errno;
  throw errno_error(fmt::format("cannot {} {}", action, name_), ErrorCode::storage, number);
}

}  // namespace taketurns::transfer
