#include "faults/search/stranger.h"

#include "protocol/testbed.h"

namespace taketurns::faults {
namespace {

constexpr uint16_t kPort = 7000;

sim::SimulatedDisk::Files state_of_attached_receivers(const World& world, Random random) {
  Testbed bed(sim::make_seeded_crypto(random));
  Machine& sender = bed.add_machine();
  // This puts the receiver at an address that no node has.
  for (size_t i = 0; i <= world.addresses.size(); ++i) bed.add_machine();
  Machine& receiver = bed.add_machine();
  for (const CheckedStream& stream : world.streams) {
    if (stream.facts.statement == Statement::attempts) continue;  // A name must do, even on an empty disk.
    receiver.open_sink({.durable = true}, stream.facts.name);
    sender.open_sender(receiver, {.durable = true}, stream.facts.name);
  }
  bed.run_for(100ms);
  return receiver.host.disk().files();
}

}  // namespace

Stranger::Stranger(World& world, Random random)
    : world_(world),
      crypto_(sim::make_seeded_crypto(random.branch("crypto"))),
      host_(world.wire.fabric(), *crypto_, {}, random) {
  host_.disk().replace(state_of_attached_receivers(world, random.branch("state")));
}

void Stranger::take_address_of(size_t node) {
  world_.findings.reach("stranger took an address");
  world_.wire.route_address(node, host_.id(), kPort, false, false);
  const auto open_receivers = [this](Transport& transport) {
    auto receivers = std::make_shared<std::deque<std::unique_ptr<ReceiveStream>>>();
    for (const CheckedStream& stream : world_.streams) {
      std::unique_ptr<ReceiveStream>& receiver = receivers->emplace_back();
      const auto require_no_sender = [this, &receiver] {
        world_.findings.require(!receiver->status().peer, "the stranger", "a sender attaches only to its own receiver");
      };
      receiver = transport.open_receiver(
          stream.facts.name, {{.durable = true,
                               .no_rivals = stream.facts.statement != Statement::attempts,
                               .timeout = kForever,
                               .seekable = true,
                               .on_change = require_no_sender,
                               .attempt = 1000,
                               .peer_attempt = 0,
                               .receiver_name = stream.facts.statement == Statement::attempts ? "stranger" : ""}});
    }
    return receivers;
  };
  host_.start({.key = {{std::byte{1}}},
               .settings = {.nic_rate = Machine::kRate, .mtu = Bytes(1500)},
               .udp_port = kPort,
               .make_application = open_receivers});
}

}  // namespace taketurns::faults
