#pragma once

#include <pthread.h>

namespace taketurns::pytorch {

/// The one instance of a type that threads share. It is never destroyed, since those threads are never joined. A forked
/// child has none of them, and starts afresh.
template <typename State>
State& per_process() {
  static State* instance = nullptr;
  [[maybe_unused]] static const int once =
      (instance = new State, pthread_atfork(nullptr, nullptr, [] { instance = new State; }));
  return *instance;
}

}  // namespace taketurns::pytorch
