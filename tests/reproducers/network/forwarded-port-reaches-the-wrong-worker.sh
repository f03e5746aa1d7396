#!/bin/bash
# Host a forwards its port 10.0.0.1:7000 to a worker on b, as a container runtime does. Another worker of the job runs on a
# itself, and listens on 0.0.0.0:7000, so it is reached at a's other addresses. A sender on a writes to 10.0.0.1:7000.
# Over UDP its bytes reach b. With shared memory on, the worker on a takes and acknowledges them. Needs nft.
# CONTROL=1 turns shared memory off.
. "$(dirname "$0")/../lib/probe.sh"
need nft; two_hosts
ip netns exec a nft 'add table ip t; add chain ip t c { type nat hook output priority -100; };
  add rule ip t c ip daddr 10.0.0.1 udp dport 7000 dnat to 10.0.0.2:7000' || exit 2
build <<'CPP'
int main() {
  auto& taken_by = shared<std::atomic<char>>();
  const auto worker = [&](std::string host) {
    return start([&] {
      enter(host);
      Endpoint endpoint({.listen = at("0.0.0.0:7000"), .key = key, .settings = {.shared_memory = !control}});
      Receiver in = endpoint.open_receiver("data");
      const Message message = in.receive(20s);
      taken_by = host[0];
      in.commit(message.end, 5s);
      sleep_for(20s);
      return 0;
    });
  };
  const pid_t workers[] = {worker("a"), worker("b")};
  sleep_for(300ms);
  const int end = end_of(start([] {
    enter("a");
    Endpoint endpoint({.key = key, .settings = {.shared_memory = !control}});
    Sender out = endpoint.open_sender("10.0.0.1:7000", "data", {{.timeout = 4s}});
    return int(!(out.send(bytes_of(uint64_t{1}), 5s) && out.flush(5s)));
  }));
  for (const pid_t each : workers) stop(each);
  printf("the sender %s; its message for the worker on b went to the worker on %c\n", describe(end).c_str(),
         taken_by ? taken_by.load() : '-');
  return taken_by != 'b';
}
CPP
./probe
