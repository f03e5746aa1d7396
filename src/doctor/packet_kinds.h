#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

/// Sends full packets and marked ones beside plain ones from every working port, since a path may treat them
/// differently. Fills in the kinds and the marks of `direction`. A DSCP of zero needs no packets of its own.
void compare_packet_kinds(Conversation& conversation, const std::vector<WorkingPort>& ports, Bytes full_size,
                          int ack_dscp, Direction& direction);

}  // namespace taketurns::doctor
