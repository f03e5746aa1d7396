#!/bin/bash
# A durable sender queues bursts of many small messages, and its receiver commits each burst at its end. In the second
# burst the receiver falls behind, and the sender reaches its memory limit inside send(). The call throws although it has
# queued the message, and the stream goes on. So the application's second try sends it twice.
# It is right either to fail the stream or to deliver each message once.
# CONTROL=1 sets no limit.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
constexpr uint64_t kBurst = 600'000;
int main() {
  auto& received = shared<std::atomic<uint64_t>>();
  auto& queued = shared<std::atomic<bool>>();
  const pid_t receiver = start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key, .state_folder = "receiver"});
    Receiver in = endpoint.open_receiver("data", {{.durable = true, .no_rivals = true, .timeout = 5s, .at_least_once = true}});
    try {
      for (; received < 2 * kBurst; ++received) {
        if (received == kBurst) await([&] { return queued.load(); });
        const Message message = in.receive(20s);
        if (received == kBurst - 1) in.commit(message.end, 10s);
        if (number_in(message) == received) continue;
        printf("message %lu came twice\n", number_in(message));
        return 1;
      }
      printf("each of %lu messages came once\n", received.load());
    } catch (const Error& error) {
      printf("no message came twice: %s\n", error.what());
    }
    return 0;
  });
  const pid_t sender = start([&] {
    Endpoint endpoint({.key = key, .state_folder = "sender", .lanes = 1});
    Sender out = endpoint.open_sender(local(7000), "data", {{.durable = true, .no_rivals = true}});
    std::vector<uint64_t> numbers(2 * kBurst);
    for (uint64_t number = 0; number < 2 * kBurst;) {
      if (number < kBurst) await([&] { return received + 20'000 > number; });
      numbers[number] = number;
      try {
        out.send(Payload{bytes_of(numbers[number])}, 10s);
        if (++number == kBurst) out.flush(10s);
        if (number == kBurst + 500'000 && !control) limit_memory(4 << 20);
      } catch (const std::exception& error) {
        lift_memory_limit();  // The application frees a cache, and tries again.
        printf("send() threw %s, and the stream is %s\n", error.what(), to_string(out.status().state).data());
        fflush(stdout);
        if (out.status().state == StreamState::failed) break;
      }
    }
    lift_memory_limit();
    queued = true;
    sleep_for(30s);
    return 0;
  });
  const int end = end_of(receiver);
  stop(sender);
  return end < 0 ? 1 : end;
}
CPP
MALLOC_ARENA_MAX=1 MALLOC_MMAP_THRESHOLD_=131072 ./probe
