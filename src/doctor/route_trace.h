#pragma once

#include "doctor/conversation.h"
#include "doctor/measurements.h"

namespace taketurns::doctor {

/// Counts the routers at each distance on the way to the peer, as a multipath traceroute does. Paths of equal delay
/// can be told apart in no other way. `routers` is the length of the longest path.
std::vector<Hop> trace_routes(Conversation& conversation, const PortRange& ports, int routers, Duration round_trip);

}  // namespace taketurns::doctor
