#!/bin/bash
# S8, S10: a receiver waits for messages, and commits whenever a coordinator says so. That word comes after 6 s, to a
# callback of a second endpoint in its process. The sender flushes meanwhile, with a stream timeout of 2 s. The wait is
# taken for certain and fails with `aborted`, because StreamEnd::stuck_for counts only its own endpoint's callbacks.
# The control has the callback on the same endpoint.
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  std::vector<Address> at = loopback(2);
  const pid_t receiver = spawn([&] {
    Endpoint data({.listen = at[0], .key = key}), second({.listen = at[1], .key = key});
    Receiver in = data.open_receiver("data");
    const Cursor first = in.receive(kForever).end;
    std::optional<Receiver> orders;
    std::atomic<bool> is_open = false;
    orders.emplace((control ? data : second).open_receiver("orders", {{.on_change = [&] {
      if (is_open && orders->try_receive()) in.start_commit(first);
    }}}));
    is_open = true;
    in.commit(in.receive(kForever).end, kForever);
    leave(0);
  });
  spawn([&] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(at[!control], "orders");
    sleep_for(6s);
    out.send(bytes_of(at), 10s);
    sleep_for(10s);
  });
  const bool is_delivered = succeeds(spawn([&] {
    Endpoint endpoint({.key = key});
    Sender out = endpoint.open_sender(at[0], "data", {{.timeout = 2s}});
    out.send(bytes_of(at), kForever), out.flush(kForever), out.finish(kForever);
  }));
  succeeds(receiver, 2s);
  puts(is_delivered ? "the stream was delivered" : "the healthy stream failed");
  return !is_delivered;
}
CPP
