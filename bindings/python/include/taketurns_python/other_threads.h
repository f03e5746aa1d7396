// Whether a thread that waits for a message holds up its whole process.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <chrono>
#include <string_view>
#include <vector>

namespace taketurns::python {

/// A wait asks this often.
inline constexpr std::chrono::milliseconds kThreadCheck(500);

enum class OtherThreads : uint8_t { none, only_daemons, some };

/// That holds for the packages' own threads, for that of a multiprocessing queue, and for tqdm's.
inline bool never_communicates(const pybind11::object& thread) {
  const pybind11::object name = pybind11::getattr(thread, "_name", pybind11::str());
  const pybind11::tuple known = pybind11::make_tuple("taketurns-log", "taketurns-join", "taketurns-claims",
                                                     "taketurns-hooks", "taketurns-interrupts", "QueueFeederThread");
  return known.contains(name) || std::string_view(Py_TYPE(thread.ptr())->tp_name) == "TMonitor";
}

/// The ids of the threads that have a state in this interpreter. A new one's may still be zero.
inline std::vector<unsigned long> thread_ids() {
  std::vector<unsigned long> ids;
  for (auto* state = PyInterpreterState_ThreadHead(PyInterpreterState_Get()); state; state = PyThreadState_Next(state))
    ids.push_back(state->thread_id);
  return ids;
}

/// Those that Python knows of, and that may communicate. It needs the GIL, and runs no signal handler. It must not ask
/// for their frames: Python 3.11 may collect garbage while it makes those, and then deadlocks.
inline OtherThreads other_threads() {
  namespace py = pybind11;
  const auto modules = py::reinterpret_borrow<py::dict>(PyImport_GetModuleDict());
  if (!modules.contains("threading")) return OtherThreads::some;
  const py::object known = py::getattr(modules["threading"], "_active", py::dict());
  OtherThreads found = OtherThreads::none;
  for (const unsigned long id : thread_ids()) {
    const py::object thread = known.attr("get")(id);
    if (never_communicates(thread) || id == PyThread_get_thread_ident()) continue;
    const bool is_daemon = py::getattr(thread, "_daemonic", py::none()).is(py::bool_(true));
    found = std::max(found, is_daemon ? OtherThreads::only_daemons : OtherThreads::some);
  }
  return found;
}

}  // namespace taketurns::python
