#include "protocol/two_machines.h"

namespace taketurns {
namespace {

int routers_known_to(const Machine& sender) { return sender.transport->statistics().flows.at(0).routers; }

class RouterCount : public testing::Test, protected TwoMachines {
 protected:
  void deliver(Machine& from, Machine& to) {
    const Sink& sink = to.open_sink();
    SendStream& sender = from.open_sender(to);
    send_all(sender);
    sender.finish();
    ASSERT_TRUE(finishes(sender, sink));
  }
};

class RouterCountByPath : public RouterCount, public testing::WithParamInterface<int> {};

TEST_P(RouterCountByPath, IsThatOfTheWayThereNotBack) {
  bed.add_switches_before(b, GetParam());
  bed.add_switches_before(a, 7);
  deliver(a, b);
  EXPECT_EQ(routers_known_to(a), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Switches, RouterCountByPath, testing::Range(0, 5));

TEST_F(RouterCount, OutlastsAWaitAtAPausedResponder) {
  bed.add_switches_before(b, 3);
  a.open_sender(b);
  for (int hellos = 0; hellos < 2; ++hellos) {
    b.host.pause();
    bed.run_for(5ms);
    b.host.resume();
  }
  b.host.pause();
  bed.run_for(5ms);
  EXPECT_EQ(routers_known_to(a), 3);
}

}  // namespace
}  // namespace taketurns
