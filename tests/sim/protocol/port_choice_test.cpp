#include <set>

#include "context/port_table.h"
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class PortChoiceTest : public testing::Test, protected TwoMachines {
 protected:
  void expect_escape_from_a_path_that_loses_data(bool urgent) {
    bed.filter = [this](const sim::Datagram& packet) {
      return packet.from != a.host.id() || packet.from_port != a.host.address().port || packet.bytes.size() <= 500;
    };
    const Sink& sink = b.open_sink();
    const std::unique_ptr<SendStream> sender = a.transport->open_sender(b.host.address(), "s", {.urgent = urgent});
    for (size_t count = 1; count <= 20; ++count) {
      sender->send({message_});
      ASSERT_LT(bed.run_until([&] { return sink.messages.size() == count; }), 1s);
    }
  }

  const std::vector<std::byte> message_ = random_bytes(1000);
};

TEST_F(PortChoiceTest, SmallFlowLeavesAPathThatPassesOnlyProbes) { expect_escape_from_a_path_that_loses_data(false); }

TEST_F(PortChoiceTest, UrgentFlowLeavesAPathThatPassesOnlyProbes) { expect_escape_from_a_path_that_loses_data(true); }

TEST_F(PortChoiceTest, HellosToAbsentPeersKeepToTheShareOfPorts) {
  std::map<uint16_t, std::set<uint16_t>> sources;
  bed.filter = [&](const sim::Datagram& packet) {
    sources[packet.to_port].insert(packet.from_port);
    return false;
  };
  std::vector<std::unique_ptr<SendStream>> senders;
  for (uint16_t port = 1; port <= 256; ++port) {
    senders.push_back(a.transport->open_sender(b.host.address().with_port(port), std::to_string(port), {}));
  }
  constexpr int kSeconds = 4;  // A silent port may be replaced each second.
  bed.run_for(kSeconds * 1s);
  ASSERT_EQ(sources.size(), senders.size());
  for (const auto& [peer, ports] : sources) ASSERT_LE(ports.size(), PortTable::kMinPerFlow + kSeconds);
}

TEST_F(PortChoiceTest, ALateReceiverIsGreetedWithinItsLeastTimeout) {
  Time last = bed.now();
  Duration longest{};
  bed.filter = [&](const sim::Datagram&) {
    longest = std::max(longest, bed.now() - last);
    last = bed.now();
    return false;
  };
  a.open_sender(b);
  bed.run_for(20s);
  EXPECT_GT(longest, 100ms);
  EXPECT_LT(longest, 400ms);
}

}  // namespace
}  // namespace taketurns
