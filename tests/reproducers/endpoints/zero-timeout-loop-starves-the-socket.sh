#!/bin/bash
# A receiver polls with receive() and a timeout of zero, which Wait allows. Each call puts off the endpoint's own thread as
# if it would serve the socket itself, but returns without reading it. The same 200 MB burst is timed with such a loop and
# with a loop of try_receive().
# CONTROL=1 uses try_receive() both times.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int try_once() {
  auto& seconds = shared<std::array<double, 2>>();
  for (const bool waits : {false, true}) {
    const pid_t sender = start([] {
      Endpoint endpoint({.key = key});
      Sender out = endpoint.open_sender(local(7000), "data");
      const std::span<std::byte> bytes = pages(10'000'000);
      sleep_for(200ms);
      for (int left = 20; left > 0; --left) out.send(Payload{bytes}, 5s);
      sleep_for(60s);
      return 0;
    });
    const int end = end_of(start([&] {
      Endpoint endpoint({.listen = local(7000), .key = key});
      Receiver in = endpoint.open_receiver("data");
      const double began = now();
      int count = 0;
      while (count < 20 && now() < began + 8) {
        try {
          count += waits && !control ? (in.receive(0s), 1) : in.try_receive().has_value();
        } catch (const Error& error) {
          if (error.code() != ErrorCode::deadline) throw;
        }
      }
      seconds[waits] = now() - began;
      if (count < 20) printf("only %d of 20 messages came\n", count);
      return 0;
    }));
    stop(sender);
    if (end != 0) return 2;
  }
  printf("the burst took %.2f s, against %.2f s with try_receive()\n", seconds[1], seconds[0]);
  return seconds[1] > 3 * seconds[0] + 1;
}
// A loop that is often preempted leaves the endpoint's thread a chance. Hence several tries.
int main() {
  int end = 0;
  for (int tries = 0; tries < 16 && end == 0; ++tries) end = try_once();
  return end;
}
CPP
./probe
