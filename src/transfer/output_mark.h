#pragma once

#include "transfer/file.h"

namespace taketurns::transfer {

/// A random token in an extended attribute of the output, for as long as one transfer is writing it. Every change is
/// synced.
class OutputMark {
 public:
  explicit OutputMark(const File& output);

  /// Zero if there is none.
  uint64_t token() const { return token_; }
  /// Replaces the mark, and returns the new token. That is zero if the file cannot have one.
  uint64_t renew();
  void remove();

 private:
  void sync() const;

  // A failed write is reported once to each descriptor, and the output's own must not miss it.
  const File file_;
  uint64_t token_ = 0;
};

}  // namespace taketurns::transfer
