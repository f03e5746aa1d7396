#include "interpreter.h"

#include <pybind11/stl.h>
#include <taketurns_python/ctrl_c.h>
#include <taketurns_python/daemons.h>
#include <torch/csrc/Exceptions.h>
#include <torch/csrc/autograd/engine.h>
#include <torch/csrc/autograd/graph_task.h>
#include <unistd.h>

#include <atomic>

#include "thread_id.h"

namespace taketurns::pytorch {
namespace {

std::atomic<pid_t> announcing_process = 0;  // A forked child's signals are not its parent's.
std::atomic<int> announcements = -1;
std::atomic<bool> is_interrupted = false;
std::atomic<Time> first_interrupt_in_call;
std::atomic<bool> is_interrupt_repeated = false;
std::atomic<void (*)(int)> pythons_handler = nullptr;
const auto deaf_waits = std::make_shared<char>();  // Each holds a copy.

thread_local PyObject* before_calls = nullptr;  // A thread ends without the GIL, so this has no destructor.

void on_interrupt(int number) {
  pythons_handler.load()(number);
  if (getpid() != announcing_process) return;
  const int error = errno;
  is_interrupted = true;
  const Time now = std::chrono::steady_clock::now();
  if (Time first; !first_interrupt_in_call.compare_exchange_strong(first, now) && now - first >= python::kMinCtrlCGap)
    is_interrupt_repeated = true;
  std::ignore = write(announcements, "", 1);
  errno = error;
}

/// Each call of signal.signal() puts Python's handler back. Any other is left alone, since it may call this one.
void wrap_pythons_handler() {
  struct sigaction action {};
  sigaction(SIGINT, nullptr, &action);
  const auto handler = action.sa_handler;
  if (handler == SIG_DFL || handler == SIG_IGN || (action.sa_flags & SA_SIGINFO) != 0) return;
  if (pythons_handler == nullptr) pythons_handler = handler;
  if (handler != pythons_handler) return;
  action.sa_handler = on_interrupt;
  sigaction(SIGINT, &action, nullptr);
}

void forget_interrupts() {
  first_interrupt_in_call = Time();
  is_interrupt_repeated = false;
}

/// A backward pass keeps its final callbacks until it has returned or raised.
void note_backward_pass() {
  static int last_pass = -1;
  const int pass = torch::autograd::get_current_graph_task_id();
  if (pass >= 0 && std::exchange(last_pass, pass) != pass)
    torch::autograd::Engine::get_default_engine().queue_callback([wait = begin_deaf_wait()] {});
}

[[noreturn]] void throw_raised() {
  python_error raised;
  raised.persist();
  throw std::move(raised);
}

}  // namespace

bool can_run_handlers() { return thread_id() == getpid() && Py_IsInitialized() != 0; }

bool is_in_backward() { return torch::autograd::get_current_graph_task_id() >= 0; }

void call_before_calls(pybind11::object function) {
  Py_XDECREF(std::exchange(before_calls, function.is_none() ? nullptr : function.release().ptr()));
}

void before_a_call(const std::string& group, const std::string& backend, const std::optional<Envelope>& message) {
  if (before_calls == nullptr || interpreter_has_ended()) return;
  const pybind11::gil_scoped_acquire gil;
  const auto function = pybind11::reinterpret_borrow<pybind11::object>(before_calls);  // It may replace itself.
  try {
    python::call(function, group, backend, message);
  } catch (pybind11::error_already_set& error) {
    error.restore();
    throw_raised();
  }
}

bool wait_interruptibly(const Awaited& awaited, Duration limit) {
  if (!can_run_handlers()) return awaited(limit);
  for (Duration left = limit;; left -= python::kSlice) {
    if (awaited(std::min<Duration>(left, python::kSlice))) return true;
    if (left <= python::kSlice) return false;
    raise_ctrl_c();
  }
}

// Only some of PyTorch's calls, in some versions, tell the backend. So this reads the caller's frame.
bool is_in_blocking_call() {
  if (!can_run_handlers() || is_in_backward()) return false;
  const pybind11::gil_scoped_acquire gil;
  const auto is_pytorchs = [](const pybind11::handle& frame) {
    return frame && !frame.is_none() &&
           frame.attr("f_globals").attr("get")("__name__").equal(pybind11::str("torch.distributed.distributed_c10d"));
  };
  const pybind11::handle frame(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  if (!is_pytorchs(frame)) return false;
  const pybind11::object outer = frame.attr("f_back");
  const std::string caller = is_pytorchs(outer) ? outer.attr("f_code").attr("co_name").cast<std::string>() : "";
  if (caller == "send" || caller == "recv") return true;
  return frame.attr("f_locals").attr("get")("async_op").is(pybind11::bool_(false));
}

void raise_ctrl_c() {
  if (!can_run_handlers()) return;
  const pybind11::gil_scoped_acquire gil;
  if (!python::take_ctrl_c() && !is_ctrl_c_repeated()) return;
  forget_interrupts();
  PyErr_SetNone(PyExc_KeyboardInterrupt);
  throw_raised();
}

bool is_ctrl_c_repeated() { return is_interrupt_repeated; }

bool is_handling_exception() {
  if (Py_IsInitialized() == 0) return false;
  const pybind11::gil_scoped_acquire gil;
  const auto handled = pybind11::reinterpret_steal<pybind11::object>(PyErr_GetHandledException());
  if (!handled || handled.is_none()) return false;
  const bool exiting = PyErr_GivenExceptionMatches(handled.ptr(), PyExc_SystemExit) != 0;
  return !exiting || PyObject_IsTrue(handled.attr("code").ptr()) != 0;
}

void announce_interrupts_to(int descriptor) {
  announcements = descriptor;
  announcing_process = getpid();
}

bool interrupt_may_be_pending() { return is_interrupted; }

bool may_be_deaf() { return deaf_waits.use_count() > 1; }

std::shared_ptr<void> begin_deaf_wait() { return can_run_handlers() ? deaf_waits : nullptr; }

void follow_interrupts() {
  if (!can_run_handlers()) return;
  note_backward_pass();
  wrap_pythons_handler();
  forget_interrupts();
  if (!is_interrupted.exchange(false)) return;
  // Only the main thread can ask, and asking takes the signal, so it is put back.
  const pybind11::gil_scoped_acquire gil;
  if (!python::take_ctrl_c()) return;
  PyErr_SetInterrupt();
  is_interrupted = true;
}

}  // namespace taketurns::pytorch
