#!/bin/bash
# A receiver is close to its memory limit when a second sender connects. Libgcrypt ends the process when an allocation fails in
# an HMAC, which every Hello needs, or in the arithmetic of `peer_key`, which every NCCL connection uses. Several amounts of
# spare memory are tried, with and without `peer_key`.
# CONTROL=1 lifts the limit before the sender connects.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int runs = 0;
int count_aborts(std::optional<Key> peer_key) {
  int aborted = 0;
  for (size_t spare = 1088; spare <= 8 * 1024; spare += 128, ++runs) {
    auto& stage = shared<std::atomic<int>>();
    const pid_t receiver = start([&] {
      Endpoint endpoint({.listen = local(7000), .key = key});
      const Receiver first = endpoint.open_receiver("1"), second = endpoint.open_receiver("2");
      stage = 1;
      await([&] { return first.status().state == StreamState::flowing; });
      void* volatile reserve = malloc(spare);
      limit_memory(8 << 20);
      use_up_memory();
      free(reserve);
      if (control) lift_memory_limit();
      stage = 2;
      sleep_for(100ms);
      leave(0);
      return 0;
    });
    const auto connect = [&](int number) {
      return start([&] {
        Endpoint endpoint({.key = key});
        await([&] { return stage == number; });
        const Sender out = endpoint.open_sender(local(7000), std::to_string(number), {{}, false, peer_key});
        return pause();
      });
    };
    const pid_t senders[] = {connect(1), connect(2)};
    aborted += end_of(receiver) != 0;
    for (const pid_t each : senders) stop(each);
  }
  return aborted;
}
int main() {
  const int plain = count_aborts(std::nullopt), exchanging = count_aborts(key);
  printf("of %d runs each, the receiver was aborted in %d without peer_key and in %d with it\n", runs / 2, plain, exchanging);
  return plain + exchanging > 0;
}
CPP
MALLOC_ARENA_MAX=1 ./probe 2> /dev/null
