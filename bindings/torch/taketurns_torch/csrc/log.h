// Carries events to PyTorch's log. That can block on standard error, so a thread of its own writes them.
#pragma once

#include <taketurns/events.h>

namespace taketurns::pytorch {

/// An endpoint's hook. The writing thread inherits the signal mask of the first caller.
void log_event(const LogEvent& event);
/// Waits this long at most for the events so far to be written.
void flush_log(Duration limit);

}  // namespace taketurns::pytorch
