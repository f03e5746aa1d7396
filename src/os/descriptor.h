// File descriptors and errno.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <functional>
#include <string>
#include <system_error>
#include <utility>

#include "base/uncancellable.h"
#include "os/home_process.h"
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
  Descriptor(Descriptor&& other) noexcept { *this = std::move(other); }
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    std::swap(is_private_, other.is_private_);
    std::swap(home_, other.home_);
    return *this;
  }
  ~Descriptor() {
    if (get() < 0) return;
    const Uncancellable uncancellable;
    is_private_ ? close_private() : void(::close(number_));
  }

  /// These return what `open` does, with its errno, as a descriptor that no forked child keeps: it is closed there, and
  /// get() gives -1. Otherwise a child could send under its parent's keys, hide its death, or block its restart.
  /// Other threads cannot fork during this `open`, so it must not block.
  static Descriptor open_private(const std::function<int()>& open);
  /// This `open` may block. It is repeated if another thread forks meanwhile.
  static Descriptor open_private_file(const std::function<int()>& open);

  int get() const { return is_private_ && !home_.is_current() ? -1 : number_; }
  explicit operator bool() const { return get() >= 0; }
  /// Whether one that has just been opened leaves the program 256 descriptors, or half of a lower limit. What the
  /// library can do without is kept only then.
  bool is_spare() const;

 private:
  void make_private();
  void close_private() const noexcept;

  int number_ = -1;
  bool is_private_ = false;
  HomeProcess home_;
};

/// Makes the names in a folder durable. Returns false, with errno set, if that fails. Some network and shared-folder
/// file systems have no such operation, because their server saves each name as it is made; that is no failure.
inline bool sync_folder(const Descriptor& folder) {
  return ::fsync(folder.get()) == 0 || errno == EINVAL || errno == ENOTSUP || errno == ENOSYS;
}

}  // namespace taketurns
