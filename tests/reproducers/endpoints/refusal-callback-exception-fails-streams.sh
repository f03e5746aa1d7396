#!/bin/bash
# An exception from a callback is promised to pass through EventLoop::run(). One from the on_refusal() callback is taken for
# the library's own: every stream fails, and run() throws Error(system) in its place.
# CONTROL=1 throws from a posted action.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
struct Mine {};
int main() {
  alarm(20);
  EventLoop loop({.key = key});
  const std::unique_ptr<SendStream> out = loop.transport().open_sender(local(7000), "data", {});  // Nobody listens there.
  control ? loop.post([] { throw Mine(); }) : loop.on_refusal([](const Address&) { throw Mine(); });
  std::string thrown = "the callback's exception";
  bool is_mine = false;
  try {
    loop.run();
  } catch (const Mine&) {
    is_mine = true;
  } catch (const Error& error) {
    thrown = error.what();
  }
  printf("run() threw \"%s\", and the stream is %s\n", thrown.c_str(), to_string(out->state()).data());
  return !is_mine || out->state() == StreamState::failed;
}
CPP
./probe
