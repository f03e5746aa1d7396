#!/bin/bash
# In C, taketurns_operation_wait() gives TAKETURNS_DEADLINE to say that the operation lives on, so a program calls it in a loop.
# The peer never makes the call, and the group fails at its timeout of 1 s. The program must then be able to leave the loop:
# by another result, or by a new call that asks an operation or a group for its state. In the control the peer aborts.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > rank.c <<'J'
#include <stdio.h>
#include <stdlib.h>
#include <taketurns/taketurns.h>
#include <time.h>
#include <unistd.h>
int main(int count, char** arguments) {
  const char* members[] = {"127.0.0.1:7000", "127.0.0.1:7001"};
  const int rank = atoi(arguments[1]);
  taketurns_key key; taketurns_group_endpoint* endpoint; taketurns_group* group; taketurns_operation* barrier;
  if (taketurns_key_from_file("key", &key) ||
      taketurns_group_endpoint_open(&(taketurns_endpoint_options){.key = &key, .listen = members[rank]}, 0, &endpoint) ||
      taketurns_group_open(endpoint, &(taketurns_group_options){.rank = rank, .size = 2, .members = members, .timeout = 1}, &group) ||
      taketurns_barrier(group, NULL)) return 2;
  if (rank == 1) { usleep(500000); if (count > 2) taketurns_group_abort(group, "enough"); sleep(5); return 0; }
  if (taketurns_barrier(group, &barrier)) return 2;
  const taketurns_result alive = taketurns_operation_wait(barrier, 0.01);
  long calls = 0;
  for (const time_t end = time(NULL) + 4; taketurns_operation_wait(barrier, 0.2) == alive; ++calls) {
    if (time(NULL) > end) return !printf("bad the loop still ran after %ld calls: %s\n", calls, taketurns_last_error());
  }
  return !printf("good the loop ended after %ld calls: %s\n", calls, taketurns_last_error());
}
J
cc rank.c -I"$BUILD/../include" -L"$BUILD" -ltaketurns -Wl,-rpath,"$BUILD" -o rank || exit 2
./rank 1 ${CONTROL:+abort} & ./rank 0 > verdicts || exit 2
if grep -qE 'taketurns_(operation|group)_(is_)?(done|error|failed|state|status|try_wait)\(' "$BUILD/../include/taketurns/taketurns.h"; then
  echo "good the header has a call that asks for the state" > verdicts
fi
conclude
