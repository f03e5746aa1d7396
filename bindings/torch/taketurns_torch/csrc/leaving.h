// How this process leaves its groups. These are called without the GIL.
#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

/// Call it before each call of the backend.
void note_calling_thread();
/// Whether any of the program's threads but the main one has done that.
bool has_another_thread_called();

/// For destroy_process_group(): waits for the group's collectives and callbacks, and leaves it.
void leave(const std::shared_ptr<SharedGroup>& group);
/// Leaves a group in the background, since that can take seconds.
void abandon(const std::shared_ptr<SharedGroup>& group);
/// Returns once those have all closed.
void await_abandoned();
/// As leave(), for all groups, after begin_exit(). `has_failed` says that an exception ends the interpreter.
/// `will_finalize` says that Python goes on to finalize its objects, and then calls the C library's exit().
void leave_at_exit(bool has_failed, bool will_finalize);

}  // namespace taketurns::pytorch
