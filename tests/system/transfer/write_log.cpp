// Preloaded into recv, it appends each write and sync of the file $WATCHED_FILE to $WRITE_LOG. With $DISK_ROOM set,
// that file cannot grow past so many bytes. The folder $UNSYNCABLE_FOLDER refuses to be synced. With $SMALL_BUFFERS
// set, sockets get the 208 KB that many hosts allow. While the file $HANG_FLAG exists, no fdatasync returns.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace {

/// The file's size if the variable names it, or else -1.
off_t watched_size(int descriptor, const char* variable = "WATCHED_FILE") {
  const char* path = std::getenv(variable);
  struct stat open {};
  struct stat watched {};
  if (path == nullptr || fstat(descriptor, &open) != 0 || stat(path, &watched) != 0) return -1;
  return open.st_dev == watched.st_dev && open.st_ino == watched.st_ino ? open.st_size : -1;
}

void log(const char* event, off_t number) {
  static const int descriptor = open(std::getenv("WRITE_LOG"), O_WRONLY | O_APPEND);
  dprintf(descriptor, "%s %ld\n", event, number);
}

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's own names are reserved.
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  if (watched_size(descriptor) >= 0) {
    log("writing", offset);
    if (const char* room = std::getenv("DISK_ROOM"); room != nullptr && offset + off_t(count) > std::atol(room)) {
      errno = ENOSPC;
      if (offset >= std::atol(room)) return -1;
      count = std::atol(room) - offset;
    }
  }
  return original<decltype(pwrite)>("pwrite")(descriptor, bytes, count, offset);
}

extern "C" int ftruncate(int descriptor, off_t size) noexcept {
  if (watched_size(descriptor) >= 0) log("writing", size);
  return original<decltype(ftruncate)>("ftruncate")(descriptor, size);
}

extern "C" int setsockopt(int socket, int level, int option, const void* value, socklen_t size) noexcept {
  static constexpr int kUsualLimit = 212'992;
  const bool is_buffer =
      option == SO_RCVBUF || option == SO_SNDBUF || option == SO_RCVBUFFORCE || option == SO_SNDBUFFORCE;
  if (level == SOL_SOCKET && is_buffer && std::getenv("SMALL_BUFFERS") != nullptr) value = &kUsualLimit;
  return original<decltype(setsockopt)>("setsockopt")(socket, level, option, value, size);
}

extern "C" int fsync(int descriptor) {
  if (watched_size(descriptor, "UNSYNCABLE_FOLDER") < 0) return original<decltype(fsync)>("fsync")(descriptor);
  errno = EINVAL;
  return -1;
}

extern "C" int fdatasync(int descriptor) {
  for (const char* flag = std::getenv("HANG_FLAG"); flag != nullptr && access(flag, F_OK) == 0;) usleep(10'000);
  const off_t size = watched_size(descriptor);
  const int result = original<decltype(fdatasync)>("fdatasync")(descriptor);
  if (size >= 0 && result == 0) log("synced", size);
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
