// File descriptors and errno.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "taketurns/error.h"

namespace taketurns {

/// Returns an error with the message "WHAT: CAUSE", where the cause comes from errno.
inline Error errno_error(const std::string& what, ErrorCode code = ErrorCode::system, int number = errno) {
  return {code, what + ": " + std::generic_category().message(number)};
}

/// Passes on a system call's result, or throws Error(system) if it is negative.
template <typename Result>
Result checked(Result result, const char* what) {
  if (result >= 0) return result;
  const int number = errno;
  throw errno_error(what, ErrorCode::system, number);
}

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

/// Makes the names in a folder durable. Returns false, with errno set, if that fails. Some network and shared-folder
/// file systems have no such operation, because their server saves each name as it is made; that is no failure.
inline bool sync_folder(const Descriptor& folder) {
  return ::fsync(folder.get()) == 0 || errno == EINVAL || errno == ENOTSUP || errno == ENOSYS;
}

}  // namespace taketurns
