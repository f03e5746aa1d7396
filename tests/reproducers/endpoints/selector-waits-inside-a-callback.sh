#!/bin/bash
# Within a callback, a call that would have to wait is promised to throw `invalid_argument`. Selector::wait() blocks instead,
# with the endpoint locked, so the message that it waits for cannot arrive, and the peer sees a stall.
# CONTROL=1 waits with Receiver::receive().
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  const pid_t sender = start([] {
    Endpoint endpoint({.key = key});
    Sender first = endpoint.open_sender(local(7000), "first"), second = endpoint.open_sender(local(7000), "second");
    sleep_for(1s);
    second.send(bytes_of(1), 5s);
    sleep_for(20s);
    return 0;
  });
  const int end = end_of(start([] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver second = endpoint.open_receiver("second");
    Selector selector;
    selector.watch_receive(second, 0);
    const Receiver first = endpoint.open_receiver("first", {{.on_change = [&] {
      const double began = now();
      try {
        const size_t ready = control ? (second.receive(4s), 1) : selector.wait(4s).size();
        printf("the wait took %.1f s and found %zu streams ready; the message was sent after 1 s\n", now() - began, ready);
        leave(ready == 0);
      } catch (const Error& error) {
        printf("the wait threw: %s\n", error.what());
        leave(error.code() != ErrorCode::invalid_argument);
      }
    }}});
    sleep_for(20s);
    return 2;
  }));
  stop(sender);
  return end;
}
CPP
./probe
