#!/bin/bash
# Two workers on one core have 25,000 idle streams. All heartbeats are due at one time, and their replies do not fit the
# shared ring, which drops the rest. So thousands of healthy streams stall. Over UDP the same streams all flow.
# CONTROL=1 uses UDP.
. "$(dirname "$0")/../lib/probe.sh"
build <<CPP
#include "$LIB/idle-streams.h"
int main() { return watch_idle_streams(25'000, !control, 0); }
CPP
./probe
