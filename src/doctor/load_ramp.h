#pragma once

#include "doctor/path_survey.h"

namespace taketurns::doctor {

struct LoadShape {
  std::vector<WorkingPort> ports;
  Bytes packet_size;
  bool in_batches = true;
  int dscp = 0;  ///< If it is not zero, a few small packets carry it.
};

/// Doubles the rate in short spells until the path or the sender falls behind, and then sends one longer spell at twice
/// what got through, to fill the buffer. The path is never offered much more than twice its rate.
Load measure_load(Conversation& conversation, const LoadShape& shape);

}  // namespace taketurns::doctor
