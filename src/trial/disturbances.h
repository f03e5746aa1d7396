// Which rounds of a trial do not count.
#pragma once

#include <map>

#include "trial/record.h"

namespace taketurns::trial {

/// The cause, by round. A round is spoiled for all contenders or for none, so those that are left still alternate.
std::map<size_t, std::string> find_spoiled_rounds(const Record& record);

}  // namespace taketurns::trial
