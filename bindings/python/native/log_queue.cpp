// Carries events from the network threads, which must never wait for the interpreter, to the thread in _log.py.
#include "taketurns_python/log_queue.h"

#include <pthread.h>

#include <atomic>

#include "base/arguments.h"
#include "base/per_process.h"
#include "bindings.h"
#include "taketurns_python/daemons.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

std::atomic<LogLevel> lowest_level = LogLevel::warning;

LogQueue& log_queue() { return per_process<LogQueue>(); }

void enqueue(const LogEvent& event) {
  if (event.level >= lowest_level) log_queue().push(event);
}

void wait_for_events(double timeout) {
  pthread_setname_np(pthread_self(), "taketurns-log");  // Groups tell the library's threads by their names.
  const Duration limit = seconds_argument(timeout, "timeout");
  without_gil([&] { log_queue().await_events(limit); });
}

py::list take_events() { return to_python(log_queue().take()); }

// The numbers are those of Python's logging module.
void set_log_level(int level) {
  lowest_level = level <= 10 ? LogLevel::debug : level <= 20 ? LogLevel::info : LogLevel::warning;
}

}  // namespace

LogOptions log_to_python() {
  call(py::module_::import("taketurns._log").attr("start"));
  return {.hook = enqueue, .level = LogLevel::debug};
}

void bind_log_queue(py::module_& module) {
  module.def("take_events", &take_events);
  module.def("wait_for_events", &wait_for_events, "timeout"_a);
  module.def("set_log_level", &set_log_level, "level"_a);
}

}  // namespace taketurns::python
