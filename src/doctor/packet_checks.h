// Which kinds of packet cross the working paths. Each check returns nothing if ordinary packets failed meanwhile.
#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

std::optional<Mtu> measure_mtu(Conversation& conversation, const std::vector<WorkingPort>& ports);
std::optional<Batches> check_batches(Conversation& conversation, PortIndex port, Bytes packet_size);
std::optional<Marks> check_marks(Conversation& conversation, PortIndex port, int dscp);

}  // namespace taketurns::doctor
