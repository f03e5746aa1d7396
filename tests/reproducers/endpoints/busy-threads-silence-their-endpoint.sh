#!/bin/bash
# S8, C2: each of 4,000 streams has a thread of its own at each end, and carries 100 bytes every 0.2 s, with a flush. The thread that
# serves the network queues for the lock behind all the callers, and each caller's turn checks every waiter (check_waiters). So the
# endpoints fall silent, and healthy streams fail with `peer_silent`. With 250 threads that send without a pause, they show as stalled.
# In the control one thread at each end does the same on all the streams. STREAMS sets another number.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
const int count = getenv("STREAMS") != nullptr ? atoi(getenv("STREAMS")) : 4000;
auto& received = shared<std::atomic<long>>();
auto& failed = shared<std::atomic<long>>();

int repeat_on_threads(auto& streams, auto step) {
  const size_t share = control ? count : 1;
  for (size_t first = 0; first < streams.size(); first += share) {
    std::thread([step, own = std::span(streams).subspan(first, share)] {
      try {
        while (true) step(own);
      } catch (const Error& error) {
        if (failed++ == 0) puts(error.what()), fflush(stdout);
      }
    }).detach();
  }
  return pause();
}

int send() {
  Endpoint endpoint({.key = key});
  std::vector<Sender> streams;
  for (int index = 0; index < count; ++index)
    streams.push_back(endpoint.open_sender(local(7000), std::to_string(index), {{.timeout = 5s}}));
  return repeat_on_threads(streams, [](std::span<Sender> own) {
    for (Sender& stream : own) stream.send(std::vector<std::byte>(100), kForever);
    for (Sender& stream : own) stream.flush(kForever);
    sleep_for(200ms);
  });
}

int receive() {
  Endpoint endpoint({.listen = local(7000), .key = key});
  std::vector<Receiver> streams;
  for (int index = 0; index < count; ++index)
    streams.push_back(endpoint.open_receiver(std::to_string(index), {{.timeout = 5s}}));
  return repeat_on_threads(streams, [](std::span<Receiver> own) {
    for (Receiver& stream : own) stream.commit(stream.receive(kForever).end, kForever), ++received;
  });
}

int main() {
  const pid_t receiver = start(receive), sender = start(send);
  sleep_for(20s);
  const long failures = failed;
  stop(receiver), stop(sender);
  printf("%ld messages in 20 s, and %ld of %d ends failed\n", +received, failures, 2 * count);
  return failures > 0;
}
CPP
./probe
