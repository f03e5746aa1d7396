#!/bin/bash
# A receiver under a memory limit waits in receive_into() for a 200 MB message, which has half arrived at the deadline.
# There is no memory to move that half to. The call throws, but the buffer stays posted, and the transport writes the
# rest of the message over what the application has since put there.
# CONTROL=1 sets no limit.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
constexpr size_t kSize = 200 << 20;
int main() {
  const pid_t receiver = start([] {
    Endpoint endpoint({.listen = local(7000), .key = key, .lanes = 1});
    Receiver in = endpoint.open_receiver("data", {{}, Bytes(0)});
    const std::span<std::byte> buffer = pages(kSize);
    sleep_for(200ms);
    if (!control) limit_memory(100 << 20);
    std::string thrown;
    try {
      in.receive_into(buffer, 800ms);
      return 2;
    } catch (const Error& error) {
      thrown = to_string(error.code());
    } catch (const std::exception& error) {
      thrown = error.what();
    }
    fill(buffer, 0xaa);
    sleep_for(2500ms);
    const size_t changed = count_other_than(buffer, 0xaa);
    printf("receive_into() threw %s and the stream is %s; %zu bytes of the returned buffer were then overwritten\n",
           thrown.c_str(), to_string(in.status().state).data(), changed);
    return int(changed > 0);
  });
  const pid_t sender = start([] {
    Endpoint endpoint({.key = key, .settings = {.nic_rate = Rate::bits_per_second(1e9)}});
    Sender out = endpoint.open_sender(local(7000), "data");
    out.send(Payload{pages(kSize)}, 10s);
    sleep_for(20s);
    return 0;
  });
  const int end = end_of(receiver);
  stop(sender);
  return end < 0 ? 1 : end;
}
CPP
./probe
