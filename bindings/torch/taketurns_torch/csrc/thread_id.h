#pragma once

#include <sys/syscall.h>
#include <unistd.h>

namespace taketurns::pytorch {

/// The same as gettid(), which glibc has only from 2.30.
inline pid_t thread_id() { return static_cast<pid_t>(syscall(SYS_gettid)); }

}  // namespace taketurns::pytorch
