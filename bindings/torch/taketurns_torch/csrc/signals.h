// What interrupts.py and held_signals.py need.
#pragma once

#include <pybind11/pybind11.h>

namespace taketurns::pytorch {

void bind_signals(pybind11::module_& module);

}  // namespace taketurns::pytorch
