// Only Ctrl-C ends a wait for a group. Other signals stay pending, since their handlers might use the buffers.
#pragma once

#include <Python.h>

#include <chrono>
#include <csignal>

namespace taketurns::python {

/// A blocked call looks for signals this often.
inline constexpr std::chrono::milliseconds kSlice(50);
/// A SIGINT that comes sooner after another is no second Ctrl-C. A launcher may pass on one that the rank has had too.
inline constexpr std::chrono::milliseconds kMinCtrlCGap(200);

/// Whether SIGINT's handler only raises KeyboardInterrupt. It needs the GIL, and runs no Python code.
inline bool has_default_ctrl_c() {
  PyObject* const module = PyDict_GetItemString(PyImport_GetModuleDict(), "_signal");
  if (module == nullptr) return false;
  PyObject* const handler = PyObject_CallMethod(module, "getsignal", "i", SIGINT);
  if (handler == nullptr) PyErr_Clear();
  const bool is_default = handler == PyDict_GetItemString(PyModule_GetDict(module), "default_int_handler");
  Py_XDECREF(handler);
  return is_default;
}

/// Takes a pending SIGINT, if it has that handler.
inline bool take_ctrl_c() { return has_default_ctrl_c() && PyOS_InterruptOccurred() != 0; }

}  // namespace taketurns::python
