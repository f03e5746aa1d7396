// Keeps the exception of a signal handler from replacing the result of a call that has taken effect.
#pragma once

#include <pybind11/pybind11.h>

namespace taketurns::python {

/// Runs the handlers of the signals that have come, and throws if one raises. Call it just before taking effect.
void run_signal_handlers();

/// Runs the handlers of the signals that came while a call took effect, and keeps an exception until the caller has
/// gone on from the call. _signals.py protects a plain call's result. This protects that of a call through native code,
/// such as functools.partial, after which Python does run handlers.
void postpone_signal_exception();

/// Ends a call that has taken effect.
template <typename Result>
pybind11::object deliver(Result&& result) {
  pybind11::object converted = pybind11::cast(std::forward<Result>(result));
  postpone_signal_exception();
  return converted;
}

}  // namespace taketurns::python
