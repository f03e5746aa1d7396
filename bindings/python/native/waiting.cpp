#include "waiting.h"

#include "base/arguments.h"
#include "taketurns_python/daemons.h"

namespace taketurns::python {

void resume(PyThreadState* thread) {
  sleep_if_stopped_in([&] { PyEval_RestoreThread(thread); });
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
