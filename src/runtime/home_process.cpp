#include "runtime/home_process.h"

#include <pthread.h>

#include "taketurns/error.h"

namespace taketurns {
namespace {

// This needs no lock, because it changes only in a new child, which has one thread.
uint64_t forks_so_far = 0;

}  // namespace

HomeProcess::HomeProcess() : forks_(forks_so_far) {
  [[maybe_unused]] static const int kCounting = pthread_atfork(nullptr, nullptr, [] { ++forks_so_far; });
}

bool HomeProcess::is_current() const { return forks_ == forks_so_far; }

void HomeProcess::require_current() const {
  if (is_current()) return;
  throw Error(ErrorCode::invalid_argument, "this endpoint belongs to the parent process; open another after fork()");
}

}  // namespace taketurns
