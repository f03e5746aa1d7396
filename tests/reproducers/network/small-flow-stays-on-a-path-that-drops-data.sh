#!/bin/bash
# Of 32 paths, the one that the listening port hashes to passes short packets and loses those over 500 bytes, as a failing
# optic may. A stream sends one 1 KB message at a time. Its heartbeats are answered, so it never tries another port, and it
# fails at its timeout although 31 paths are sound. Needs nft.
# CONTROL=1 makes that path lose everything, which the flow gets around.
. "$(dirname "$0")/../lib/probe.sh"
need nft; two_hosts
ip netns exec b nft "add table ip t; add chain ip t c { type filter hook input priority 0; };
  add rule ip t c udp sport 7001 meta length > $([ "${CONTROL:-}" = 1 ] && echo 0 || echo 500) drop" || exit 2
build <<'CPP'
int try_once() {
  const pid_t receiver = start([] {
    enter("b");
    Endpoint endpoint({.listen = at("0.0.0.0:7000"), .key = key});
    Receiver in = endpoint.open_receiver("data");
    try {
      while (true) in.commit(in.receive(20s).end, 20s);
    } catch (const Error&) {
    }
    return 0;
  });
  sleep_for(200ms);
  const int end = end_of(start([] {
    enter("a");
    Endpoint endpoint({.listen = at("0.0.0.0:7001"), .key = key});
    Sender out = endpoint.open_sender("10.0.0.2:7000", "data", {{.timeout = 3s}});
    int code = 0;
    try {
      for (int left = 20; left > 0; --left) out.send(pages(1000), 10s), out.flush(10s);
    } catch (const Error& error) {
      printf("%s\n", error.what());
      code = 1;
    }
    printf("%lu of 20 messages were acknowledged, and %ld bytes were sent again\n", out.acknowledged().messages,
           endpoint.statistics().flows.at(0).retransmitted.count());
    leave(code);
    return 0;
  }));
  stop(receiver);
  return end;
}
// A hiccup of the host looks like silence, and so can move the flow to another port by luck. Hence several tries.
int main() {
  int end = 0;
  for (int tries = 0; tries < 40 && end == 0; ++tries) end = try_once();
  return end;
}
CPP
./probe
