#!/bin/bash
# U1. The files of one job have two owners, as when hosts give its user different numbers, or a file server squashes root for its
# clients but not for itself. Rank 1 never makes its call. `status` should show one job and name that rank as stuck, as release 0.4 does.
# This needs root. CONTROL=1 gives the files one owner.
export NEEDS_ROOT=1
. "$(dirname "$0")/../lib/ranks.sh"
mkdir -m 1777 /run/status
export TAKETURNS_STATUS_DIR=/run/status TAKETURNS_JOB=gpt
cpp_job <<'CPP' || exit 2
int main() {
  const auto members = loopback(2);
  const auto ranks = start(2, [&](int rank) {
    if (setuid(control ? 1001 : 1001 + rank) != 0) leave(2);
    GroupEndpoint endpoint({{.listen = members[rank], .key = key, .settings = {.shared_memory = false}}});
    Group group(endpoint, {.rank = rank, .members = members});
    group.barrier().wait();
    ++shared[0];
    rank == 0 ? group.barrier().wait() : sleep_for(60s);
  });
  sleep_for(26s);
  const int status = system("\"$TAKETURNS\" status /run/status && \"$TAKETURNS\" status /run/status --json >report.json");
  finish(ranks, 0s);
  leave(status != 0 || shared[0] != 2);
}
CPP
stuck=$(grep -c '"stuck"' report.json)
echo "findings of a stuck rank: $stuck"
exit $((stuck == 0))
