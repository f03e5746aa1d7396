#!/bin/bash
# A relay has an endpoint for each of two NICs. Each receiver's `on_change` passes its messages to a sender of the other
# endpoint with try_send(), which never blocks. Each callback holds its own endpoint's lock and waits for the other's.
# It is right either to go on or to refuse the call with an error.
# CONTROL=1 sends in one direction only.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
constexpr uint64_t kCount = 20'000;
int main() {
  auto& passed = shared<std::atomic<uint64_t>>();
  const uint64_t total = control ? kCount : 2 * kCount;
  const pid_t relay = start([&] {
    std::vector<Endpoint> nics;
    std::vector<Sender> out;
    std::optional<Receiver> in[2];
    std::atomic<bool> is_set_up = false;
    for (const int side : {0, 1}) nics.emplace_back(EndpointOptions{.listen = local(7000 + side), .key = key});
    for (const int side : {0, 1}) out.push_back(nics[side].open_sender(local(7010 + side), "out"));
    for (const int side : {0, 1}) {
      in[side] = nics[side].open_receiver("in", {{.on_change = [&, side] {
        try {
          while (const std::optional<Message> message = is_set_up ? in[side]->try_receive() : std::nullopt) {
            if (out[1 - side].try_send(message->payload) != SendResult::queued) leave(2);
            in[side]->start_commit(message->end);
            ++passed;
          }
        } catch (const Error& error) {
          printf("the call was refused: %s\n", error.what());
          leave(error.code() == ErrorCode::invalid_argument ? 0 : 1);
        }
      }}});
    }
    is_set_up = true;
    leave(!await([&] { return passed == total; }, 15));
    return 0;
  });
  sleep_for(300ms);
  std::vector<pid_t> workers;
  for (const int side : {0, 1}) {
    workers.push_back(start([&] {
      Endpoint endpoint({.listen = local(7010 + side), .key = key});
      Sender out = endpoint.open_sender(local(7000 + side), "in");
      Receiver in = endpoint.open_receiver("out");
      for (uint64_t number = 0; number < kCount && !(control && side == 1); ++number, sleep_for(20us)) {
        out.send(bytes_of(number), 20s);
        while (const std::optional<Message> message = in.try_receive()) in.start_commit(message->end);
      }
      while (true) in.start_commit(in.receive(30s).end);
      return 0;
    }));
  }
  const int end = end_of(relay);
  for (const pid_t each : workers) stop(each);
  printf("the relay passed %lu of %lu messages\n", passed.load(), total);
  return end < 0 ? 1 : end;
}
CPP
./probe
