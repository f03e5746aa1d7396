#!/bin/bash
# Each message's owner keeps the connection that holds its Sender alive, so the stream closes once the last message is
# released. The owner is destroyed in the middle of the send queue's loop, which goes on in freed memory.
# CONTROL=1 keeps another reference to the connection until the end.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
struct Connection {
  Sender sender;
  std::vector<std::byte> bytes = std::vector<std::byte>(100'000);
};
int main() {
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    for (int round = 0;; ++round) {
      Receiver in = endpoint.open_receiver("data" + std::to_string(round));
      try {
        for (int left = 3; left > 0; --left) in.commit(in.receive(10s).end, 10s);
      } catch (const Error&) {
      }
    }
    return 0;
  });
  auto& rounds = shared<std::atomic<int>>();
  const int end = end_of(start([&] {
    Endpoint endpoint({.key = key});
    for (; rounds < 200; ++rounds) {
      auto connection = std::make_shared<Connection>(endpoint.open_sender(local(7000), "data" + std::to_string(rounds)));
      for (int left = 3; left > 0; --left) connection->sender.send(Payload{connection->bytes, connection}, 10s);
      if (control) connection->sender.flush(10s);
      const std::weak_ptr<Connection> weak = std::exchange(connection, nullptr);
      if (!await([&] { return weak.expired(); })) return 1;
      endpoint.statistics();
    }
    return 0;
  }));
  stop(receiver);
  printf("the sender %s after %d of 200 streams\n", describe(end).c_str(), rounds.load());
  return end != 0;
}
CPP
# This only makes freed memory differ from live memory.
MALLOC_PERTURB_=165 ./probe
