// Any bytes as what a peer with the key sends to a group's endpoint: whole notes, greetings, news and notices. The
// group may fail, but nothing may crash or throw.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>
#include <deque>

#include "collective/communicator.h"
#include "core/progress_exchange.h"
#include "crypto/system_crypto.h"
#include "dealing/agreement.h"
#include "durable/digest.h"
#include "peers/witness_handshake.h"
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

void parse(const ByteSpan bytes) {
  ByteSpan rest = bytes;
  if (const std::optional<NoteHeader> header = take_record<NoteHeader>(rest)) {
    MessagePipe pipe(0);
    pipe.push(bytes);
    pipe.read(*header, rest);
    if (pipe.write(*header, true).size() > kMaxNoteSize) std::abort();
  }
  if (const auto recall = Recall::read({{bytes}});
      recall && !std::ranges::equal(Recall::write(recall->from).bytes, bytes))
    std::abort();
  if (const auto ports = read_offer(bytes); !ports.empty() && !std::ranges::equal(write_offer(ports).bytes, bytes))
    std::abort();
  take_record<PeerNews>(rest = bytes);
  take_record<Whereabouts>(rest = bytes);
  try {
    identity_of(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this is the right way to fail.
  }
  if (WitnessHandshake::Greeting greeting; bytes.size() == sizeof greeting) {
    std::memcpy(&greeting, bytes.data(), sizeof greeting);
    if (WitnessHandshake(*make_system_crypto(), {}, {}).read(greeting)) std::abort();
  }
  if (const auto greeting = take_record<Greeting>(rest = bytes)) parse_farewell(greeting->farewell);
  if (const auto envelope = take_record<Envelope>(rest = bytes)) {
    const Blob once = encode(*envelope);
    if (encode(take_record<Envelope>(rest = once).value()) != once) std::abort();
  }
}

/// Notes about the job's progress arrive at any point of an endpoint's bursts.
void follow_progress(FuzzedDataProvider input) {
  BurstTracker bursts;
  JobStanding job(bursts, 4ms);
  std::array<BurstPart, 2> parts;
  for (Time now; input.remaining_bytes() > 0; now += 1us * (input.ConsumeIntegral<uint8_t>() << input.ConsumeBool())) {
    BurstPart& part = parts[input.ConsumeBool() ? 1 : 0];
    const Bytes size(int64_t{1} << input.ConsumeIntegralInRange(0, 32));
    const int event = input.ConsumeIntegralInRange(0, 5);
    if (event == 0) bursts.declare(size, now);
    if (event == 1) bursts.on_queued(part, size, now);
    if (event == 2 && part.backlog > Bytes()) bursts.on_acknowledged(part, std::min(size, part.backlog), now);
    if (event == 1 || event == 2) job.follow(part);
    if (event == 3) job.on_round_trip(1ns * size.count());
    if (event >= 4) {
      const auto chosen = input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange(0, 32));
      ByteSpan bytes = chosen;
      if (const auto note = take_record<ProgressNote>(bytes); note && note->news) job.on_news(*note->news, now);
    }
    Blob answer;
    append_record(answer, ProgressNote{.news = job.news(now)});
    ByteSpan rest = answer;
    const double slowest = job.slowest(now);
    if (!take_record<ProgressNote>(rest) || !(slowest >= 0 && slowest <= 1) || job.news_interval() <= 0s) std::abort();
  }
}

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
    hosts[options.rank].start({.key = Key::from_text(std::string(64, '7')),
                               .settings = {.nic_rate = Rate::bits_per_second(1e9), .mtu = Bytes(1500)},
                               .make_application = [&](Transport& core) {
                                 auto process = std::make_shared<Process>(dynamic_cast<Core&>(core), options);
                                 processes.push_back(process.get());
                                 return process;
                               }});
  }
  if (input.ConsumeBool()) hosts[0].run([&] { processes[0]->communicator.close([] {}); });
  while (input.remaining_bytes() > 0) {
    queue.run_until(queue.now() + 5ms);
    const int layer = input.ConsumeIntegralInRange(0, 3);
    auto chosen = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(1, 64));
    // Small numbers behind a right beginning get past the parsers.
    if (input.ConsumeIntegralInRange(0, 3) > 0) {
      static const std::array<std::vector<uint8_t>, 4> kBeginnings{
          {{0, 2, 1}, {5, 'w', 'o', 'r', 'l', 'd', 0}, {0}, {1, 1, 1, 1}}};
      for (uint8_t& byte : chosen) byte %= byte < 192 ? 3 : 12;
      chosen.insert(chosen.begin(), kBeginnings[layer].begin(), kBeginnings[layer].end());
      if (layer == 0 && chosen.back() == 0) chosen.front() = kProgressNoteMark;
    }
    const ByteSpan bytes = std::as_bytes(std::span(chosen));
    hosts[1].run([&] {
      if (layer == 0) processes[1]->environment.transport.send_note(options.members[0], std::nullopt, bytes);
      if (layer == 1) processes[1]->monitor.links().greet(options.members[0], bytes);
      if (layer >= 2 && !bytes.empty()) processes[1]->monitor.links().send(1, bytes);
    });
  }
  queue.run_until(queue.now() + 300ms);
}

}  // namespace
}  // namespace taketurns::collective

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const taketurns::ByteSpan bytes = std::as_bytes(std::span(data, size));
  taketurns::collective::parse(bytes);
  taketurns::collective::follow_progress({data, size});
  // A whole job takes a thousand times as long.
  if (taketurns::extend_crc(0, bytes) % 256 == 0) taketurns::collective::play({data, size});
  return 0;
}
