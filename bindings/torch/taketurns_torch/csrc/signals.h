// What interrupts.py and held_signals.py need.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>

namespace taketurns::pytorch {

/// Whether this is the main thread of a program that has signal handlers.
bool may_meet_a_handler();
/// Runs the action while no handler does: at once, or else on a Completer when they have returned.
void run_between_handlers(std::function<void()> action);

void bind_signals(pybind11::module_& module);

}  // namespace taketurns::pytorch
