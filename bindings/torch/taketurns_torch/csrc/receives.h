// The process's posted receives, and their detours around signal handlers. These are called without the GIL.
//
// A receive may never end, so a handler cannot wait for it. Instead it gets other memory while the handler runs.
#pragma once

#include "task.h"

namespace taketurns::pytorch {

void note_posted(const std::shared_ptr<Task>& receive);
/// Those that have not ended, in the order of their calls.
SharedGroup::Tasks posted_receives();

/// Keeps their messages out of the tensors of the main thread and of callbacks. Returns the receives for which it is
/// too late, or too early.
SharedGroup::Tasks begin_detours();
/// If the receive is on a detour, and nothing follows its future, this keeps the action for whoever ends the detour,
/// and returns true.
bool put_off_during_detour(const Task& receive, std::function<void()> action);
uint64_t detours_so_far();
/// Ends the detours after the first so many. Each receive gets its tensor back, or else its message is awaited and
/// copied there.
void end_detours_after(uint64_t count);
/// The same for the receives up to this call that share memory with the buffers, which must not overtake them.
void end_detours_over(const Buffers& buffers, uint64_t last_call = UINT64_MAX);

}  // namespace taketurns::pytorch
