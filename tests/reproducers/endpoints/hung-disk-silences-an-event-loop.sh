#!/bin/bash
# S8, S12, and stream.h's "No call here blocks". An EventLoop receives an ephemeral stream, and reopens a durable one
# while its disk takes 4 s over a sync. The whole loop stops, so the ephemeral stream, which needs no disk, fails at
# its sender. CONTROL=1 leaves the disk well.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
#include <sys/syscall.h>
#include <taketurns/event_loop.h>
std::atomic<bool> disk_hangs = false;
extern "C" int fsync(int file) {
  if (disk_hangs.exchange(false)) sleep_for(4s);
  return syscall(SYS_fsync, file);
}
int main() {
  const Address address = loopback(1)[0];
  auto& failed = shared_value();
  const auto earlier_run = [&](bool receives) {
    Endpoint endpoint({.listen = address.with_port(receives ? address.port : 0), .key = key,
                       .state_folder = receives ? "state" : "source"});
    if (!receives) return void(endpoint.open_sender(address, "saved", {{.durable = true, .no_rivals = true}}).finish(10s));
    Receiver receiver = endpoint.open_receiver("saved", {{.durable = true, .no_rivals = true, .at_least_once = true}});
    receiver.commit(receiver.receive(10s).end, 10s);
  };
  if (!run_ranks(2, earlier_run)) cannot("the earlier run failed");
  const pid_t target = spawn([&] {
    EventLoop loop({.listen = address, .key = key, .state_folder = "state"});
    Transport& transport = loop.transport();
    std::unique_ptr<ReceiveStream> live, durable;
    live = transport.open_receiver("live", {{.on_change = [&] {
      while (const std::optional<Message> message = live->receive()) {
        live->commit(message->end);
        if (message->end.messages != 5) continue;
        disk_hangs = !control;
        durable = transport.open_receiver("saved", {{.durable = true, .no_rivals = true, .at_least_once = true}});
      }
    }}});
    loop.run();
  });
  const bool ran = succeeds(spawn([&] {
    Endpoint endpoint({.key = key});
    Sender live = endpoint.open_sender(address, "live", {{.timeout = 2s}});
    long value[] = {7};
    failed = "ok" != attempt([&] {
      for (int step = 0; step < 20; ++step) live.send(bytes_of(value), 10s), live.flush(10s), sleep_for(50ms);
    });
  }));
  kill(target, SIGKILL);
  if (!ran) cannot("the sender did not end");
  printf("the ephemeral stream %s\n", failed ? "failed" : "went on");
  return failed != 0;
}
CPP
