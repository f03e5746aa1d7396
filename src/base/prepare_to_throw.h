#pragma once

#include <exception>
#include <utility>

namespace taketurns {

/// In a library that was loaded with dlopen(), a thread's variables are allocated on their first use, and the C library
/// ends the process if that fails. Throwing needs some of them, so this uses them ahead of time.
inline void prepare_to_throw() {
  thread_local bool is_prepared = false;
  if (std::exchange(is_prepared, true)) return;
  [[maybe_unused]] const volatile int in_flight = std::uncaught_exceptions();
}

}  // namespace taketurns
