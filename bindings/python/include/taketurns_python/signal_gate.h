// When Python's signal handlers may run during a wait for a group. The PyTorch backend uses this too.
#pragma once

#include <Python.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdint>
#include <functional>
#include <utility>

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

/// Something that a thread can wait for. None of these calls needs the GIL.
struct Awaited {
  /// Waits this long at most, and returns whether it has happened.
  std::function<bool(std::chrono::nanoseconds)> happens_within;
  /// These three are as Operation's.
  std::function<uint64_t()> progress = [] { return uint64_t{0}; };
  std::function<bool()> hold = [] { return true; };
  std::function<void()> release = [] {};
  /// Stands for what hold() holds: a receive, or a group's collectives.
  const void* line = nullptr;
  /// Its place in that line. One with a lower number can end while this one stays held.
  uint64_t number = UINT64_MAX;
};

/// A handler may read the operation's buffers, as one that saves a checkpoint does. So while data is moving, only
/// Ctrl-C gets through, and other signals stay pending until the operation ends or stalls. A stalled one is held while
/// the handlers run.
class SignalGate {
 public:
  explicit SignalGate(const Awaited& awaited) : awaited_(awaited), progress_(awaited.progress()) {
    if (innermost != nullptr && !awaited.happens_within({})) let_go(awaited.line, awaited.number);
  }

  /// Call it on finding an operation unfinished, since a handler may be waiting for what its own gate holds.
  static void let_go(const void* line, uint64_t number) {
    for (SignalGate* gate = innermost; gate != nullptr && line != nullptr; gate = gate->outer_) {
      if (gate->awaited_.line == line && gate->awaited_.number <= number) gate->release();
    }
  }

  /// Call it after each slice, with the GIL. Returns false, with Python's exception set, if a handler raised.
  [[nodiscard]] bool run_handlers() {
    if (gettid() != getpid()) return PyErr_CheckSignals() == 0;
    if (!try_to_hold()) {
      if (!sigint_has_default_handler() || PyOS_InterruptOccurred() == 0) return true;
      PyErr_SetNone(PyExc_KeyboardInterrupt);
      return false;
    }
    const pid_t process = getpid();
    innermost = this;
    const bool has_raised = PyErr_CheckSignals() != 0;
    innermost = outer_;
    if (getpid() == process) release();  // A handler may have forked, and the hold is the parent's.
    return !has_raised;
  }

 private:
  /// A second, which outlasts retransmissions and a busy host's delays. Counting slices leaves out frozen time.
  static constexpr int kStallSlices = 20;

  bool try_to_hold() {
    for (const SignalGate* gate = outer_; gate != nullptr; gate = gate->outer_) {
      if (gate->is_holding_ && gate->awaited_.line == awaited_.line) return is_open();
    }
    if (!is_open() || !awaited_.hold()) return false;
    is_holding_ = true;
    if (!is_open()) release();  // Data has moved just before the hold.
    return is_holding_;
  }

  bool is_open() {
    const uint64_t progress = awaited_.progress();
    if (std::exchange(progress_, progress) != progress) closed_for_ = kStallSlices + 1;
    if (closed_for_ > 0) --closed_for_;
    return closed_for_ == 0;
  }

  void release() {
    if (std::exchange(is_holding_, false)) awaited_.release();
  }

  static inline thread_local SignalGate* innermost = nullptr;  // Its handlers are running.

  const Awaited& awaited_;
  SignalGate* const outer_ = innermost;
  uint64_t progress_;
  int closed_for_ = 0;
  bool is_holding_ = false;
};

}  // namespace taketurns::python
