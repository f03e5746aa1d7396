#!/bin/bash
# A process with TAKETURNS_STATUS_DIR runs an EventLoop that is idle for a while. Another thread then posts an action, which
# should run at once. The status thread's own post could not wake the loop, and later posts do not try to, so the action never runs.
# CONTROL=1 sets no status folder.
. "$(dirname "$0")/../lib/ranks.sh"
[ "${CONTROL:-}" = 1 ] || export TAKETURNS_STATUS_DIR=/run/status
cpp_job <<'CPP'
#include <taketurns/event_loop.h>

int main() {
  EventLoop loop({.listen = loopback(1)[0], .key = key});
  std::thread([&] { loop.run(); }).detach();
  sleep_for(6s);
  const long posted = milliseconds();
  loop.post([] { shared[0] = milliseconds(); });
  while (shared[0] == 0 && milliseconds() < posted + 20'000) sleep_for(1ms);
  if (shared[0] == 0) puts("the posted action had not run after 20 s"), leave(1);
  printf("the posted action ran after %ld ms\n", shared[0] - posted);
  leave(shared[0] - posted > 2000);
}
CPP
