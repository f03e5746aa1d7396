#!/bin/bash
# A receiver that commits only at the end of a burst of many small messages reaches its memory limit inside receive().
# The call throws, the stream goes on flowing, and the message that it had taken is gone: the next call gives the one
# after it. It is right either to fail the stream or to give every message.
# CONTROL=1 sets no limit.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
constexpr uint64_t kCount = 600'000;
int main() {
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key, .lanes = 1});
    Receiver in = endpoint.open_receiver("data");
    std::string thrown = "nothing";
    for (uint64_t expected = 0; expected < kCount;) {
      if (expected == 500'000 && !control) limit_memory(16 << 20);
      try {
        const uint64_t number = number_in(in.receive(10s));
        if (number == expected++) continue;
        printf("receive() threw %s and the stream is %s; after message %lu it gave message %lu\n", thrown.c_str(),
               to_string(in.status().state).data(), expected - 2, number);
        return 1;
      } catch (const std::exception& error) {
        lift_memory_limit();  // The application frees a cache, and tries again.
        thrown = error.what();
        if (in.status().state != StreamState::failed) continue;
        printf("the stream failed at message %lu: %s\n", expected, error.what());
        return 0;
      }
    }
    printf("all %lu messages came, and receive() threw %s\n", kCount, thrown.c_str());
    return 0;
  });
  const pid_t sender = start([] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(local(7000), "data");
    for (uint64_t number = 0; number < kCount; ++number) out.send(bytes_of(number), 10s);
    sleep_for(30s);
    return 0;
  });
  const int end = end_of(receiver);
  stop(sender);
  return end < 0 ? 1 : end;
}
CPP
MALLOC_ARENA_MAX=1 ./probe
