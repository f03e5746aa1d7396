#!/bin/bash
# A worker reaches its memory limit, and closes what it has open so that it can exit with a message: in one run an Endpoint,
# and in the other a Group. Both destructors allocate, and the process dies of SIGABRT.
# CONTROL=1 lifts the limit before closing.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
#include <taketurns/group.h>
void run_out() {
  sleep_for(100ms);
  limit_memory(8 << 20);
  use_up_memory();
  if (control) lift_memory_limit();
}
int main() {
  const int with_endpoint = end_of(start([] {
    const Endpoint endpoint({.key = key});
    return run_out(), 0;
  }));
  const int with_group = end_of(start([] {
    const GroupEndpoint endpoint({{.listen = local(7000), .key = key}});
    GroupOptions options;
    options.members = {local(7000)};
    Group group(endpoint, options);
    group.barrier().wait(5s);
    return run_out(), 0;
  }));
  printf("the worker with an endpoint %s, and the one with a group %s\n", describe(with_endpoint).c_str(),
         describe(with_group).c_str());
  return with_endpoint != 0 || with_group != 0;
}
CPP
MALLOC_ARENA_MAX=1 ./probe
