#include "signals.h"

#include <optional>

namespace py = pybind11;

namespace taketurns::python {
namespace {

/// The instruction that the interpreter is at.
std::pair<const PyFrameObject*, int> current_instruction() {
  PyFrameObject* const frame = PyEval_GetFrame();
  return {frame, frame != nullptr ? PyFrame_GetLasti(frame) : -1};
}

struct Postponed {
  py::error_already_set exception;
  std::pair<const PyFrameObject*, int> call;
  unsigned long thread;  // The main thread, since handlers run on no other.
};

// The GIL guards it. It is never destroyed, since that would come after the interpreter's end.
std::optional<Postponed>& postponed() {
  static auto* const instance = new std::optional<Postponed>;
  return *instance;
}

/// The interpreter calls this wherever it would run a signal handler.
int raise_once_past_the_call(void* /*unused*/) {
  if (!postponed()) return 0;
  if (postponed()->call == current_instruction() && Py_AddPendingCall(raise_once_past_the_call, nullptr) == 0) return 0;
  std::exchange(postponed(), std::nullopt)->exception.restore();
  return -1;
}

}  // namespace

void run_signal_handlers() {
  if (postponed() && postponed()->thread == PyThread_get_thread_ident()) {
    std::exchange(postponed(), std::nullopt)->exception.restore();
  } else if (PyErr_CheckSignals() == 0) {
    return;
  }
  throw py::error_already_set();
}

void postpone_signal_exception() {
  if (PyErr_CheckSignals() == 0) return;
  postponed().emplace(Postponed{py::error_already_set(), current_instruction(), PyThread_get_thread_ident()});
  // If Python's queue is full, the next call raises it.
  Py_AddPendingCall(raise_once_past_the_call, nullptr);
}

}  // namespace taketurns::python
