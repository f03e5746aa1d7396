#!/bin/bash
# S11, S7, S1. A durable stream of two messages has finished. The sender runs again with three empty messages between
# them, while no receiver is there. finish() succeeds, though those were never delivered. CONTROL=1 leaves them out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  const Address address = loopback(1)[0];
  auto &delivered = shared_value(), &confirmed = shared_value();
  const auto send_all = [&](int empty) {
    Endpoint endpoint({.key = key, .state_folder = "sender"});
    Sender sender = endpoint.open_sender(address, "rows", {{.durable = true, .no_rivals = true, .timeout = 3s, .resume_from = Cursor()}});
    long row[] = {7};
    sender.send(bytes_of(row), 5s);
    for (int count = 0; count < empty; ++count) sender.send(Input(), 5s);
    sender.send(bytes_of(row), 5s);
    if (sender.finish(10s)) confirmed = 2 + empty;
  };
  const pid_t target = spawn([&] {
    Endpoint endpoint({.listen = address, .key = key, .state_folder = "receiver"});
    Receiver receiver = endpoint.open_receiver("rows", {{.durable = true, .no_rivals = true, .at_least_once = true}});
    Message message;
    while (!(message = receiver.receive(10s)).end.ended) ++delivered;
    receiver.commit(message.end, 10s);
  });
  if (!succeeds(spawn([&] { send_all(0); })) || !succeeds(target)) cannot("the first run failed");
  succeeds(spawn([&] { send_all(control ? 0 : 3); }));
  printf("finish has confirmed %ld messages, and %ld were delivered\n", confirmed.load(), delivered.load());
  return confirmed > delivered;
}
CPP
