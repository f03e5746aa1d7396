#pragma once

#include "doctor/conversation.h"
#include "doctor/measurements.h"

namespace taketurns::doctor {

/// Reads this host's settings on the way to the peer, and times the calling thread for about a second.
Host measure_host(Conversation& conversation);

}  // namespace taketurns::doctor
