#!/bin/bash
# A receiver on the sender's host has no descriptor left, so it cannot accept shared memory. The flow is promised to fall
# back to UDP within 1 s. It takes longer, so a stream with a timeout of 1.1 s fails, and the sender shows no warning.
# CONTROL=1 leaves the receiver its descriptors.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key, .settings = {.shared_memory = true}});
    Receiver in = endpoint.open_receiver("data");
    const rlimit limit{64, 64};
    setrlimit(RLIMIT_NOFILE, &limit);
    while (!control && dup(1) >= 0) {
    }
    in.commit(in.receive(20s).end, 20s);
    sleep_for(20s);
    return 0;
  });
  sleep_for(300ms);
  const int end = end_of(start([] {
    Endpoint endpoint({.key = key, .settings = {.shared_memory = true}});
    const double began = now();
    Sender out = endpoint.open_sender(local(7000), "data", {{.timeout = 1100ms}});
    try {
      out.send(bytes_of(1), 5s), out.flush(5s);
    } catch (const Error& error) {
      return printf("after %.2f s: %s\n", now() - began, error.what()), 1;
    }
    return printf("the first message took %.2f s\n", now() - began), 0;
  }));
  stop(receiver);
  return end;
}
CPP
./probe
