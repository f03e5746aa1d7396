// Whether a thread that waits for a message holds up its whole process.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <chrono>
#include <string_view>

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

/// Those that are in Python code, and may communicate. It needs the GIL, and runs no signal handler.
inline OtherThreads other_threads() {
  namespace py = pybind11;
  const auto modules = py::reinterpret_borrow<py::dict>(PyImport_GetModuleDict());
  if (!modules.contains("threading") || !modules.contains("sys")) return OtherThreads::some;
  const py::object known = py::getattr(modules["threading"], "_active", py::dict());
  OtherThreads found = OtherThreads::none;
  for (const py::handle id : modules["sys"].attr("_current_frames")()) {
    const py::object thread = known.attr("get")(id);
    if (never_communicates(thread) || id.cast<uint64_t>() == PyThread_get_thread_ident()) continue;
    const bool is_daemon = py::getattr(thread, "_daemonic", py::none()).is(py::bool_(true));
    found = std::max(found, is_daemon ? OtherThreads::only_daemons : OtherThreads::some);
  }
  return found;
}

}  // namespace taketurns::python
