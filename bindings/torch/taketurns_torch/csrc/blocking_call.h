// The wait of a blocking call, during which signal handlers may use its tensors.
#pragma once

#include "work.h"

namespace taketurns::pytorch {

/// Waits for the task's work. It throws what that does, or fails the group if a handler has spoiled the results.
void await_blocking_call(Task& task, c10d::Work& work);

/// Call it before a collective on these buffers. If a handler makes it on the tensors of a call that it has
/// interrupted, this puts that call's results there first, as on the ranks whose handlers run after the call.
void follow_interrupted_calls(const SharedGroup& group, const Buffers& buffers);

}  // namespace taketurns::pytorch
