// Applications that wait for each other go on, or stall and then fail with what they waited for.
#include "protocol/two_machines.h"
#include "runtime/stream_calls.h"

namespace taketurns {
namespace {

class MutualWaits : public testing::Test, protected TwoMachines {
 protected:
  static constexpr Bytes kLimit{10'000};
  static Payload owned(size_t size) { return Payload::copy_of(random_bytes(size)); }
};

TEST_F(MutualWaits, QueueGrowsThoughAllThatItHoldsWasSent) {
  b.open_receiver();
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 2);
  calls.send(owned(8));
  EXPECT_NEAR(to_seconds(bed.run_until([&] { return calls.is_ready_for(kLimit); })), 1, 0.01);
}

TEST_F(MutualWaits, QueueGrowsBeforeTheReceiverOpens) {
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 2);
  calls.send(owned(8));
  EXPECT_NE(bed.run_until([&] { return calls.is_ready_for(kLimit); }), kForever);
}

TEST_F(MutualWaits, QueueDoesNotGrowForASteadyReader) {
  ReceiveStream& receiver = b.open_receiver();
  SendCalls calls(a.open_sender(b), kLimit, kLimit * 10);
  for (int step = 0; step < 10; ++step) {
    int queued = 0;
    for (; calls.is_ready_for(Bytes(4000)); ++queued) calls.send(owned(4000));
    EXPECT_EQ(queued, step == 0 ? 2 : 1);
    EXPECT_EQ(bed.run_until([&] { return calls.is_ready_for(Bytes(4000)); }, 500ms), kForever);
    ASSERT_TRUE(receiver.receive());
    bed.run_for(250ms);
  }
}

}  // namespace
}  // namespace taketurns
