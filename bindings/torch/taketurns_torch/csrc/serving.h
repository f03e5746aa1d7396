#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

/// A callback or another thread may answer the message of a posted receive. So if these groups have such receives, this
/// ends only their collectives, and returns once no request can come, one of them is broken, or none has come for
/// `silence`. Call it without the GIL.
void serve_last_requests(const std::vector<std::shared_ptr<SharedGroup>>& groups, Duration limit);

}  // namespace taketurns::pytorch
