// Tells the transport that a backward pass goes on computing while its collectives run.
#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

/// Call it before each collective that does not block. From the first of a backward pass, the job counts as computing
/// until this thread waits, or the pass ends. The mirror is the call's, or null.
void note_hand_over(const SharedGroup& group, const Mirror* mirror);
/// This thread is about to wait for a call.
void note_end_of_computing() noexcept;
/// Call it within a backward pass. Reentrant checkpointing nests them.
bool is_in_nested_pass();

}  // namespace taketurns::pytorch
