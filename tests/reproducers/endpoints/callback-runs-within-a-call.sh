#!/bin/bash
# `on_change` is promised never to run from within one of the application's calls. On an Endpoint it runs inside calls that
# never block, such as start_commit(), and on the caller's own thread. An application that guards its state with a mutex,
# and holds that around such a call, deadlocks with itself. This counts those callbacks.
# CONTROL=1 makes no such call.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
thread_local bool in_my_call = false;
int main() {
  const pid_t sender = start([] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(local(7000), "data");
    for (uint64_t number = 0; number < 100; ++number) out.send(bytes_of(number), 5s);
    sleep_for(20s);
    return 0;
  });
  const int end = end_of(start([] {
    std::atomic<int> within = 0;
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver in = endpoint.open_receiver("data", {{.on_change = [&] { within += in_my_call; }}});
    for (int left = 100; left > 0; --left, sleep_for(2ms)) {
      const Cursor end = in.receive(5s).end;
      in_my_call = true;
      if (!control) in.start_commit(end);
      in_my_call = false;
    }
    printf("on_change ran within %d of 100 calls of start_commit()\n", within.load());
    return int(within > 0);
  }));
  stop(sender);
  return end;
}
CPP
./probe
