// Other memory for posted receives, so that they leave the program's tensors alone. These are called without the GIL.
#pragma once

#include "task.h"

namespace taketurns::pytorch {

/// Returns false if it must be tried again, since data is moving or is about to. A receive with a staging tensor needs
/// no other memory, but counts as on a detour too.
bool begin_detour(Task& receive);
/// The receive goes on in the program's tensor, or its message is copied there. This waits for data that is moving.
/// If the tensor's memory has gone meanwhile, it aborts the group instead.
void end_detour(const Task& receive);
/// A call must not overtake the earlier receives that write its memory. So this ends their holds and detours.
void end_detours_over(const Buffers& buffers, uint64_t below_call = UINT64_MAX);

}  // namespace taketurns::pytorch
