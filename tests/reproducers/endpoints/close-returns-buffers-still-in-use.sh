#!/bin/bash
# One thread waits in receive_into(), and another closes the endpoint while the message arrives. The call throws
# `cancelled`, after which the buffer is the caller's. The caller unmaps it, but the lanes still decrypt into it.
# The same is tried for a sender that waits in flush() for bytes with no owner.
# CONTROL=1 closes the stream in place of the endpoint.
. "$(dirname "$0")/../lib/probe.sh"
[ "$(env -u OMP_NUM_THREADS nproc)" -ge 3 ] || { echo "this needs three cores"; exit 2; }
ip link set lo mtu 9000
build <<'CPP'
constexpr size_t kSize = 256 << 20;
void give_back(std::span<std::byte> buffer) { mprotect(buffer.data(), buffer.size(), PROT_NONE); }

int main() {
  int crashes[2] = {}, runs = 0;
  for (const double until = now() + (control ? 20 : 50); now() < until && std::min(crashes[0], crashes[1]) < 3; ++runs) {
    for (const int closer : {0, 1}) {
      auto& ready = shared<std::atomic<int>>();
      const auto work = [&](bool receives) {
        const std::span<std::byte> own = pages(kSize);
        Endpoint endpoint({.listen = local(receives ? 7000 : 7001), .key = key, .lanes = 4});
        std::vector<Receiver> others;  // Closing takes a moment for each, as in a job with many streams.
        for (int index = 0; index < 5000; ++index) others.push_back(endpoint.open_receiver(std::to_string(index)));
        std::optional<Receiver> in;
        std::optional<Sender> out;
        if (receives) in = endpoint.open_receiver("data");
        ++ready;
        await([&] { return ready == 2; });
        if (!receives) out = endpoint.open_sender(local(7000), "data");
        std::thread caller([&] {
          try {
            receives ? void(in->receive_into(own, 10s)) : void(out->send(Payload{own}, 10s) && out->flush(10s));
          } catch (const Error& error) {
            if (error.code() == ErrorCode::cancelled) give_back(own);
          }
        });
        sleep_for(15ms + runs % 10 * 2ms);
        if (receives != (closer == 0)) sleep_for(10s);
        if (control) receives ? in->close() : out->close();
        endpoint.close();
        caller.join();
        return 0;
      };
      const pid_t ends[] = {start([&] { return work(true); }), start([&] { return work(false); })};
      const int end = end_of(ends[closer]);
      stop(ends[1 - closer]);
      if (end == 2) return 2;
      crashes[closer] += end != 0;
    }
  }
  printf("of %d closes each, %d crashed the receiver and %d the sender\n", runs, crashes[0], crashes[1]);
  return crashes[0] + crashes[1] > 0;
}
CPP
./probe
