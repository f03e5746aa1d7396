#!/bin/bash
# S8, S9: 30,000 streams carry a message now and then, and rest in between. The replies to their sender are cut off for
# 2 s. Seconds after the repair, some receivers still show `stalled`, "the sender is silent". It seems that a sender's
# last deaf Progress stalls them (StreamEnd::on_deaf_heartbeat), and the reply lets it rest, so that nothing ends the
# stall before the rest is over. CONTROL=1 cuts both directions.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
int main() {
  static constexpr int kCount = 30'000;
  start([] {
    Endpoint own({.key = key});
    std::vector<Sender> streams;
    for (int index = 0; index < kCount; ++index) streams.push_back(own.open_sender(local(7000), std::to_string(index)));
    for (int index = 0;; sleep_for(2ms)) streams[++index % kCount].send(bytes_of(kCount), kForever);
    return 0;
  });
  return end_of(start([&] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    std::vector<Receiver> streams;
    for (int index = 0; index < kCount; ++index) streams.push_back(endpoint.open_receiver(std::to_string(index)));
    std::thread([&] {
      Selector selector;
      for (int index = 0; index < kCount; ++index) selector.watch_receive(streams[index], index);
      while (true) {
        for (const auto index : selector.wait(1s)) streams[index].start_commit(streams[index].receive(1s).end);
      }
    }).detach();
    const auto troubled = [&] {
      return kCount - std::ranges::count(endpoint.statistics().receivers, StreamState::flowing, &StreamStatus::state);
    };
    if (!await([&] { return sleep_for(2s), troubled() == 0; }, 20)) return 2;
    run(std::string("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ") +
        (control ? "drop'" : "udp sport 7000 drop'"));
    sleep_for(2s);
    run("nft flush ruleset");
    sleep_for(2s);
    const long left = troubled();
    printf("2 s after the repair, %ld of %d receivers are still stalled\n", left, kCount);
    leave(left > 0);
    return 0;
  }), 60);
}
CPP
./probe
