#!/bin/bash
# S10, S22. A durable receiver runs on an EventLoop, which works for 3.2 s at a time and then polls until no work is
# left. Its sender is 1 ms away. Each stamp is over 3 s old once its echo is read, so the receiver never has a lease, and
# nothing is ever handed over. Release 0.4 delivers each step. The control's steps take 0.5 s. A polling sender is tried too.
. "$(dirname "$0")/../lib/probe.sh"
c++ -std=c++20 -O1 "$LIB/relay.cpp" -o relay || exit 2
for port in 7000 7003; do ./relay 127.0.0.9 127.0.0.1 $port 1 0 0 0 & done
build <<'CPP'
#include <taketurns/event_loop.h>
constexpr int kSteps = 6;
const auto kStep = control ? 500ms : 3200ms;
EndpointOptions options_at(int port) { return {.listen = local(port), .key = key, .state_folder = std::to_string(port)}; }

int run_steps(EventLoop& loop, Stream& stream, const char* role, const auto& step) {
  while (stream.state() != StreamState::flowing) loop.poll();
  for (int count = 0; count < kSteps; ++count) {
    sleep_for(kStep);
    while (loop.poll()) {}
    step();
    while (loop.poll()) {}
  }
  const StreamStatus status = stream.status();
  printf("the polling %s: %lu messages acknowledged after %d steps, and it is %s\n", role, stream.acknowledged().messages,
         kSteps, std::string(to_string(status.state)).c_str());
  return stream.acknowledged().messages == 0;
}

int main() {
  start([] {
    Endpoint endpoint(options_at(7000));
    Receiver in = endpoint.open_receiver("steps", {{.durable = true, .no_rivals = true, .at_least_once = true}});
    while (true) in.start_commit(in.receive(kForever).end);
    return 0;
  });
  const pid_t sender = start([] {
    EventLoop loop(options_at(7001));
    const auto out = loop.transport().open_sender(at("127.0.0.9:7000"), "steps", {{.durable = true, .no_rivals = true}});
    return run_steps(loop, *out, "sender", [&] { out->send(Payload::copy_of(bytes_of(1))); });
  });
  start([] {
    Endpoint endpoint(options_at(7002));
    Sender out = endpoint.open_sender(at("127.0.0.9:7003"), "steps", {{.durable = true, .no_rivals = true}});
    for (; true; sleep_for(kStep)) out.send(bytes_of(1), kForever);
    return 0;
  });
  const pid_t receiver = start([] {
    EventLoop loop(options_at(7003));
    const auto in = loop.transport().open_receiver("steps", {{.durable = true, .no_rivals = true, .at_least_once = true}});
    return run_steps(loop, *in, "receiver", [&] {
      while (const std::optional<Message> message = in->receive()) in->commit(message->end);
    });
  });
  return std::max(end_of(sender, 40), end_of(receiver, 40));
}
CPP
./probe
