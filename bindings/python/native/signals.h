#pragma once

#include <pybind11/pybind11.h>

namespace taketurns::python {

/// Runs the handlers of the signals that have come, and throws if one raises. Call it just before taking effect. A
/// signal that comes later stays pending, and _signals.py carries the call's result past it.
inline void run_signal_handlers() {
  if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
}

}  // namespace taketurns::python
