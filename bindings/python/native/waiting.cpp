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
    : timeout_(timeout ? seconds_argument(*timeout, "timeout") : kForever),
      end_(std::chrono::steady_clock::now() + timeout_),
      stop_(cancel != nullptr ? cancel->source.get_token() : std::stop_token()) {}

Error Deadline::with_whole_timeout(const Error& error, Duration slice) const {
  std::string message = error.what();
  const std::string part = "within " + to_string(slice);
  if (const size_t at = message.find(part); at != std::string::npos) {
    message.replace(at, part.size(), "within " + to_string(timeout_));
  }
  return {ErrorCode::deadline, message};
}

}  // namespace taketurns::python
