#pragma once

#include <pthread.h>

namespace taketurns {

/// While it lives, a pthread_cancel() of this thread waits. Unwinding from a system call would leave the core half
/// changed, or end the process in a function that must not throw.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, &before_); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace taketurns
