#pragma once

#include <mutex>

#include "transfer/file.h"

namespace taketurns::transfer {

/// A write through a mapping of a file in memory moves none of the file's times. For such a file this holds a read
/// lease, with which the kernel keeps writers out. For any other file it does nothing. Any thread may use it.
class ReadLease {
 public:
  /// Throws Error(storage) if the file needs a lease and cannot have one, unless the user has ruled writers out.
  ReadLease(const File& file, bool has_no_other_writers);

  /// Returns whether no writer has come. If one has, it is let in.
  bool has_kept_writers_out();

 private:
  enum class State : uint8_t { unneeded, held, broken };

  /// Returns why the file has no lease although it may need one, or nothing.
  std::string_view take(const File& file);

  const int descriptor_;
  std::mutex mutex_;
  State state_ = State::unneeded;
};

}  // namespace taketurns::transfer
