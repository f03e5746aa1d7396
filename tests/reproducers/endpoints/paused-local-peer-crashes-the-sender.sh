#!/bin/bash
# A sender reaches a worker on its own host by a name that has two addresses, through shared memory. The worker is paused
# for 1.2 s, again and again. When it wakes, the sender uses a session that it has just freed.
# CONTROL=1 gives the name one address.
. "$(dirname "$0")/../lib/probe.sh"
if [ "${CONTROL:-}" = 1 ]; then hosts_file "127.0.0.1 worker"; else hosts_file "127.0.0.1 worker" "::1 worker"; fi
build <<'CPP'
int main() {
  int failures = 0, runs = 0;
  std::string how;
  for (; runs < 3; ++runs) {
    auto& done = shared<std::atomic<bool>>();
    const pid_t receiver = start([] {
      Endpoint endpoint({.listen = at("[::]:7000"), .key = key, .settings = {.shared_memory = true}});
      Receiver in = endpoint.open_receiver("data");
      for (uint64_t expected = 0;; ++expected) {
        const Message message = in.receive(20s);
        if (!message.end.ended && number_in(message) != expected) return 1;
        in.commit(message.end, 20s);
        if (message.end.ended) return 0;
      }
    });
    sleep_for(100ms);
    const pid_t sender = start([&] {
      Endpoint endpoint({.key = key, .settings = {.shared_memory = true}});
      Sender out = endpoint.open_sender("worker:7000", "data");
      for (uint64_t number = 0; !done; ++number, sleep_for(5ms)) out.send(bytes_of(number), 20s) && out.flush(20s);
      out.finish(20s);
      return 0;
    });
    for (int pauses = 0; pauses < 4; ++pauses) {
      sleep_for(300ms);
      kill(receiver, SIGSTOP);
      sleep_for(1250ms + pauses * 30ms);
      kill(receiver, SIGCONT);
    }
    sleep_for(300ms);
    done = true;
    const int end = end_of(sender, 5);
    if (end != 0) ++failures, how = " (it " + describe(end) + ")";
    stop(receiver);
  }
  printf("the sender failed in %d of %d runs%s\n", failures, runs, how.c_str());
  return failures > 0;
}
CPP
./probe
