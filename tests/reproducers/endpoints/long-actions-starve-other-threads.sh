#!/bin/bash
# C1, C2: one thread calls with_transport again and again, and each action lasts 0.15 s. Another thread's with_transport
# used to run after the present action. Now it waits for many, and so would wait_until, callbacks and close(). The
# control's actions last 0.08 s, which is less than kMaxUnserved.
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  Endpoint endpoint({.key = key});
  std::atomic<int> actions = 0;
  std::jthread busy([&](std::stop_token stop) {
    while (!stop.stop_requested() && actions < 100) {
      endpoint.with_transport([&](Transport&) { sleep_for(control ? 80ms : 150ms), ++actions; });
    }
  });
  int most = 0;
  while (actions < 100) {
    sleep_for(10ms);
    const int before = actions;
    endpoint.with_transport([&](Transport&) { most = std::max(most, actions - before); });
  }
  printf("one call waited for %d of the other thread's 100 actions\n", most);
  return most > 3;
}
CPP
