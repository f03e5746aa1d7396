#!/bin/bash
# One thread opens an endpoint while another forks a long-lived helper, such as a data loader. The socket is bound some time
# before it is marked to be closed in children, so the helper keeps the port. The endpoint cannot then be opened again.
# CONTROL=1 forks only once the endpoint is open.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  int held = 0;
  for (int round = 0; round < 1000; ++round) {
    const EndpointOptions options{.listen = local(7000 + round), .key = key};
    std::optional<Endpoint> endpoint;
    std::atomic<bool> has_begun = false;
    std::thread opener([&] { has_begun = true, endpoint.emplace(options); });
    while (!has_begun) {
    }
    if (control) opener.join();
    for (const double until = now() + round % 100 * 2e-6; now() < until;) {
    }
    auto& runs = shared<std::atomic<bool>>();
    const pid_t helper = start([&] { return runs = true, pause(); });
    if (!control) opener.join();
    await([&] { return runs.load(); });
    endpoint.reset();
    try {
      endpoint.emplace(options);
    } catch (const Error&) {
      ++held;
    }
    stop(helper);
  }
  printf("%d of 1000 helpers held the port after close()\n", held);
  return held > 0;
}
CPP
./probe
