// When Python's signal handlers may run during a wait for a group. The PyTorch backend uses this too.
#pragma once

#include <Python.h>

#include <chrono>
#include <csignal>
#include <cstdint>

namespace taketurns::python {

/// A blocked call looks for signals this often.
inline constexpr std::chrono::milliseconds kSlice(50);

/// Whether SIGINT only raises KeyboardInterrupt. It needs the GIL, and runs no Python code.
inline bool sigint_has_default_handler() {
  PyObject* const module = PyDict_GetItemString(PyImport_GetModuleDict(), "_signal");
  if (module == nullptr) return false;
  PyObject* const handler = PyObject_CallMethod(module, "getsignal", "i", SIGINT);
  if (handler == nullptr) PyErr_Clear();
  const bool is_default = handler == PyDict_GetItemString(PyModule_GetDict(module), "default_int_handler");
  Py_XDECREF(handler);
  return is_default;
}

/// A handler may read the operation's buffers, as one that saves a checkpoint does. So while data is moving, only
/// Ctrl-C gets through. Other signals stay pending until the operation ends or stalls.
class SignalGate {
 public:
  /// `progress` is Operation::progress().
  explicit SignalGate(uint64_t progress) : progress_(progress) {}

  /// Call it after each slice, with the GIL. Returns false, with Python's exception set, if a handler raised.
  [[nodiscard]] bool run_handlers(uint64_t progress) {
    if (progress != progress_) closed_for_ = kStallSlices;
    progress_ = progress;
    if (closed_for_ == 0) return PyErr_CheckSignals() == 0;
    --closed_for_;
    if (!sigint_has_default_handler() || PyOS_InterruptOccurred() == 0) return true;
    PyErr_SetNone(PyExc_KeyboardInterrupt);
    return false;
  }

 private:
  /// A second, which outlasts retransmissions and a busy host's delays. Counting slices leaves out frozen time.
  static constexpr int kStallSlices = 20;

  uint64_t progress_;
  int closed_for_ = 0;
};

}  // namespace taketurns::python
