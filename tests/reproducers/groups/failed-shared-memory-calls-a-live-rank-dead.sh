#!/bin/bash
# Two ranks on one host form a group, close it, and form another 6 s later. By then rank 0 has no descriptor left, and rank 1
# is paused for 4 s. Failed setup of shared memory is promised to fall back to UDP. Instead rank 0 takes it for a closed port.
# CONTROL=1 turns shared memory off, so that the same ranks use UDP from the start.
. "$(dirname "$0")/../lib/probe.sh"
two_hosts
build <<'CPP'
#include <taketurns/group.h>
int main() {
  const auto rank = [](int own) {
    return start([own] {
      enter("a");
      GroupOptions options;
      options.rank = own;
      options.members = {at("10.0.0.1:7000"), at("10.0.0.1:7001")};
      options.timeout = 10s;
      const GroupEndpoint endpoint({{.listen = options.members[own], .key = key, .settings = {.shared_memory = !control}}});
      Group(endpoint, options).barrier().wait(10s);
      sleep_for(6s);
      const rlimit limit{64, 64};
      setrlimit(RLIMIT_NOFILE, &limit);
      while (own == 0 && dup(1) >= 0) {
      }
      options.name = "second";
      options.all_listening = true;
      try {
        Group(endpoint, options).barrier().wait(15s);
      } catch (const Error& error) {
        return printf("rank %d: %s\n", own, error.what()), 1;
      }
      return 0;
    });
  };
  const pid_t ranks[] = {rank(0), rank(1)};
  sleep_for(5500ms);
  kill(ranks[1], SIGSTOP);
  sleep_for(4s);
  kill(ranks[1], SIGCONT);
  const int failures = (end_of(ranks[0], 40) != 0) + (end_of(ranks[1], 40) != 0);
  printf("%d of 2 live ranks failed\n", failures);
  return failures > 0;
}
CPP
./probe
