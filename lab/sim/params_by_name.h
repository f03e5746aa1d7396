// The transport's tuned constants as text, for trying other values in the simulator.
#pragma once

#include <string>
#include <string_view>

#include "control/params.h"

namespace taketurns::sim {

/// The defaults, with the changes in `text`, which is "name=value,name=value". Times are in seconds. Throws
/// Error(invalid_argument).
Params parse_params(std::string_view text);
/// All of them, in that form.
std::string to_string(const Params& params);

}  // namespace taketurns::sim
