#include "interpreter.h"

#include <torch/csrc/Exceptions.h>
#include <unistd.h>

namespace taketurns::pytorch {
namespace {

constexpr Duration kSlice = std::chrono::milliseconds(50);

std::optional<python_error> run_signal_handlers() {
  const pybind11::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() == 0) return std::nullopt;
  python_error raised;
  raised.persist();
  return raised;
}

}  // namespace

bool wait_interruptibly(const Operations& operations, Duration limit, const std::weak_ptr<Group>& group) {
  if (gettid() != getpid()) return operations.wait_for(limit);  // Python runs handlers on the main thread only.
  const Time end = std::chrono::steady_clock::now() + limit;
  for (Duration left = limit; left > Duration(0); left = end - std::chrono::steady_clock::now()) {
    if (operations.wait_for(std::min(left, kSlice))) return true;
    if (Py_IsInitialized() == 0) continue;
    if (std::optional<python_error> raised = run_signal_handlers()) {
      if (const std::shared_ptr<Group> open = group.lock()) open->abort("it was interrupted");
      operations.wait_for(kForever);
      throw std::move(*raised);
    }
  }
  return operations.done();
}

bool is_handling_exception() {
  if (Py_IsInitialized() == 0) return false;
  const pybind11::gil_scoped_acquire gil;
  const auto handled = pybind11::reinterpret_steal<pybind11::object>(PyErr_GetHandledException());
  if (!handled || handled.is_none()) return false;
  const bool exiting = PyErr_GivenExceptionMatches(handled.ptr(), PyExc_SystemExit) != 0;
  return !exiting || PyObject_IsTrue(handled.attr("code").ptr()) != 0;
}

}  // namespace taketurns::pytorch
