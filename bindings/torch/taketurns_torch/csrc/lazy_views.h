#pragma once

namespace taketurns::pytorch {

/// PyTorch replaces a lazily conjugated or negated argument by a copy, and does not know that a collective writes to
/// it. After this call, groups with this backend get the tensor itself. Others get copies as before.
void pass_lazy_views_on();

}  // namespace taketurns::pytorch
