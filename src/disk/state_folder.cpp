#include "disk/state_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "durable/cursor_file.h"
#include "durable/digest.h"

namespace taketurns {
namespace {

constexpr const char* kLockFile = ".lock";
constexpr mode_t kPrivateFile = S_IRUSR | S_IWUSR;

Descriptor open_folder(const std::filesystem::path& path) {
  return Descriptor::open_private_file([&] { return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); });
}

// No copy keeps it. It is zero where it is not known.
uint64_t birth_of(const Descriptor& file) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0) return 0;
  return static_cast<uint64_t>(status.stx_btime.tv_sec) * std::nano::den + status.stx_btime.tv_nsec;
}

// Whoever can write the state can make a stream skip or repeat data. The folders above are left to the umask.
void create_private_folder(const std::filesystem::path& path, std::error_code& problem) {
  std::filesystem::path folder = path;
  while (folder.has_relative_path() && folder.has_parent_path() && (!folder.has_filename() || folder.filename() == "."))
    folder = folder.parent_path();
  if (folder.has_parent_path()) std::filesystem::create_directories(folder.parent_path(), problem);
  if (!problem && mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    problem.assign(errno, std::generic_category());
}

}  // namespace

StateFolder::StateFolder(std::filesystem::path path) : path_(std::move(path)) {
  std::error_code problem;
  create_private_folder(path_, problem);
  if (!problem) real_path_ = std::filesystem::canonical(path_, problem);
  if (problem) {
    throw Error(ErrorCode::storage,
                fmt::format("cannot create the state folder {}: {}", path_.string(), problem.message()));
  }
  folder_ = open_folder(real_path_);
  require(static_cast<bool>(folder_), "open", "");
  lock();
}

// A killed process may have created directory entries that are only in the page cache.
void StateFolder::sync_folders_once() {
  const std::lock_guard guard(first_sync_);
  if (folders_are_synced_) return;
  require(sync_folder(folder_), "sync", "");
  // This process or a killed one may have made any of the folders above, except those that it cannot write in.
  for (std::filesystem::path above = real_path_; above.has_relative_path();) {
    above = above.parent_path();
    if (access(above.c_str(), R_OK | W_OK) != 0) break;
    require(sync_folder(open_folder(above)), "sync the folders above", "");
  }
  folders_are_synced_ = true;
}

StateFolder::~StateFolder() {
  // Closing is not enough while a child that has just been forked still has the descriptors.
  flock(lock_.get(), LOCK_UN);
  flock(folder_.get(), LOCK_UN);
}

// The folder's own lock survives a cleaner that removes the lock file. Only the file's lock reaches other hosts
// on a network file system.
void StateFolder::lock() {
  lock_ = Descriptor::open_private_file(
      [this] { return openat(folder_.get(), kLockFile, O_RDWR | O_CREAT | O_CLOEXEC, kPrivateFile); });
  require(static_cast<bool>(lock_), "create", kLockFile);
  take_lock(lock_, kLockFile);
  take_lock(folder_, "");
}

