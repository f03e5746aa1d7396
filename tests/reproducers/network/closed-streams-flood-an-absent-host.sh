#!/bin/bash
# N13: "An absent host or a slow reader holds up no other stream."
# A server on a link of 100 Mbit/s has 40,000 idle streams to one worker, and one stream to another. The first worker's
# host vanishes, and the server closes its streams. It then sends that host as much as its link can carry, for the
# streams' whole timeout, and bursts of 1 MB to the healthy worker take five times as long.
# Cause: the last words of every closed stream are repeated five times a second, all at once and outside congestion
# control, and each packet of them draws two path probes. In the control the server leaves the streams open.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 3
tc -n h0 qdisc add dev eth0 root tbf rate 100mbit burst 64kb limit 1mb || exit 2
cluster_job <<'J'
int main() {
  constexpr int kStreams = 40'000;
  const auto addresses = on_hosts(3, 7000);
  start(2, [&](int worker) {
    enter(1 + worker);
    Endpoint endpoint({.listen = addresses[1 + worker], .key = key});
    std::vector<Receiver> streams;
    for (int n = 0; n < (worker == 0 ? kStreams : 1); ++n)
      streams.push_back(endpoint.open_receiver(worker == 0 ? std::to_string(n) : "healthy"));
    ++shared[0];
    for (;;) {
      for (Receiver& stream : streams) stream.start_commit(stream.receive(80s).end);
    }
  });
  if (!within(20s, [] { return shared[0] == 2; })) cannot("the workers did not start");
  const auto server = start(1, [&](int) {
    enter(0);
    Endpoint endpoint({.listen = addresses[0], .key = key});
    std::vector<Sender> streams;
    const std::vector<std::byte> burst(1'000'000);
    try {
      while (std::ssize(streams) < kStreams) {
        streams.push_back(endpoint.open_sender(addresses[1], std::to_string(streams.size())));
        streams.back().send(std::span(burst).first(8), 20s);
        if (streams.size() % 500 == 0) streams.back().flush(20s);
      }
      for (Sender& stream : streams) stream.flush(20s);
    } catch (const Error& error) {
      cannot(error.what());
    }
    Sender healthy = endpoint.open_sender(addresses[2], "healthy");
    const auto watch = [&](const char* when, Duration length) {
      const auto sent = [] { return number_from("tc -s qdisc show dev eth0 | awk '/Sent/ { print $4 + $7 }'"); };
      const long began = milliseconds(), before = sent();
      long bursts = 0, waited = 0;
      for (; milliseconds() < began + length / 1ms; ++bursts, sleep_for(200ms)) {
        waited -= milliseconds();
        healthy.send(burst, 30s), healthy.flush(30s);
        waited += milliseconds();
      }
      printf("%s: %ld packets a second, and %ld bursts of %ld ms on average\n", when,
             (sent() - before) * 1000 / (milliseconds() - began), bursts, waited / bursts);
      return waited / bursts;
    };
    sleep_for(2s);
    const long usual = watch("before", 3s);
    if (system("nsenter -t 1 -n ip route add blackhole 10.0.1.2/32") != 0) cannot("the cut");
    sleep_for(1s);
    if (!control) streams.clear();
    const long after = watch("without the host", 10s);
    verdict(after > 3 * usual, "a burst takes " + std::to_string(after) + " ms, against " + std::to_string(usual));
  });
  const int status = finish(server, 75s)[0];
  leave(WIFEXITED(status) ? WEXITSTATUS(status) : 2);
}
J
