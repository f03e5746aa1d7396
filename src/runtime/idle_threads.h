// Whether an application can still act by itself.
#pragma once

#include <sys/types.h>

#include <span>

namespace taketurns {

/// Whether every thread of this process but the library's own and those in `waiting` sleeps until another wakes it: on
/// a lock, a condition or a join with no time limit, or in a server's event loop with no timer. One that runs, sleeps
/// for a time, reads input or cannot be inspected is not idle.
bool are_other_threads_idle(std::span<const pid_t> waiting);

}  // namespace taketurns
