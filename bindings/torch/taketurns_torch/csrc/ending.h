// Keeps other threads from crashing the process while one ends the interpreter. None of this needs the GIL.
#pragma once

#include <sys/types.h>

#include <vector>

namespace taketurns::pytorch {

/// Says that this thread has begun to end the interpreter. The others that Python has started are daemons by now.
void begin_exit(std::vector<pid_t> python_threads);
/// Whether another thread has.
bool is_exiting_elsewhere();
/// After that, a tensor must not be freed on another thread, nor a callback run.
bool interpreter_has_ended();

/// A thread that sets this sleeps for ever, as the daemons do, if it asks an ending interpreter for the GIL.
inline thread_local bool counts_as_daemon = false;

/// Other threads cannot be put to sleep, since their owners join them. Gloo's may be about to free a tensor, so this
/// waits until each has come to rest, or has had time for that.
void let_threads_settle();

}  // namespace taketurns::pytorch
