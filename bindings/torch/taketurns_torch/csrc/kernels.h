// Kernels on PyTorch's c10d operators, for what happens to a call before it reaches a backend.
#pragma once

namespace taketurns::pytorch {

/// PyTorch replaces a lazily conjugated or negated argument by a copy, and does not know that a collective writes to
/// it. After this call, groups with this backend get the tensor itself. Others get copies as before.
void pass_lazy_views_on();

/// After this call, a collective that raises before it has begun is still its group's last call. The backend may
/// refuse it, or the wrapper of TORCH_DISTRIBUTED_DEBUG=DETAIL may fail first. The calls of Gloo's groups are noted
/// too.
void note_dispatched_calls();

}  // namespace taketurns::pytorch
