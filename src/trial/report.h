#pragma once

#include "status/timeline.h"
#include "trial/record.h"

namespace taketurns::trial {

std::string to_text(const Record& record, const TimelineStyle& style);
/// It has all that the text has, every burst, and where each host's time went.
std::string to_json(const Record& record);

}  // namespace taketurns::trial
