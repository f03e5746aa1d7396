#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

/// A callback or another thread may answer the message of a posted receive. So if these groups have such receives, this
/// ends only their collectives, and returns once no request can come, one of them is broken, or `silence` has
/// passed. Call it without the GIL.
void serve_last_requests(const std::vector<std::shared_ptr<SharedGroup>>& groups, const SharedGroup& changing,
                         Duration limit);

}  // namespace taketurns::pytorch
