#!/bin/bash
# C3: a receiver on an EventLoop forks a child, which only computes the digest of a large buffer, as for a checkpoint.
# ApplicationTransport::extend_digest now serves the network between its slices, and does not ask which process it is
# in. So the child runs its copy of the parent's core, and dies of SIGSEGV on the shared memory, which it did not
# inherit. The control's buffer is one slice.
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
#include <taketurns/event_loop.h>
int main() {
  const Address address = loopback(1)[0];
  const Settings settings = [] { Settings s; s.shared_memory = true; return s; }();
  const pid_t receiver = spawn([&] {
    EventLoop loop({.listen = address, .key = key, .settings = settings});
    Transport& transport = loop.transport();
    std::unique_ptr<ReceiveStream> in;
    pid_t child = 0;
    in = transport.open_receiver("s", {{.timeout = 4s, .on_change = [&] {
      while (const std::optional<Message> message = in->receive()) {
        in->commit(message->end);
        if (message->end.messages != 100) continue;
        child = spawn([&] {
          const std::vector<std::byte> checkpoint(control ? 4 << 20 : 64 << 20);
          for (const long end = milliseconds() + 1500; milliseconds() < end;) transport.extend_digest(0, checkpoint);
        });
      }
      if (in->state() == StreamState::failed || in->state() == StreamState::finished) loop.stop();
    }}});
    loop.run();
    int status = 0;
    waitpid(child, &status, 0);
    printf("the child's wait status is %d; the receiver is %s after %lu messages\n", status,
           std::string(to_string(in->state())).c_str(), in->committed().messages);
    leave(status != 0 || in->state() != StreamState::finished);
  });
  const pid_t sender = spawn([&] {
    Endpoint endpoint({.key = key, .settings = settings});
    Sender out = endpoint.open_sender(address, "s", {{.timeout = 4s}});
    std::vector<char> data(1000);
    for (int count = 0; count < 2000; ++count, sleep_for(1ms)) out.send(bytes_of(data), 10s);
    out.finish(10s);
  });
  return !(succeeds(sender) & succeeds(receiver));
}
CPP
