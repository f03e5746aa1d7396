#!/bin/bash
# A receiver waits for one 1 GB message on a 10 Gbit/s link. It calls receive_into() with a deadline of 50 ms and calls
# again, as a program does that must look at a flag now and then. Each deadline copies all that has arrived out of the
# buffer, and each call copies it back, with the endpoint locked. Soon no time is left to read the socket.
# CONTROL=1 makes one call with a long deadline.
. "$(dirname "$0")/../lib/probe.sh"
ip link set lo mtu 9000
build <<'CPP'
constexpr size_t kSize = 1'000'000'000;
int main() {
  auto& ready = shared<std::atomic<int>>();
  auto& sent = shared<std::atomic<int64_t>>();
  const pid_t sender = start([&] {
    const std::span<std::byte> bytes = pages(kSize);
    Endpoint endpoint({.key = key, .settings = {.nic_rate = Rate::bits_per_second(10e9)}});
    ++ready, await([&] { return ready == 2; });
    Sender out = endpoint.open_sender(local(7000), "data");
    out.send(Payload{bytes}, 5s);
    for (;; sleep_for(100ms)) {
      const FlowStatistics flow = endpoint.statistics().flows.at(0);
      sent = (flow.sent - flow.retransmitted).count();
    }
    return 0;
  });
  const int end = end_of(start([&] {
    const std::span<std::byte> buffer = pages(kSize);
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver in = endpoint.open_receiver("data");
    ++ready, await([&] { return ready == 2; });
    const double began = now();
    int deadlines = 0;
    for (; now() < began + 20; ++deadlines) {
      try {
        in.receive_into(buffer, control ? 20'000ms : 50ms);
        printf("the message came in %.1f s, after %d deadlines\n", now() - began, deadlines);
        return int(now() - began > 8);
      } catch (const Error& error) {
        if (error.code() != ErrorCode::deadline) return printf("%s\n", error.what()), 1;
      }
    }
    printf("after 20 s and %d deadlines, %ld MB of 1000 had been sent; the link needs 0.8 s\n", deadlines, sent / 1'000'000);
    return 1;
  }), 60);
  stop(sender);
  return end;
}
CPP
./probe