void StateFolder::take_lock(const Descriptor& target, const std::string& file) {
  // A process that was killed a moment ago holds the lock until the kernel has taken it down.
  for (int tries_left = 50; flock(target.get(), LOCK_EX | LOCK_NB) != 0; --tries_left) {
    if (const int number = errno; number != EWOULDBLOCK) {
      throw errno_error(fmt::format("cannot lock {}, which needs a file system with flock()", (path_ / file).string()),
                        ErrorCode::storage, number);
    }
    if (tries_left == 0) {
      throw Error(ErrorCode::storage,
                  fmt::format("the state folder {} is in use by another process or endpoint", path_.string()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

std::array<uint64_t, 2> StateFolder::inode() const {
  struct stat status {};
  require(fstat(folder_.get(), &status) == 0, "examine", "");
  return {status.st_dev, status.st_ino};
}

// A mount may give the folder another inode number, and a sandbox may hide its time of birth. So the first name is kept
// in the lock file, for as long as the rest shows that this is no copy. Folders that are made together share a time of
// birth, so a new inode number also needs the very lock file, which no copy has been put over.
uint64_t StateFolder::lasting_name() {
  struct Record {
    uint64_t inode = 0;
    uint64_t birth = 0;
    uint64_t birth_of_lock = 0;
    uint64_t name = 0;
    bool operator==(const Record&) const = default;
  };
  Record saved;
  Record present{inode()[1], birth_of(folder_), birth_of(lock_)};
  present.name = extend_crc(0, std::as_bytes(std::span(&present, 1)).first(2 * sizeof(uint64_t))) | 1;
  struct stat lock {};
  if (pread(lock_.get(), &saved, sizeof saved, 0) == sizeof saved && saved.name != 0 &&
      fstat(lock_.get(), &lock) == 0) {
    const bool is_own_lock = saved.birth_of_lock == present.birth_of_lock &&
                             present.birth_of_lock % std::nano::den != 0 &&
                             lock.st_mtim.tv_sec == lock.st_ctim.tv_sec && lock.st_mtim.tv_nsec == lock.st_ctim.tv_nsec;
    const bool has_same_birth = saved.birth == present.birth;
    if (saved.inode == present.inode ? has_same_birth || saved.birth == 0 || present.birth == 0
                                     : has_same_birth && is_own_lock) {
      if (present.birth == 0) return saved.name;
      present.name = saved.name;
    }
  }
  // Without the record, the name is still the same on a plain mount.
  if (present != saved) std::ignore = pwrite(lock_.get(), &present, sizeof present, 0);
  return present.name;
}

std::vector<std::byte> StateFolder::read(const std::string& file) {
  const Descriptor source(openat(folder_.get(), file.c_str(), O_RDONLY | O_CLOEXEC));
  // The peer saves this folder's name at the first Offer, so the folder must outlast a power cut by then.
  if (!source && errno == ENOENT) return sync_folders_once(), std::vector<std::byte>();
  require(static_cast<bool>(source), "open", file);
  require(fsync(source.get()) == 0, "sync", file);
  sync_name(file);
  // After a failed sync, Linux keeps pages that never reached the disk and calls them clean.
  posix_fadvise(source.get(), 0, 0, POSIX_FADV_DONTNEED);

  std::vector<std::byte> contents;
  std::byte block[4096];
  while (const ssize_t length = TEMP_FAILURE_RETRY(::read(source.get(), block, sizeof block))) {
    require(length > 0, "read", file);
    contents.insert(contents.end(), block, block + length);
    if (contents.size() >= CursorFile::kMaxSize) break;  // Whatever lies beyond is damage.
  }
  return contents;
}

// Opens the file each time, so that an endpoint with thousands of streams needs no more descriptors than one with few.
void StateFolder::write(const std::string& file, size_t offset, std::span<const std::byte> bytes) {
  Descriptor target(openat(folder_.get(), file.c_str(), O_WRONLY | O_CLOEXEC));
  if (!target && errno == ENOENT) {
    {
      const std::lock_guard guard(mutex_);
      unsynced_names_.insert(file);
    }
    target = Descriptor(openat(folder_.get(), file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFile));
  }
  require(static_cast<bool>(target), "open", file);
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t length = pwrite(target.get(), &bytes[done], bytes.size() - done, offset + done);
    require(length > 0, "write", file);
    done += length;
  }
  require(fdatasync(target.get()) == 0, "sync", file);
  sync_name(file);
}

void StateFolder::sync_name(const std::string& file) {
  sync_folders_once();
  if (const std::lock_guard guard(mutex_); !unsynced_names_.contains(file)) return;
  require(sync_folder(folder_), "sync", "");
  const std::lock_guard guard(mutex_);
  unsynced_names_.erase(file);
}

void StateFolder::require(bool succeeded, const char* action, const std::string& file) const {
  if (succeeded) return;
  const int number = errno;
  throw errno_error(fmt::format("cannot {} {}", action, (path_ / file).string()), ErrorCode::storage, number);
}

}  // namespace taketurns
