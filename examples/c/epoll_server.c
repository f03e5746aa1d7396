// Serves 64 streams from one epoll loop. The workers share its process here, but could be on other machines.
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <taketurns/taketurns.h>

enum { kWorkers = 64 };

static void check(taketurns_result result) {
  if (result == TAKETURNS_OK) return;
  fprintf(stderr, "%s\n", taketurns_last_error());
  exit(1);
}

// Takes the next message if there is one, and returns whether it was the stream's end.
static bool serve(taketurns_receiver* receiver, size_t* total) {
  taketurns_message message;
  const taketurns_result result = taketurns_receiver_try_receive(receiver, &message);
  if (result == TAKETURNS_WOULD_BLOCK) return false;
  check(result);
  *total += message.size;
  taketurns_message_release(&message);
  check(taketurns_receiver_start_commit(receiver, message.end));
  return message.end.ended;
}

int main(void) {
  taketurns_key key;
  check(taketurns_key_generate(&key));
  const taketurns_endpoint_options options = {.key = &key, .listen = "127.0.0.1:0"};
  taketurns_endpoint *server, *workers;
  check(taketurns_endpoint_open(&options, &server));
  check(taketurns_endpoint_open(&options, &workers));
  char address[TAKETURNS_ADDRESS_SIZE];
  check(taketurns_endpoint_address(server, address));

  taketurns_selector* selector;
  check(taketurns_selector_new(&selector));
  taketurns_sender* senders[kWorkers];
  taketurns_receiver* receivers[kWorkers];
  for (int index = 0; index < kWorkers; ++index) {
    char name[32];
    snprintf(name, sizeof name, "worker %d", index);
    check(taketurns_receiver_open(server, name, NULL, &receivers[index]));
    check(taketurns_selector_watch_receive(selector, receivers[index], index));

    taketurns_cursor end;
    check(taketurns_sender_open(workers, address, name, NULL, &senders[index]));
    check(taketurns_sender_try_send(senders[index], "hello", 5));
    check(taketurns_sender_start_finish(senders[index], &end));
  }

  // Your other descriptors go in the same set.
  int descriptor;
  check(taketurns_selector_descriptor(selector, &descriptor));
  const int epoll = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) != 0) return 1;

  size_t total = 0;
  for (int open = kWorkers; open > 0;) {
    if (epoll_wait(epoll, &event, 1, -1) != 1) continue;
    uint64_t ready[kWorkers];
    size_t count;
    check(taketurns_selector_wait(selector, ready, kWorkers, (taketurns_wait){.timeout = 0}, &count));
    for (size_t index = 0; index < count; ++index) {
      if (!serve(receivers[ready[index]], &total)) continue;
      check(taketurns_selector_unwatch(selector, ready[index]));
      --open;
    }
  }
  printf("the %d workers sent %zu bytes\n", kWorkers, total);

  for (int index = 0; index < kWorkers; ++index) {
    check(taketurns_sender_finish(senders[index], (taketurns_wait){.timeout = 30}));
    taketurns_sender_free(senders[index]);
    taketurns_receiver_free(receivers[index]);
  }
  taketurns_selector_free(selector);
  taketurns_endpoint_free(workers);
  taketurns_endpoint_free(server);
  return 0;
}
