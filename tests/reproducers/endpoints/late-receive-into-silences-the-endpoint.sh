#!/bin/bash
# A message of 3 GB arrives while its receiver computes. receive_into() then copies it into a new buffer with the endpoint
# locked, so no heartbeat is answered meanwhile. The sender's other, idle stream shows a stall, or fails at its timeout of 1 s.
# CONTROL=1 calls receive_into() before the message comes. It needs about 7 GB of memory.
. "$(dirname "$0")/../lib/probe.sh"
ip link set lo mtu 9000
build <<'CPP'
constexpr size_t kSize = 3'000'000'000;
std::span<std::byte> untouched() {
  void* const start = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) leave(2);
  return {static_cast<std::byte*>(start), kSize};
}
int main() {
  auto& took = shared<std::atomic<double>>();
  const pid_t receiver = start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver in = endpoint.open_receiver("data"), idle = endpoint.open_receiver("idle", {{.timeout = 1s}});
    Selector selector;
    selector.watch_receive(in, 0);
    if (!control) selector.wait(60s);
    const double began = now();
    const Message message = in.receive_into(untouched(), 60s);
    took = now() - began;
    in.commit(message.end, 5s);
    return pause();
  });
  const int end = end_of(start([&] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(local(7000), "data");
    const Sender idle = endpoint.open_sender(local(7000), "idle", {{.timeout = 1s}});
    out.send(Payload{untouched()}, 5s);
    StreamState worst = StreamState::flowing;
    const Cursor end{1, kSize};
    if (!await([&] { return worst = std::max(worst, idle.status().state), out.is_acknowledged(end); }, 60)) return 2;
    printf("receive_into() took %.1f s, and the idle stream was at worst %s\n", took.load(), to_string(worst).data());
    return int(worst != StreamState::flowing);
  }), 70);
  stop(receiver);
  return end;
}
CPP
./probe
