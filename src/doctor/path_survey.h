#pragma once

#include "doctor/conversation.h"
#include "doctor/measurements.h"

namespace taketurns::doctor {

/// A source port whose probes were answered.
struct WorkingPort {
  PortIndex index = 0;
  Duration least_delay{};  ///< One way, with the offset between the two clocks.
  int dscp = 0;            ///< What its packets are marked with, where they stand for data.
};

/// Probes from every source port, and fills in the ports, round trip and jitter of `direction`.
std::vector<WorkingPort> survey_paths(Conversation& conversation, Direction& direction);

}  // namespace taketurns::doctor
