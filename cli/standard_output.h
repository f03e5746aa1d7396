#pragma once

#include <cstdio>

#include "os/descriptor.h"

namespace taketurns {

/// Throws if anything that was printed could not be written.
inline void flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw errno_error("cannot write to standard output");
}

}  // namespace taketurns
