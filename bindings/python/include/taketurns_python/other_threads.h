// Whether a thread that waits for a message holds up its whole process.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <chrono>
#include <string>

namespace taketurns::python {

/// A wait asks this often.
inline constexpr std::chrono::milliseconds kThreadCheck(500);

enum class OtherThreads : uint8_t { none, only_daemons, some };

/// Those that are in Python code, apart from the packages' own. It needs the GIL, and runs no signal handler.
inline OtherThreads other_threads() {
  namespace py = pybind11;
  const auto modules = py::reinterpret_borrow<py::dict>(PyImport_GetModuleDict());
  if (!modules.contains("threading") || !modules.contains("sys")) return OtherThreads::some;
  const py::object known = py::getattr(modules["threading"], "_active", py::dict());
  OtherThreads found = OtherThreads::none;
  for (const py::handle id : modules["sys"].attr("_current_frames")()) {
    const py::object thread = known.attr("get")(id);
    const bool is_ours = py::getattr(thread, "_name", py::str()).attr("startswith")("taketurns-").cast<bool>();
    if (is_ours || id.cast<uint64_t>() == PyThread_get_thread_ident()) continue;
    const bool is_daemon = py::getattr(thread, "_daemonic", py::none()).is(py::bool_(true));
    found = std::max(found, is_daemon ? OtherThreads::only_daemons : OtherThreads::some);
  }
  return found;
}

}  // namespace taketurns::python
