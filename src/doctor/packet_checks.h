// Which kinds of packet cross the working paths. Each check returns nothing if ordinary packets failed meanwhile.
#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

/// Gives the ports that mark, and leaves out those whose packets then vanish.
std::vector<WorkingPort> ports_that_pass(Conversation& conversation, std::vector<WorkingPort> ports, int dscp);

std::optional<Mtu> measure_mtu(Conversation& conversation, const std::vector<WorkingPort>& ports);
std::optional<Batches> check_batches(Conversation& conversation, const std::vector<WorkingPort>& ports,
                                     Bytes packet_size);

}  // namespace taketurns::doctor
