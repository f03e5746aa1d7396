// What the backend asks of Python. These are called without the GIL.
#pragma once

#include <pybind11/pybind11.h>
#include <taketurns/units.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "ending.h"

namespace taketurns::pytorch {

/// Waits this long at most for something, and returns whether it has happened.
using Awaited = std::function<bool(Duration)>;

/// Returns whether it happened within the limit. Ctrl-C throws python_error, and other signals stay pending.
bool wait_interruptibly(const Awaited& awaited, Duration limit);

using WithoutGil = pybind11::call_guard<pybind11::gil_scoped_release>;

/// Whether this thread runs signal handlers, and is in one of torch.distributed's functions that is about to wait for
/// the call that it is making. It is false under backward(), where DDP must not be kept waiting for the GIL.
bool is_in_blocking_call();

/// Whether this is the main thread of a running interpreter.
bool can_run_handlers();
bool is_in_backward();

/// Sets the function, or None, that this thread calls before it starts a call. This one needs the GIL.
void call_before_calls(pybind11::object function);
/// Whether it is a send, its peer or -1 for any, and its tag.
using Envelope = std::tuple<bool, int64_t, int64_t>;
/// Calls that function with these arguments. A collective has no envelope. Throws python_error if it raises.
void before_a_call(const std::string& group, const std::string& backend, const std::optional<Envelope>& message = {});

/// Throws python_error if a Ctrl-C is pending. If the program has a handler of its own, that takes two.
void raise_ctrl_c();
/// Whether two have come since the main thread began its last call or wait.
bool is_ctrl_c_repeated();

/// Whether this thread is inside an `except` block, or a `finally` block that an exception is passing through.
/// A successful sys.exit() does not count.
bool is_handling_exception();

/// From now on, each SIGINT writes a byte to this descriptor.
void announce_interrupts_to(int descriptor);
/// False once the main thread is known to have handled the last SIGINT.
bool interrupt_may_be_pending();
/// Whether the main thread is where PyTorch waits for futures, and so is deaf to Ctrl-C: in a backward pass that has
/// made a call, or in a wait that holds a result of begin_deaf_wait().
bool may_be_deaf();
std::shared_ptr<void> begin_deaf_wait();
/// Keeps those three up to date. Call it before whatever may lead to a wait.
void follow_interrupts();

}  // namespace taketurns::pytorch
