#!/bin/bash
# S1, S4: two workers on one core have 60,000 idle durable streams, with their state in memory. The receiver is killed,
# and restarted at once. Each sender then repeats its own Offer every 200 ms, with no window and no backoff
# (Outbox::send_request). That swamps the receiver, so the streams fail with `peer_silent` after 30 s, although both
# ends are alive. CONTROL=1 restarts the sender too, which opens its streams one by one. STREAMS sets another number.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
const int count = getenv("STREAMS") != nullptr ? atoi(getenv("STREAMS")) : 60'000;

int receive() {
  Endpoint endpoint({.listen = local(7000), .key = key, .state_folder = "receiver"});
  std::vector<Receiver> streams;
  for (int index = 0; index < count; ++index)
    streams.push_back(endpoint.open_receiver(std::to_string(index), {{.durable = true, .no_rivals = true, .at_least_once = true}}));
  return pause();
}

int main() {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  if (sched_setaffinity(0, sizeof core, &core) != 0) return 2;
  auto& flowing = shared<std::atomic<long>>();
  auto& failed = shared<std::atomic<long>>();
  const auto send = [&] {
    Endpoint endpoint({.key = key, .state_folder = "sender"});
    std::vector<Sender> streams;
    for (int index = 0; index < count; ++index)
      streams.push_back(endpoint.open_sender(local(7000), std::to_string(index), {{.durable = true, .no_rivals = true}}));
    for (;; sleep_for(2s)) {
      const auto senders = endpoint.statistics().senders;
      flowing = std::ranges::count(senders, StreamState::flowing, &StreamStatus::state);
      failed = std::ranges::count(senders, StreamState::failed, &StreamStatus::state);
    }
    return 0;
  };
  pid_t receiver = start(receive), sender = start(send);
  if (!await([&] { return flowing == count; }, 40)) return 2;
  stop(receiver);
  const double killed = now();
  if (control) stop(sender), sender = start(send);
  receiver = start(receive);
  sleep_for(1s);
  flowing = 0;
  await([&] { return flowing + failed == count; }, 38);
  printf("%.0f s after the restart, %ld of %d streams flow and %ld have failed\n", now() - killed, +flowing, count, +failed);
  return flowing < count;
}
CPP
./probe
