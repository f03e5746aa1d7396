// Carries events from the network threads, which must never wait for the interpreter, to the thread in _log.py.
#include <pthread.h>

#include <condition_variable>

#include "base/arguments.h"
#include "base/per_process.h"
#include "bindings.h"

namespace py = pybind11;
using namespace py::literals;

namespace taketurns::python {
namespace {

// If a stuck interpreter lets this many events pile up, later ones are dropped.
constexpr size_t kMaxWaiting = 4096;

struct LogQueue {
  std::mutex mutex;
  std::condition_variable filled;
  std::vector<LogEvent> events;
  std::atomic<LogLevel> level = LogLevel::warning;
};

LogQueue& log_queue() { return per_process<LogQueue>(); }

void enqueue(const LogEvent& event) {
  LogQueue& queue = log_queue();
  if (event.level < queue.level) return;
  const std::scoped_lock lock(queue.mutex);
  if (queue.events.size() < kMaxWaiting) queue.events.push_back(event);
  queue.filled.notify_one();
}

void wait_for_events(double timeout) {
  pthread_setname_np(pthread_self(), "taketurns-log");  // Groups tell the library's threads by their names.
  const Duration limit = seconds_argument(timeout, "timeout");
  without_gil([&] {
    LogQueue& queue = log_queue();
    std::unique_lock lock(queue.mutex);
    queue.filled.wait_for(lock, limit, [&] { return !queue.events.empty(); });
  });
}

py::list take_events() {
  std::unique_lock lock(log_queue().mutex);
  const std::vector<LogEvent> events = std::exchange(log_queue().events, {});
  lock.unlock();
  return to_python(events);
}

// The numbers are those of Python's logging module.
void set_log_level(int level) {
  log_queue().level = level <= 10 ? LogLevel::debug : level <= 20 ? LogLevel::info : LogLevel::warning;
}

}  // namespace

LogOptions log_to_python() {
  py::module_::import("taketurns._log").attr("start")();
  return {.hook = enqueue, .level = LogLevel::debug};
}

void bind_log_queue(py::module_& module) {
  module.def("take_events", &take_events);
  module.def("wait_for_events", &wait_for_events, "timeout"_a);
  module.def("set_log_level", &set_log_level, "level"_a);
}

}  // namespace taketurns::python
