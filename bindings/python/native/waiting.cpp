#include "waiting.h"

#include <unistd.h>

#include "base/arguments.h"

namespace taketurns::python {

void resume(PyThreadState* thread) {
  // Python ends a daemon thread that wants the GIL after shutdown has begun, by unwinding its stack. That would free
  // Python objects without the GIL, or abort at a destructor, so the thread sleeps here until the process exits.
  struct SleepIfUnwound {
    bool unwound = true;
    ~SleepIfUnwound() {
      if (!unwound) return;
      while (true) pause();
    }
  };
  {
    SleepIfUnwound guard;
    PyEval_RestoreThread(thread);
    guard.unwound = false;
  }
  return_dropped_loans();
}

Deadline::Deadline(std::optional<double> timeout, const Cancel* cancel)
    : end_(std::chrono::steady_clock::now() + (timeout ? seconds_argument(*timeout, "timeout") : kForever)),
      stop_(cancel != nullptr ? cancel->source.get_token() : std::stop_token()) {}

}  // namespace taketurns::python
