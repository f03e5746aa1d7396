// A reopened sender's flush of what an earlier run delivered needs the word of a receiver in this run.
#include "engine/stream_calls.h"
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class ReopenedFlush : public testing::Test, protected TwoMachines {
 protected:
  ReopenedFlush() {
    accept_new_peers();
    b.open_sink(kDurable);
    send_all(a.open_sender(b, kDurable));
    bed.run_for(1s);
    a.restart();
    b.restart();
  }

  static void restart_on(Machine& machine, const sim::SimulatedDisk::Files& files) {
    machine.host.kill();
    machine.host.disk().replace(files);
    machine.restart();
  }
  bool ever_succeeds() {
    const SenderOptions options{{.durable = true, .timeout = 5s}};
    SendCalls calls(a.open_sender(b, options), Bytes(1 << 20), Bytes(1 << 20));
    calls.begin_flush();
    try {
      EXPECT_NE(bed.run_until([&] { return calls.acknowledgement_of(calls.queued()) == true; }, 20s), kForever);
      return true;
    } catch (const Error&) {
      return false;
    }
  }
};

TEST_F(ReopenedFlush, SucceedsAtItsReceiver) {
  b.open_sink(kDurable);
  EXPECT_TRUE(ever_succeeds());
}

TEST_F(ReopenedFlush, FailsAlone) { EXPECT_FALSE(ever_succeeds()); }

TEST_F(ReopenedFlush, FailsAtAWipedReceiverThatCannotSave) {
  restart_on(b, {});
  b.host.disk().set_full(true);
  b.open_sink(kDurable);
  EXPECT_FALSE(ever_succeeds());
}

TEST_F(ReopenedFlush, FailsAtAReceiverThatHasGoneFurtherWithOtherBytes) {
  const sim::SimulatedDisk::Files first_run = a.host.disk().files();
  restart_on(a, {});
  restart_on(b, {});
  b.open_sink(kDurable);
  SendStream& other = a.open_sender(b, kDurable);
  std::vector<std::vector<std::byte>> changed = messages;
  changed.back().front() ^= std::byte{1};
  for (const std::vector<std::byte>& message : changed) other.send({message});
  send_all(other);
  bed.run_for(1s);
  restart_on(a, first_run);
  EXPECT_FALSE(ever_succeeds());
}

TEST_F(ReopenedFlush, FailsAtAReceiverThatHasNoPlaceToCompare) {
  const sim::SimulatedDisk::Files first_run = a.host.disk().files();
  restart_on(a, {});
  restart_on(b, {});
  b.open_sink(kDurable);
  SendStream& other = a.open_sender(b, kDurable);
  for (int count = 0; count < 6; ++count) other.send({messages[2]});
  bed.run_for(1s);
  restart_on(a, first_run);
  EXPECT_FALSE(ever_succeeds());
}

}  // namespace
}  // namespace taketurns
