#!/bin/bash
# "A program may call exit() with endpoints open." This one keeps its endpoint in a global, and calls exit(7) from
# `on_change` when its stream has failed. The endpoint's destructor throws, and the process dies of SIGABRT.
# CONTROL=1 calls exit(7) from the main thread.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
std::optional<Endpoint> endpoint;
int main() {
  const int end = end_of(start([] {
    std::atomic<bool> has_changed = false;
    endpoint.emplace(EndpointOptions{.key = key});
    // Nobody listens, so the first change is the failure at the timeout.
    Sender out = endpoint->open_sender(local(7000), "data", {{.timeout = 500ms, .on_change = [&] {
      if (!control) exit(7);
      has_changed = true;
    }}});
    await([&] { return has_changed.load(); });
    exit(7);
    return 0;
  }), 15);
  printf("after exit(7) the process %s\n", describe(end).c_str());
  return end != 7;
}
CPP
./probe
