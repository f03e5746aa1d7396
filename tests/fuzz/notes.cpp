// Any bytes as what a peer with the key sends to a group's endpoint: whole notes, greetings, news and notices. The
// group may fail, but nothing may crash or throw.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "collective/communicator.h"
#include "sim/host.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

struct Process {
  Process(Core& core, const GroupOptions& options)
      : monitor(core, options.rank + 1),
        environment{core, monitor, [](const Address&, Time) { return false; }},
        communicator(environment, options, {[](const Error&) {}, [](int, const Error&) {}}) {}

  PeerMonitor monitor;
  Environment environment;
  Communicator communicator;
};

void play(FuzzedDataProvider input) {
  constexpr int kRanks = 3;
  const Random random(1);
  sim::EventQueue queue;
  const std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(random.branch("crypto"));
  sim::Fabric fabric(queue, {.route = [](sim::HostId, sim::HostId to) { return std::vector<sim::PortId>{to}; }});
  std::deque<sim::Host> hosts;
  GroupOptions options{.silence = 200ms};
  for (int rank = 0; rank < kRanks; ++rank) {
    fabric.add_port(Port(Rate::bits_per_second(1e9), 10ms, 20us, random.branch("port", rank)));
    options.members.push_back(
        hosts.emplace_back(fabric, *crypto, sim::HostOptions(), random.branch("host", rank)).address());
  }
  // Without its last rank, the group is still joining.
  std::vector<Process*> processes;
  for (const int started = kRanks - input.ConsumeIntegralInRange(0, 1); options.rank < started; ++options.rank) {
    hosts[options.rank].start({.key = Key::from_text(std::string(64, '7')), .make_application = [&](Transport& core) {
                                 auto process = std::make_shared<Process>(dynamic_cast<Core&>(core), options);
                                 processes.push_back(process.get());
                                 return process;
                               }});
  }
  if (input.ConsumeBool()) hosts[0].run([&] { processes[0]->communicator.close([] {}); });
  while (input.remaining_bytes() > 0) {
    queue.run_until(queue.now() + 5ms);
    const int layer = input.ConsumeIntegralInRange(0, 2);
    const auto chosen = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(1, 255));
    const ByteSpan bytes = std::as_bytes(std::span(chosen));
    hosts[1].run([&] {
      if (layer == 0) processes[1]->environment.transport.send_note(options.members[0], std::nullopt, bytes);
      if (layer == 1) processes[1]->monitor.links().greet(options.members[0], bytes);
      if (layer == 2 && !bytes.empty()) processes[1]->monitor.links().send(1, bytes);
    });
  }
  queue.run_until(queue.now() + 300ms);
}

}  // namespace
}  // namespace taketurns::collective

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  taketurns::collective::play({data, size});
  return 0;
}
