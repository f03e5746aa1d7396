// A receiver that posts or commits sends replies of its own accord. Those do not show that it hears the sender.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class TalkativeReceiver : public testing::Test, protected TwoMachines {
 protected:
  TalkativeReceiver() { bed.run_for(1s); }

  /// Returns how long the next message takes.
  Duration pass_a_message(Duration limit) {
    sender.send({messages[3]});
    const auto has_come = [&] {
      receiver.withdraw();
      receiver.post(buffer);
      return receiver.receive().has_value();
    };
    return bed.run_until(has_come, limit);
  }

  std::vector<std::byte> buffer = messages[2];
  ReceiveStream& receiver = b.open_receiver();
  SendStream& sender = a.open_sender(b);
};

TEST_F(TalkativeReceiver, DoesNotKeepItsSenderOnADeadPath) {
  bed.filter = [this](const sim::Datagram& packet) {
    return packet.from != a.host.id() || packet.from_port != a.host.address().port;
  };
  EXPECT_LT(pass_a_message(5s), 250ms);
}

TEST_F(TalkativeReceiver, DoesNotHideThatTheFlowHasStalled) {
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  pass_a_message(600ms);
  EXPECT_EQ(a.transport->statistics().flows.at(0).activity, FlowActivity::stalled);
}

}  // namespace
}  // namespace taketurns
