#!/bin/bash
# A sender on an EventLoop queues messages of 16 MiB for a receiver that takes none. Nothing refuses them, even far past
# the 2 GiB at which an Endpoint's sender stops, so a slow receiver can use up the sender's memory. The messages share
# one owned buffer here. CONTROL=1 bounds the queue by hand, with queued() and handed_over(), as the manual advises.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  const pid_t receiver = start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    const Receiver in = endpoint.open_receiver("data");
    return pause();
  });
  const int end = end_of(start([&] {
    EventLoop loop({.key = key});
    const auto out = loop.transport().open_sender(local(7000), "data", {});
    if (!await([&] { return loop.poll(), out->state() == StreamState::flowing; })) return 2;
    const Payload message = Payload::copy_of(pages(16 << 20));
    try {
      for (int step = 0; step < 512; ++step, loop.poll()) {
        if (!control || out->queued().messages - out->handed_over() < 16) out->send(message);
      }
    } catch (const Error& error) {
      printf("send() refused: %s\n", error.what());
    }
    const uint64_t mebibytes = out->queued().bytes >> 20;
    printf("the sender queued %lu MiB for a receiver that took nothing\n", mebibytes);
    return int(mebibytes > 4096);
  }));
  stop(receiver);
  return end;
}
CPP
./probe
