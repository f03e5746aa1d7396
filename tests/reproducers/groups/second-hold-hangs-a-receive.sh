#!/bin/bash
# G6: Operation::hold() keeps a stalled operation from writing until release(). Rank 0 receives 4 MB from each of two
# ranks, which are paused. It holds both receives, and releases both. The first never ends.
# Cause: PointToPoint::hold() remembers one peer whose buffers it has withdrawn, so release() posts only the last one's again.
# With CONTROL=1, it holds only one.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(3);
  finish(start(3, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
    std::vector<char> first(4 << 20, rank != 0), second(4 << 20);
    group.barrier().wait();
    if (rank != 0) {
      shared[rank] = getpid();
      group.send(bytes(first).first(1), 0).wait();
      return group.send(bytes(first), 0).wait();
    }
    for (const int peer : {1, 2}) group.receive(bytes(first).first(1), peer).wait();
    first[0] = 0;
    sleep_for(300ms);
    for (const int peer : {1, 2}) kill(shared[peer], SIGSTOP);
    sleep_for(100ms);
    const Operation receives[] = {group.receive(bytes(first), 1), group.receive(bytes(second), 2)};
    sleep_for(300ms);
    const auto held = std::span(receives).first(control ? 1 : 2);
    for (const Operation& receive : held) printf("held: %d\n", receive.hold());
    for (const Operation& receive : held) receive.release();
    for (const int peer : {1, 2}) kill(shared[peer], SIGCONT);
    for (const Operation& receive : receives) printf("ended within 5 s: %d\n", receive.wait_for(5s));
    shared[0] = std::ranges::count(first, 1) + std::ranges::count(second, 1);
    fflush(stdout);
  }), 20s);
  printf("bytes written: %ld of %d\n", shared[0].load(), 8 << 20);
  leave(shared[0] != 8 << 20);
}
CPP
