#!/bin/bash
# G6, G7. No fault. Five processes make a group with the default name for each step, and pass a message round. A rank's
# closing group takes the next group's message, so the receive for it times out. Refusing the name would be as good as
# delivering the message. CONTROL=1 gives each group another name.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  constexpr int kRanks = 5;
  const auto members = loopback(kRanks);
  auto &broken_at = shared_value(), &wrong = shared_value();
  const bool ran = run_ranks(kRanks, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    for (long step = 1; step <= 150 && broken_at == 0; ++step) {
      const std::string outcome = attempt([&] {
        const std::string name = control ? std::to_string(step) : "world";
        Group group(endpoint, {.rank = rank, .members = members, .name = name, .timeout = 5s});
        long sent[] = {step}, received[] = {0};
        const Operation send = group.send(bytes_of(sent), (rank + 1 + step % (kRanks - 1)) % kRanks);
        group.receive(bytes_of(received)).wait();
        send.wait();
        wrong += received[0] != step;
      });
      if (outcome == "invalid_argument") return;
      if (long none = 0; outcome != "ok") broken_at.compare_exchange_strong(none, step);
    }
  }, 45s);
  if (!ran) cannot("a rank did not end");
  printf("first step that failed: %ld (0 is none); messages of another step: %ld\n", broken_at.load(), wrong.load());
  return broken_at > 0 || wrong > 0;
}
CPP
