#!/bin/bash
# A sender has 32 peers whose names only a name server knows, and that server is down. One more peer is alive, and is listed
# in /etc/hosts. Its lookup waits in one queue behind the others, and its stream fails although the peer is there.
# CONTROL=1 leaves the 32 out.
. "$(dirname "$0")/../lib/probe.sh"
hosts_file "127.0.0.1 live"
echo "nameserver 127.0.0.53" > resolv && mount --bind resolv /etc/resolv.conf || exit 2
echo "hosts: files dns" > nsswitch && mount --bind nsswitch /etc/nsswitch.conf || exit 2
build <<'CPP'
#include <arpa/inet.h>
int main() {
  const sockaddr_in server{AF_INET, htons(53), {inet_addr("127.0.0.53")}};  // It never answers.
  if (bind(socket(AF_INET, SOCK_DGRAM, 0), (const sockaddr*)&server, sizeof server) != 0) return 2;
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver in = endpoint.open_receiver("data", {{.timeout = 60s}});
    in.commit(in.receive(60s).end, 5s);
    sleep_for(60s);
    return 0;
  });
  const int end = end_of(start([] {
    Endpoint endpoint({.key = key});
    std::vector<Sender> absent;
    for (int index = 0; index < 32 && !control; ++index) {
      absent.push_back(endpoint.open_sender("absent" + std::to_string(index) + ".invalid:7000", std::to_string(index)));
    }
    sleep_for(100ms);
    const double began = now();
    Sender out = endpoint.open_sender("live:7000", "data");
    try {
      out.send(bytes_of(1), 50s);
      out.flush(50s);
    } catch (const Error& error) {
      return printf("after %.1f s: %s\n", now() - began, error.what()), 1;
    }
    printf("the live peer's first message took %.2f s\n", now() - began);
    return int(now() - began > 2);
  }), 60);
  stop(receiver);
  return end;
}
CPP
./probe
