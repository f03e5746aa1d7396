#include "signals.h"

#include <optional>

namespace py = pybind11;

namespace taketurns::python {
namespace {

using Instruction = std::pair<const PyFrameObject*, int>;

Instruction instruction_of(PyFrameObject* frame) { return {frame, frame != nullptr ? PyFrame_GetLasti(frame) : -1}; }

/// The current frame is that of the method's wrapper.
Instruction callers_instruction() {
  PyFrameObject* const wrapper = PyEval_GetFrame();
  PyFrameObject* const caller = wrapper != nullptr ? PyFrame_GetBack(wrapper) : nullptr;
  const auto owner = py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(caller));
  return instruction_of(caller);
}

struct Postponed {
  py::error_already_set exception;
  Instruction call;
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
  const bool is_at_the_call = postponed()->call == instruction_of(PyEval_GetFrame());
  if (is_at_the_call && Py_AddPendingCall(raise_once_past_the_call, nullptr) == 0) return 0;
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
  postponed().emplace(Postponed{py::error_already_set(), callers_instruction(), PyThread_get_thread_ident()});
  // If Python's queue is full, the next call raises it.
  Py_AddPendingCall(raise_once_past_the_call, nullptr);
}

}  // namespace taketurns::python
