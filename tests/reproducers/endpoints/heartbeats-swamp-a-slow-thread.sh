#!/bin/bash
# Two workers on one core open 60,000 idle streams over UDP, and then share that core with eight busy processes. Each stream
# has heartbeats and retries of its own, which the threads cannot keep up with. So opening never ends, or streams stall.
# CONTROL=1 opens 100 streams.
. "$(dirname "$0")/../lib/probe.sh"
build <<CPP
#include "$LIB/idle-streams.h"
int main() { return watch_idle_streams(control ? 100 : 60'000, false, 8); }
CPP
./probe
