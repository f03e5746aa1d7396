// State that a forked child must not take for its own.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <memory>

namespace taketurns {

/// This differs between a process and each of its forebears. It needs no lock, because it changes only in a new child,
/// which has one thread.
inline uint64_t forks_so_far = 0;

// The handler is registered at loading. At a first use, a fork that another thread had begun would skip it.
inline const int kCountsForks = pthread_atfork(nullptr, nullptr, [] { ++forks_so_far; });

/// The one instance of a type that threads share. It is never destroyed, since those threads are never joined. A forked
/// child has none of them, and one may have held a lock, so the child starts afresh. Threads that come first together
/// may each make one, of which all but one are destroyed.
template <typename State>
State& per_process() {
  struct Instance {
    uint64_t forks = forks_so_far;
    State state;
  };
  static constinit std::atomic<Instance*> instance = nullptr;
  Instance* seen = instance;
  if (seen == nullptr || seen->forks != forks_so_far) {
    auto fresh = std::make_unique<Instance>();
    if (instance.compare_exchange_strong(seen, fresh.get())) seen = fresh.release();
  }
  return seen->state;
}

}  // namespace taketurns
