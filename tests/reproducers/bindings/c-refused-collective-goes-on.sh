#!/bin/bash
# In C, rank 0's log handler makes a blocking all_reduce, which is refused there with TAKETURNS_INVALID_ARGUMENT. That should
# change nothing (G8, C7), so the buffer is its caller's again, and the ranks' next sums pair. The control's handler makes no call.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >rank.c <<'J'
#include <stdio.h>
#include <stdlib.h>
#include <taketurns/taketurns.h>
#include <unistd.h>
static taketurns_group* _Atomic group;
static _Atomic int result = -1;
static int stray = 1000, is_control;
static taketurns_result sum(int* value) { return taketurns_all_reduce(group, value, 4, TAKETURNS_INT32, TAKETURNS_SUM, NULL); }
static void on_event(const taketurns_event* event, void* context) {
  if (group && result < 0) result = is_control ? TAKETURNS_INVALID_ARGUMENT : sum(&stray);
}
int main(int count, char** arguments) {
  const char* members[] = {"127.0.0.1:7000", "127.0.0.1:7001"};
  const int rank = atoi(arguments[1]);
  is_control = atoi(arguments[2]);
  taketurns_key key; taketurns_group_endpoint* endpoint; taketurns_group* opened;
  taketurns_endpoint_options options = {.key = &key, .listen = members[rank], .log = rank ? NULL : on_event, .log_level = TAKETURNS_LOG_DEBUG};
  if (rank == 1) usleep(500000);
  if (taketurns_key_from_file("key", &key) || taketurns_group_endpoint_open(&options, 0, &endpoint) ||
      taketurns_group_open(endpoint, &(taketurns_group_options){.rank = rank, .size = 2, .members = members, .timeout = 10}, &opened)) return 2;
  group = opened;
  for (int step = 0; rank == 0 && result < 0 && step < 500; ++step) usleep(10000);
  if (rank == 0 && result != TAKETURNS_INVALID_ARGUMENT) return 2;
  int value = 1;
  if (sum(&value) == TAKETURNS_OK && rank == 1) printf("%s the sum of 1 and 1 was %d\n", value == 2 ? "good" : "bad", value);
  taketurns_group_free(opened);
}
J
cc rank.c -I"$BUILD/../include" -L"$BUILD" -ltaketurns -Wl,-rpath,"$BUILD" -o rank || exit 2
./rank 0 "${CONTROL:-0}" &
./rank 1 "${CONTROL:-0}" >verdicts
wait $! || exit 2
conclude
