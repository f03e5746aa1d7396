#!/bin/bash
# A worker in a ring sends the stream "ring" to its right neighbour and receives "ring" from its left one. What answers at
# the right neighbour's address is a UDP echo service, which has no key. The worker shakes hands with itself, receives its
# own bytes as its left neighbour's, and sees them acknowledged.
# CONTROL=1 makes that service discard what it gets.
. "$(dirname "$0")/../lib/probe.sh"
two_hosts
build <<'CPP'
#include <arpa/inet.h>
int main() {
  const pid_t service = start([] {
    enter("b");
    const int udp = socket(AF_INET, SOCK_DGRAM, 0);
    sockaddr_in address{AF_INET, htons(7000)};
    if (bind(udp, (sockaddr*)&address, sizeof address) != 0) return 2;
    for (char datagram[65536];;) {
      socklen_t size = sizeof address;
      const ssize_t length = recvfrom(udp, datagram, sizeof datagram, 0, (sockaddr*)&address, &size);
      if (length > 0 && !control) sendto(udp, datagram, length, 0, (sockaddr*)&address, size);
    }
  });
  const int end = end_of(start([] {
    enter("a");
    Endpoint endpoint({.listen = at("0.0.0.0:7000"), .key = key});
    Sender right = endpoint.open_sender("10.0.0.2:7000", "ring", {{.timeout = 3s}});
    Receiver left = endpoint.open_receiver("ring", {{.timeout = 3s}});
    try {
      right.send(bytes_of(uint64_t{1234}), 5s);
      const Message message = left.receive(5s);
      left.commit(message.end, 5s);
      right.flush(5s);
      printf("with no other worker running, it received %lu, and %lu bytes were acknowledged\n", number_in(message),
             right.acknowledged().bytes);
      return 1;
    } catch (const Error& error) {
      printf("0 bytes were acknowledged: %s\n", error.what());
      return 0;
    }
  }));
  stop(service);
  return end;
}
CPP
./probe
