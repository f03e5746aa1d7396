// Any bytes as the messages of a change of a group: alone, in an agreement, and sent by a member to a live group.
// The change may fail, but nothing may crash or throw.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "collective/regrouping.h"
#include "durable/digest.h"
#include "membership/control_message.h"
#include "sim/host.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

constexpr int kRanks = 3;

template <class Record>
void check_round_trip(ByteSpan bytes) {
  if (const std::optional<Record> record = take_record<Record>(bytes)) {
    const Blob once = encode(*record);
    if (encode(take_record<Record>(bytes = once).value()) != once) std::abort();
  }
}

void parse(ByteSpan bytes) {
  check_round_trip<Charter>(bytes);
  check_round_trip<JoinRequest>(bytes);
  check_round_trip<JoinAnswer>(bytes);
  if (const std::optional<Knowledge> knowledge = parse_knowledge(bytes)) {
    if (parse_knowledge(encode(*knowledge)) != knowledge) std::abort();
    Agreement agreement(0, static_cast<int>(knowledge->size));
    agreement.request({.newcomers = 1, .unreached = 0b10});
    agreement.hear(*knowledge);
    agreement.advance();
    if (encode(agreement.knowledge()).size() > MessagePipe::kMaxMessageSize) std::abort();
  }
  if (const std::optional<Charter> charter = take_record<Charter>(bytes))
    charter->options_for(0, {.members = {Address()}});
}

struct Process {
  Process(Core& core, const GroupOptions& options, PeerId id)
      : monitor(core, id),
        environment{
            core, monitor, [](const Address&, Time) { return false; },
            [](const std::string&) -> std::future<std::vector<Address>> { throw std::runtime_error("no name"); }},
        regrouping(environment, kIgnored, [](const auto&) {}) {
    id > kRanks ? regrouping.apply(options) : void(first.emplace(environment, options, kIgnored));
  }

  static inline const Communicator::Callbacks kIgnored{[](const Error&) {}, [](int, const Error&) {}};
  PeerMonitor monitor;
  Environment environment;
  std::optional<Communicator> first;
  Regrouping regrouping;
};

/// Small numbers and real addresses get past the parsers.
class Plausible {
 public:
  Plausible(FuzzedDataProvider& input, std::vector<Address> addresses)
      : input_(input), addresses_(std::move(addresses)) {}

  uint32_t number(uint32_t most = kRanks + 1) { return input_.ConsumeIntegralInRange(0U, most); }

  Knowledge knowledge() {
    Knowledge made{kRanks,        set(),         set() & set(),
                   set() & set(), set() & set(), {number(), number()},
                   number(),      newcomers(),   {number(), number(kRanks - 1)},
                   set(),         set() & set()};
    if (number(1) == 1) made.proposed = made.ballot;
    made.proposal = {set(), newcomers(), number()};
    made.votes = set();
    made.asked = set();
    made.doubted = set();
    made.rechecked = set() & set();
    made.cuts = {{number(), number()}};
    made.is_decided = made.is_accepting() && number(1) == 1;
    return made;
  }

  Charter charter() {
    Charter made{number(), number(), number()};
    for (uint32_t left = number(); left > 0; --left)
      made.members.push_back({profile(input_.ConsumeRandomLengthString(4)), number()});
    return made;
  }

  Profile profile(const std::string& name) {
    Profile made{
        {number()}, number(3) == 0 ? Address().with_port(1) : address(), name, std::vector(number(1), address())};
    input_.ConsumeData(made.nics.data(), number(12));
    return made;
  }

 private:
  RankSet set() { return number((1U << kRanks) - 1); }
  Address address() { return addresses_[number(kRanks)]; }
  std::vector<Newcomer> newcomers() {
    std::vector<Newcomer> made(number(2));
    for (Newcomer& each : made) each = {profile(""), number(), number()};
    return made;
  }

  FuzzedDataProvider& input_;
  std::vector<Address> addresses_;
};

void play(FuzzedDataProvider input) {
  const Random random(1);
  sim::EventQueue queue;
  const std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(random.branch("crypto"));
  sim::Fabric fabric(queue, {.route = [](sim::HostId, sim::HostId to) { return std::vector<sim::PortId>{to}; }});
  std::deque<sim::Host> hosts;
  std::vector<Address> addresses;
  for (int host = 0; host <= kRanks; ++host) {
    fabric.add_port(Port(Rate::bits_per_second(1e9), 10ms, 20us, random.branch("port", host)));
    addresses.push_back(hosts.emplace_back(fabric, *crypto, sim::HostOptions(), random.branch("host", host)).address());
  }
  std::vector<Process*> processes;
  for (int host = 0; host <= kRanks; ++host) {
    GroupOptions options{host % kRanks, {addresses.begin(), addresses.end() - 1}, "world", 600ms, 200ms};
    if (host == kRanks) options.members = {addresses.back(), addresses.front()};
    hosts[host].start({.key = Key::from_text(std::string(64, '7')),
                       .settings = {.nic_rate = Rate::bits_per_second(1e9), .mtu = Bytes(1500)},
                       .make_application = [&](Transport& core) {
                         auto process = std::make_shared<Process>(dynamic_cast<Core&>(core), options, host + 1);
                         processes.push_back(process.get());
                         return process;
                       }});
  }
  const uint64_t id = extend_crc(0, collective::bytes_of(std::array<uint64_t, 3>{1, 1, 0}));
  Plausible draw(input, addresses);
  std::set<int> have_asked;
  while (input.remaining_bytes() > 0) {
    queue.run_until(queue.now() + 5ms);
    const auto from = static_cast<int>(draw.number(kRanks - 1));
    const auto to = static_cast<int>(draw.number(kRanks - 1));
    const uint32_t kind = draw.number(4);
    if (kind == 4) {
      hosts[kRanks].run([&] {
        processes[kRanks]->environment.lobby.registry().on_greeting(from + 1, addresses[to], true,
                                                                    encode(JoinAnswer{1, true, draw.profile("")}));
      });
      continue;
    }
    if (kind == 1) {
      const Blob charter = encode(draw.charter());
      const Notice welcome{
          Notice::Kind::welcome, 1, to, 0, {reinterpret_cast<const char*>(charter.data()), charter.size()}};
      hosts[kRanks].run(
          [&] { processes[kRanks]->environment.lobby.registry().on_message(from + 1, {.to = 1, .notice = welcome}); });
    }
    hosts[from].run([&] {
      Process& process = *processes[from];
      Registry& registry = process.environment.lobby.registry();
      if (kind == 0 && have_asked.insert(from).second) process.regrouping.change(&*process.first, {.newcomers = to});
      if (kind == 1) registry.ask_for_data({id, draw.number()}, to + 1, to);
      if (kind >= 2) registry.tell({id, from}, to + 1, to, encode(draw.knowledge()), kind == 3);
    });
  }
  queue.run_until(queue.now() + 1s);
}

}  // namespace
}  // namespace taketurns::collective

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const taketurns::ByteSpan bytes = std::as_bytes(std::span(data, size));
  taketurns::collective::parse(bytes);
  // A whole job takes a thousand times as long.
  if (taketurns::extend_crc(0, bytes) % 64 == 0) taketurns::collective::play({data, size});
  return 0;
}
