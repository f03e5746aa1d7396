#!/bin/bash
# C3: an event loop's thread checks small records with extend_digest(), while another thread forks helpers that compute a
# digest too. A child's call should work or throw, but now and then it hangs for ever, on a mutex that the parent's
# thread held at the fork. CONTROL=1 leaves the parent's loop idle.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  static std::byte record[64];
  EventLoop loop({.key = key});
  Transport& transport = loop.transport();
  std::function<void()> check = [&] {
    for (int left = 1000; left > 0; --left) transport.extend_digest(0, record);
    loop.post(check);
  };
  if (!control) loop.post(check);
  std::thread([&] { loop.run(); }).detach();
  int forks = 0, hung = 0;
  for (; forks < 1000 && hung == 0; ++forks)
    hung += end_of(start([&] { return transport.extend_digest(0, record), 0; }), 5) == kHung;
  printf("%d of %d forked children hung in extend_digest\n", hung, forks);
  leave(hung > 0);
}
CPP
./probe
