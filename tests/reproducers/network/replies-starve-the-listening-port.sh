#!/bin/bash
# S8, S10, N13: a hub sends a small message each second to each of 3,000 workers, and receives one stream from another
# process. The workers are cut off for 2 s, to add to its load. The hub stops reading its listening port, so the stream
# that it receives fails with `peer_silent`, although that peer is alive and was never cut off. SourcePorts::receive()
# reads the listening socket only when at most one source port is readable, and the replies to the hub's own heartbeats
# and retries keep those busy. CONTROL=1 gives the hub one path, and so one socket. PEERS sets another number.
. "$(dirname "$0")/../lib/probe.sh"
ulimit -n 16384 || exit 2
build <<'CPP'
#include <sys/epoll.h>
const int count = getenv("PEERS") != nullptr ? atoi(getenv("PEERS")) : 3000;
Address worker(int index) { return Address::ipv4(0x7f000002, static_cast<uint16_t>(10'000 + index)); }

// Every second worker, from `first` on.
int work(int first) {
  std::vector<std::unique_ptr<EventLoop>> loops(count);
  std::vector<std::unique_ptr<ReceiveStream>> streams(count);
  const int poller = epoll_create1(0);
  for (int index = first; index < count; index += 2) {
    loops[index] = std::make_unique<EventLoop>(EndpointOptions{.listen = worker(index), .key = key, .lanes = 1});
    streams[index] = loops[index]->transport().open_receiver(std::to_string(index), {{.on_change = [&, index] {
      while (const auto message = streams[index]->receive()) streams[index]->commit(message->end);
    }}});
    epoll_event event{EPOLLIN, {.ptr = loops[index].get()}};
    epoll_ctl(poller, EPOLL_CTL_ADD, loops[index]->descriptor(), &event);
  }
  for (epoll_event events[256];;) {
    for (int left = epoll_wait(poller, events, 256, -1); left-- > 0;) static_cast<EventLoop*>(events[left].data.ptr)->poll();
  }
}

int main() {
  auto& last_arrival = shared<std::atomic<double>>();
  start([] { return work(0); });
  start([] { return work(1); });
  sleep_for(2s);
  start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key, .settings = {.paths = control ? 1 : 0}});
    Receiver receiver = endpoint.open_receiver("in", {{.timeout = 10s}});
    std::thread([&] {
      std::vector<Sender> streams;
      for (int index = 0; index < count; ++index, sleep_for(1ms))
        streams.push_back(endpoint.open_sender(worker(index), std::to_string(index)));
      for (;; sleep_for(1s)) {
        for (Sender& stream : streams) stream.send(bytes_of(count), kForever);
      }
    }).detach();
    try {
      for (;; last_arrival = now()) receiver.start_commit(receiver.receive(kForever).end);
    } catch (const Error&) {
      return pause();
    }
  });
  start([&] {
    Endpoint endpoint({.key = key});
    Sender sender = endpoint.open_sender(local(7000), "in", {{.timeout = 10s}});
    for (;; sleep_for(20ms)) sender.send(bytes_of(count), kForever);
    return 0;
  });
  sleep_for(10s);
  run("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr 127.0.0.2 drop'");
  sleep_for(2s);
  run("nft flush ruleset");
  if (last_arrival == 0) return 2;
  double longest = 0;
  for (const double until = now() + 15; now() < until; sleep_for(10ms)) longest = std::max(longest, now() - last_arrival);
  printf("the stream from a live peer carried nothing for %.1f s\n", longest);
  return longest > 8;
}
CPP
./probe
