#!/bin/bash
# N1: "Only UDP is needed." A rank has one port number. It uses the UDP port for its group, and then serves its metrics
# on the TCP port. The witness has taken that port without being asked to, so bind() fails. Release 0.2 passes.
# With CONTROL=1, the metrics use another number.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <netinet/in.h>
int main() {
  const auto members = loopback(2);
  finish(start(2, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
    const int server = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    const sockaddr_in own{AF_INET, htons(members[rank].port + (control ? 100 : 0))};
    if (bind(server, reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) perror("bind"), ++shared[0];
    group.barrier().wait();
  }), 20s);
  printf("ranks that could not open their TCP port: %ld of 2\n", shared[0].load());
  leave(shared[0] != 0);
}
CPP
