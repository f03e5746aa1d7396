#!/bin/bash
# A worker with a global EventLoop and stream forks a helper, which does its work and calls exit(). The destructors run in
# the child, with the parent's socket and keys. They abort the parent's stream at its receiver, under a packet number that
# the parent then uses again with the same key.
# CONTROL=1 ends the child with _exit().
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
std::optional<EventLoop> loop;
std::unique_ptr<SendStream> out;
bool serve_until(const std::function<bool()>& done) { return await([&] { return loop->poll(), done(); }, 5); }
int main() {
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key});
    Receiver in = endpoint.open_receiver("data");
    try {
      for (int left = 2; left > 0; --left) in.commit(in.receive(8s).end, 5s);
    } catch (const Error& error) {
      return printf("the receiver got 1 of 2 messages: %s\n", error.what()), 1;
    }
    return printf("the receiver got 2 of 2 messages\n"), 0;
  });
  const pid_t sender = start([] {
    loop.emplace(EndpointOptions{.key = key});
    out = loop->transport().open_sender(local(7000), "data", {});
    out->send(Payload::copy_of(bytes_of(1)));
    if (!serve_until([] { return out->acknowledged().messages == 1; })) return 2;
    end_of(start([] { return control ? 0 : (exit(0), 0); }));
    out->send(Payload::copy_of(bytes_of(2)));
    serve_until([] { return false; });
    return 0;
  });
  const int end = end_of(receiver);
  stop(sender);
  return end;
}
CPP
./probe
