#!/bin/bash
# A stream that is opened within Endpoint::with_transport() has an on_change that takes 3 s. It holds the transport
# meanwhile, so the endpoint answers no heartbeat, and another, idle stream fails at its sender's timeout of 1 s.
# CONTROL=1 gives the same callback to Endpoint::open_receiver().
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  auto& armed = shared<std::atomic<bool>>();
  auto& slept = shared<std::atomic<bool>>();
  const pid_t receiver = start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    const Receiver idle = endpoint.open_receiver("idle");
    const ReceiverOptions options{{.on_change = [&] {
      if (armed.exchange(false)) sleep_for(3s), slept = true;
    }}};
    std::optional<Receiver> plain;
    std::unique_ptr<ReceiveStream> direct;
    if (control) plain = endpoint.open_receiver("data", options);
    else endpoint.with_transport([&](Transport& transport) { direct = transport.open_receiver("data", options); });
    return pause();
  });
  const int end = end_of(start([&] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(local(7000), "data");
    const Sender idle = endpoint.open_sender(local(7000), "idle", {{.timeout = 1s}});
    if (!await([&] { return idle.status().state == StreamState::flowing; })) return 2;
    armed = true;
    out.send(bytes_of(1), 5s);
    if (!await([&] { return slept.load(); })) return 2;
    const StreamState state = idle.status().state;
    printf("after a callback of 3 s, the idle stream is %s\n", to_string(state).data());
    return int(state != StreamState::flowing);
  }));
  stop(receiver);
  return end;
}
CPP
./probe
