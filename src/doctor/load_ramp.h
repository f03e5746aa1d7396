#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

struct LoadShape {
  std::vector<WorkingPort> ports;
  Bytes packet_size;
  bool in_batches = true;
  PortRange port_range;
  std::optional<int> mark;  ///< The DSCP of a few small packets among the data.
};

/// Doubles the rate in short spells until the path or the sender falls behind, and then sends one longer spell at twice
/// what got through, to fill the buffer. The path is never offered much more than twice its rate.
/// It then tries smaller packets, idle ports beside the load, and TCP beside the data if that has `own_class`.
void measure_loads(Conversation& conversation, const LoadShape& shape, bool own_class, Direction& direction);

}  // namespace taketurns::doctor
