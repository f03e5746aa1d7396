#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

/// Sends full packets and marked ones beside plain ones from every working port, since a path may treat them
/// differently. Fills in the kinds and the marks of `direction`. A `dscp` of zero sends no marked packets.
void compare_packet_kinds(Conversation& conversation, const std::vector<WorkingPort>& ports, Bytes full_size, int dscp,
                          Direction& direction);

}  // namespace taketurns::doctor
