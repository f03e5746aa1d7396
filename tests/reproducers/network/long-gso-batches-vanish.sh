#!/bin/bash
# A driver or hypervisor silently loses UDP GSO batches above 16 KB, and passes shorter ones. The sender's probe is a batch of
# two datagrams, which passes, so it never stops using GSO. A 64 MB burst is timed against the same one without GSO.
# Needs nft. CONTROL=1 loses nothing.
. "$(dirname "$0")/../lib/probe.sh"
need nft; two_hosts
[ "${CONTROL:-}" = 1 ] || ip netns exec b nft 'add table ip t; add chain ip t c { type filter hook input priority 0; };
  add rule ip t c meta l4proto udp meta length > 16384 drop' || exit 2
build <<'CPP'
int main() {
  auto& seconds = shared<std::array<double, 2>>();
  for (const bool gso : {false, true}) {
    const pid_t receiver = start([] {
      enter("b");
      Endpoint endpoint({.listen = at("0.0.0.0:7000"), .key = key});
      Receiver in = endpoint.open_receiver("data");
      try {
        while (true) in.commit(in.receive(60s).end, 5s);
      } catch (const Error&) {
      }
      return 0;
    });
    sleep_for(200ms);
    const int end = end_of(start([&] {
      enter("a");
      Endpoint endpoint({.key = key, .settings = {.gso = gso}});
      Sender out = endpoint.open_sender("10.0.0.2:7000", "data");
      const std::span<std::byte> bytes = pages(1 << 20);
      const double began = now();
      for (int left = 64; left > 0; --left) out.send(Payload{bytes}, 5s);
      try {
        out.flush(20s);
      } catch (const Error& error) {
        printf("%s\n", error.what());
      }
      seconds[gso] = now() - began;
      const FlowStatistics flow = endpoint.statistics().flows.at(0);
      printf("GSO %s: %lu MB acknowledged, %ld MB sent again\n", gso ? "on" : "off", out.acknowledged().bytes >> 20,
             flow.retransmitted.count() >> 20);
      return 0;
    }));
    stop(receiver);
    if (end != 0) return 2;
  }
  printf("the burst took %.2f s, against %.2f s without GSO\n", seconds[1], seconds[0]);
  return seconds[1] > 4 * seconds[0] + 2;
}
CPP
./probe
