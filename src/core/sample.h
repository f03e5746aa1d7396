#pragma once

#include "session/invitations.h"

namespace taketurns {

/// As Core::activity().
EndpointActivity sample_activity(Context& context, Invitations::Flows& flows);

}  // namespace taketurns
