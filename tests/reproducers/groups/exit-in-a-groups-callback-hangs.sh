#!/bin/bash
# C3: "exit() with open endpoints is safe." A program keeps its Group in a global, and calls exit() from on_done, as one
# that gives up on an error does. exit() first destroys the thread's variables, so the thread no longer counts as being
# in a callback. ~Group then waits for the callback that called exit(), and the process never ends.
# CONTROL=1 calls exit() from the main thread.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
std::unique_ptr<Group> world;
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    world = std::make_unique<Group>(GroupEndpoint({{.listen = members[rank], .key = key}}),
                                    GroupOptions{.rank = rank, .members = members});
    world->barrier().wait();
    if (rank == 1) return sleep_for(500ms), world->abort("bad input"), sleep_for(500ms);
    const Operation last = world->barrier();
    if (control) last.wait_for(10s), exit(3);
    last.on_done([last] { exit(last.error() ? 3 : 0); });
    sleep_for(60s);
  }), 10s);
  printf("status of the rank that called exit(3): %d (-1: still there after 10 s)\n",
         statuses[0] > 0 && WIFEXITED(statuses[0]) ? WEXITSTATUS(statuses[0]) : statuses[0]);
  leave(statuses[0] != 3 << 8);
}
CPP
