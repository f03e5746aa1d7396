#!/bin/bash
# A durable sender restarts from its stream's start, and repeats a message of 4 GB that was delivered. It digests that in
# one piece with the endpoint locked, so the endpoint answers nobody meanwhile. The figure is its longest silence toward
# another stream. CONTROL=1 sends the same bytes as 1000 messages. It needs about 5 GB of memory.
. "$(dirname "$0")/../lib/probe.sh"
ip link set lo mtu 9000
build <<'CPP'
constexpr size_t kSize = 4'000'000'000;
void send_all(Endpoint& endpoint) {
  void* const zeros = mmap(nullptr, kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (zeros == MAP_FAILED) leave(2);
  Sender out = endpoint.open_sender(local(7000), "data", {{.durable = true, .no_rivals = true, .resume_from = Cursor{}}});
  const size_t step = control ? kSize / 1000 : kSize;
  for (size_t offset = 0; offset < kSize; offset += step) {
    out.send(Payload{{static_cast<std::byte*>(zeros) + offset, step}}, 30s);
    sleep_for(1ms);
  }
  out.flush(30s);
}
int main() {
  auto& echoes = shared<std::atomic<int>>();
  auto& repeated = shared<std::atomic<bool>>();
  const EndpointOptions source{.listen = local(7001), .key = key, .state_folder = "source"};
  const pid_t receiver = start([&]() -> int {
    Endpoint endpoint({.listen = local(7000), .key = key, .state_folder = "target"});
    Receiver in = endpoint.open_receiver("data", {{.durable = true, .no_rivals = true, .at_least_once = true}});
    while (true) in.start_commit(in.receive(60s).end);
  });
  if (end_of(start([&] {
        Endpoint endpoint(source);
        return send_all(endpoint), 0;
      })) != 0) return 2;
  const pid_t restarted = start([&] {
    Endpoint endpoint(source);
    std::jthread answering([in = endpoint.open_receiver("ping")]() mutable {
      while (true) in.start_commit(in.receive(60s).end);
    });
    if (!await([&] { return echoes > 0; })) leave(2);
    send_all(endpoint);
    repeated = true;
    return pause();
  });
  const int end = end_of(start([&]() -> int {
    Endpoint endpoint({.key = key});
    Sender ping = endpoint.open_sender(local(7001), "ping");
    double longest = 0;
    for (; !repeated; sleep_for(5ms)) {
      const double began = now();
      ping.send(bytes_of(1), 20s), ping.flush(20s);
      if (echoes++ > 0) longest = std::max(longest, now() - began);
    }
    printf("the restarted sender's endpoint was silent for %.2f s\n", longest);
    leave(longest > 0.25);  // Closing the stream would fail its receiver, which would then have the last word.
  }));
  stop(restarted), stop(receiver);
  return end == kHung ? 2 : end;
}
CPP
./probe
