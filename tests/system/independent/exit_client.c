// usage: exit_client KEYFILE PEER
// Ends with its endpoint open and dialling, as a program does that calls exit() on an error.
#include <stdlib.h>
#include <taketurns/taketurns.h>
#include <unistd.h>

// Stands for an application's own clean-up. It is registered first, so it runs after every library's.
static void clean_up_slowly(void) { sleep(1); }

int main(int count, char** arguments) {
  taketurns_key key;
  taketurns_endpoint* endpoint = NULL;
  taketurns_sender* sender = NULL;
  if (count != 3 || atexit(clean_up_slowly) || taketurns_key_from_file(arguments[1], &key) ||
      taketurns_endpoint_open(&(taketurns_endpoint_options){.key = &key, .listen = "127.0.0.1:0"}, &endpoint) ||
      taketurns_sender_open(endpoint, arguments[2], "stream", NULL, &sender)) {
    return 2;
  }
  usleep(100000);
  return 0;
}
