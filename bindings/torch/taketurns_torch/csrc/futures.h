// What callbacks.py needs for PyTorch's futures.
#pragma once

#include <pybind11/pybind11.h>

namespace taketurns::pytorch {

void bind_futures(pybind11::module_& module);

}  // namespace taketurns::pytorch
