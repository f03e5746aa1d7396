#include "transfer/read_lease.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include <csignal>

#include "transfer/disk_watchdog.h"
#include "transfer/optional_calls.h"

namespace taketurns::transfer {
namespace {

bool is_in_memory(uint32_t type) { return type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC; }

/// An overlay hides the type of the file system below it, but passes this question on.
bool is_on_a_disk(int descriptor) {
  fiemap question{.fm_length = 1};
  return ::ioctl(descriptor, FS_IOC_FIEMAP, &question) == 0;
}

bool is_sealed(int descriptor) {
  const int seals = ::fcntl(descriptor, F_GET_SEALS);
  return seals > 0 && (seals & F_SEAL_WRITE) != 0;
}

}  // namespace

ReadLease::ReadLease(const File& file, bool has_no_other_writers) : descriptor_(file.descriptor()) {
  const std::string_view obstacle = take(file);
  if (!obstacle.empty() && !has_no_other_writers) file.refuse_unseen_writes(obstacle);
}

std::string_view ReadLease::take(const File& file) {
  const DiskCall call("examine", file.name());
  struct statfs system {};
  struct stat status {};
  const bool knows_type = ::fstatfs(descriptor_, &system) == 0;
  if ((!knows_type && !note_if_unavailable("fstatfs", "only a source on a local disk can be checked for writers")) ||
      ::fstat(descriptor_, &status) != 0) {
    throw errno_error("cannot examine " + file.name(), ErrorCode::storage);
  }
  // On an overlay and on a memfd, the kernel grants a lease although a writable mapping exists.
  if (!knows_type) return is_on_a_disk(descriptor_) ? "" : "it may be in memory, and fstatfs is not available here";
  if (system.f_type == OVERLAYFS_SUPER_MAGIC && !is_on_a_disk(descriptor_))
    return "it is on an overlay that may be in memory";
  if (!is_in_memory(system.f_type) || is_sealed(descriptor_)) return {};
  if (status.st_nlink == 0) return "it is in memory, has no name and is not sealed";

  // The default signal, SIGIO, would end the process when a writer comes.
  if (::fcntl(descriptor_, F_SETSIG, SIGURG) != 0 || ::fcntl(descriptor_, F_SETLEASE, F_RDLCK) != 0) {
    if (errno == EAGAIN) return "it is in memory, and a program has yet to close or unmap it for writing";
    if (errno == EACCES) return "it is in memory, and only its owner can keep writers out";
    return "it is in memory, on a file system that grants no read lease";
  }
  state_ = State::held;
  return {};
}

bool ReadLease::has_kept_writers_out() {
  const std::lock_guard lock(mutex_);
  if (state_ == State::held && ::fcntl(descriptor_, F_GETLEASE) != F_RDLCK) {
    state_ = State::broken;
    ::fcntl(descriptor_, F_SETLEASE, F_UNLCK);
  }
  return state_ != State::broken;
}

}  // namespace taketurns::transfer
