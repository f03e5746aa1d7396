// Carries three bursts between two endpoints. They share a process here, but could be on two machines.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <taketurns/taketurns.h>

static void check(taketurns_result result) {
  if (result == TAKETURNS_OK) return;
  fprintf(stderr, "error %d: %s\n", result, taketurns_last_error());
  exit(1);
}

static unsigned char gradients[1 << 20], received[1 << 20];

int main(void) {
  const taketurns_wait wait = {.timeout = 30};
  taketurns_key key;
  check(taketurns_key_generate(&key));

  const taketurns_endpoint_options options = {.key = &key, .listen = "127.0.0.1:0"};
  taketurns_endpoint *here, *there;
  char address[TAKETURNS_ADDRESS_SIZE];
  check(taketurns_endpoint_open(&options, &here));
  check(taketurns_endpoint_open(&options, &there));
  check(taketurns_endpoint_address(there, address));

  taketurns_sender* sender;
  taketurns_receiver* receiver;
  check(taketurns_sender_open(here, address, "gradients", NULL, &sender));
  check(taketurns_receiver_open(there, "gradients", NULL, &receiver));

  for (int step = 1; step <= 3; ++step) {
    memset(gradients, step, sizeof gradients);
    check(taketurns_endpoint_declare_burst(here, sizeof gradients));
    check(taketurns_sender_lend(sender, gradients, sizeof gradients, NULL, NULL, wait));

    taketurns_message message;
    check(taketurns_receiver_receive_into(receiver, received, sizeof received, wait, &message));
    check(taketurns_receiver_commit(receiver, message.end, wait));
    printf("step %d: %zu bytes\n", step, message.size);
    taketurns_message_release(&message);

    check(taketurns_sender_flush(sender, wait));  // The buffer is ours again.
    if (memcmp(gradients, received, sizeof received) != 0) return 1;
  }

  taketurns_statistics* statistics;
  check(taketurns_endpoint_statistics(here, &statistics));
  printf("round trip to %s: %.0f us\n", statistics->flows[0].peer, statistics->flows[0].round_trip * 1e6);
  taketurns_statistics_free(statistics);

  taketurns_sender_free(sender);
  taketurns_receiver_free(receiver);
  taketurns_endpoint_free(here);
  taketurns_endpoint_free(there);
  return 0;
}
