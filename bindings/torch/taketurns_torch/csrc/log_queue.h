// Carries events to PyTorch's log. That can block on standard error, so a thread of its own writes them.
#pragma once

#include <taketurns/event_loop.h>

namespace taketurns::pytorch {

void log_event(const LogEvent& event);
/// Waits this long at most for the events so far to be written.
void flush_log(Duration limit);

}  // namespace taketurns::pytorch
