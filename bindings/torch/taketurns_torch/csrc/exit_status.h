// How exiting.py learns the status with which the program ends.
#pragma once

#include <pybind11/pybind11.h>

namespace taketurns::pytorch {

void bind_exit_status(pybind11::module_& module);

}  // namespace taketurns::pytorch
