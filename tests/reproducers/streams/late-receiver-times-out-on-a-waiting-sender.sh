#!/bin/bash
# S1, S10, S4. Each sender has waited 3 s for its receiver's process, and goes on waiting. The receivers open with the
# least timeout, 0.5 s, and some fail with peer_silent. CONTROL=1 starts the receivers with the senders.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  constexpr int kPairs = 120;
  const auto addresses = loopback(kPairs);
  auto &failures = shared_value(), &ended = shared_value();
  const pid_t source = spawn([&] {
    Endpoint endpoint({.key = key});
    std::vector<Sender> senders;
    long value[] = {7};
    for (int pair = 0; pair < kPairs; ++pair) {
      senders.push_back(endpoint.open_sender(addresses[pair], std::to_string(pair)));
      senders.back().send(bytes_of(value), 1s);
    }
    until([&] { return ended == kPairs; }, 20s);
  });
  const bool ran = run_ranks(kPairs, [&](int pair) {
    sleep_for((control ? 0s : 3s) + pair * 5ms);
    Endpoint endpoint({.listen = addresses[pair], .key = key});
    Receiver receiver = endpoint.open_receiver(std::to_string(pair), {{.timeout = 500ms}});
    failures += attempt([&] { receiver.receive(10s); }) == "peer_silent";
    ++ended;
  });
  if (!ran || !succeeds(source)) cannot("a process did not end");
  printf("receivers that failed although their sender was waiting: %ld of %d\n", failures.load(), kPairs);
  return failures > 0;
}
CPP
