// What a flow does with its source ports when some of them lead nowhere.
#include <set>

#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class ManyPorts : public testing::Test, protected TwoMachines {
 protected:
  /// Sends `size` bytes through a fabric that passes only what `passes` accepts.
  void deliver(size_t size, const std::function<bool(const sim::Datagram&)>& passes) {
    bed.filter = [this, passes](const sim::Datagram& packet) {
      if (packet.from == a.host.id()) (packet.bytes.size() > 1000 ? data_ports : other_ports).insert(packet.from_port);
      return passes(packet);
    };
    payload = random_bytes(size);
    const Sink& sink = b.open_sink();
    SendStream& sender = a.open_sender(b);
    sender.send({payload});
    ASSERT_LT(bed.run_until([&] { return !sink.messages.empty(); }), 500ms);
    EXPECT_EQ(sink.messages.front(), payload);
  }

  std::vector<std::byte> payload;
  std::set<uint16_t> data_ports;
  std::set<uint16_t> other_ports;
};

TEST_F(ManyPorts, AreNotOpenedForSmallMessages) {
  deliver(3000, [](const sim::Datagram&) { return true; });
  bed.run_for(2s);
  EXPECT_EQ(data_ports.size(), 1);
  EXPECT_EQ(other_ports, data_ports);
}

TEST_F(ManyPorts, CarryNoDataUntilAReplyHasComeBackToThem) {
  deliver(8'000'000, [&](const sim::Datagram& packet) { return packet.to_port == a.host.address().port; });
  EXPECT_THAT(data_ports, testing::ElementsAre(a.host.address().port));
  const FlowStatistics flow = a.transport->statistics().flows.front();
  EXPECT_EQ(flow.paths, 1);
  EXPECT_EQ(flow.silent_paths, 31);
}

TEST_F(ManyPorts, MakeUpForAListeningPortWhosePathIsDead) {
  deliver(8'000'000, [&](const sim::Datagram& packet) { return packet.from_port != packet.to_port; });
  EXPECT_GT(data_ports.size(), 8);
  EXPECT_FALSE(data_ports.contains(a.host.address().port));
}

}  // namespace
}  // namespace taketurns
