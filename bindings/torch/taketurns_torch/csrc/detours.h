// Other memory for calls that are under way, so that they leave the program's tensors alone. These are called without
// the GIL.
#pragma once

#include "task.h"

namespace taketurns::pytorch {

/// These two return false if they must be tried again, since data is moving or is about to. A call with staging tensors
/// needs no other memory for those, but counts as on a detour too.
bool begin_detour(Task& receive);
/// For all of the group's collectives that have not ended, since they may share tensors.
bool begin_detours(SharedGroup& group);
/// Whether all of the call's memory is on detours.
bool is_on_detour(const Task& task);

/// The call goes on in the program's tensors, or its results are copied there. So do the other calls that share memory
/// with it, as far as that memory goes. This waits for data that is moving.
void end_detour(const Task& task);
/// A call must not overtake the earlier ones that write its memory. So this ends their holds and detours.
void end_detours_over(const Buffers& buffers, uint64_t below_call = UINT64_MAX);

}  // namespace taketurns::pytorch
