// The user's key, and what the environment says of the job. Bad settings raise ValueError.
#pragma once

#include <pybind11/pybind11.h>
#include <taketurns/environment.h>

namespace taketurns::pytorch {

/// Settings by name, as the user typed them.
using Texts = std::map<std::string, std::string>;

JobSettings settings_from(const Texts& texts);
void bind_environment(pybind11::module_& module);

}  // namespace taketurns::pytorch
