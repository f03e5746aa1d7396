// An ephemeral end aborts and closes during a cut, and its name is opened again for the next attempt.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class ReopenedName : public testing::Test, protected TwoMachines {
 protected:
  ReopenedName() {
    reopen_sender();
    reopen_receiver();
    bed.run_for(50ms);
    cut_both_ways();
  }
  void reopen_sender() {
    a.host.run([&] {
      sender.reset();
      sender = a.transport->open_sender(b.host.address(), "s", {});
    });
  }
  void reopen_receiver() {
    b.host.run([&] {
      receiver.reset();
      receiver = b.transport->open_receiver("s", {});
    });
  }
  void expect_the_abort_after_a_repair(const Stream& stream) {
    bed.run_for(50ms);
    bed.filter = nullptr;
    bed.run_for(500ms);
    ASSERT_EQ(failure_of(stream), ErrorCode::aborted);
    EXPECT_THAT(stream.status().error->what(), testing::HasSubstr("the reason"));
  }
  void expect_the_next_attempt_to_flow() {
    bed.run_for(1s);
    EXPECT_EQ(sender->state(), StreamState::flowing);
    EXPECT_EQ(receiver->state(), StreamState::flowing);
  }

  std::unique_ptr<SendStream> sender;
  std::unique_ptr<ReceiveStream> receiver;
};

TEST_F(ReopenedName, OfASenderHidesNoAbort) {
  sender->abort("the reason");
  reopen_sender();
  expect_the_abort_after_a_repair(*receiver);
  reopen_receiver();
  expect_the_next_attempt_to_flow();
}

TEST_F(ReopenedName, OfAReceiverHidesNoAbort) {
  receiver->abort("the reason");
  reopen_receiver();
  expect_the_abort_after_a_repair(*sender);
  reopen_sender();
  expect_the_next_attempt_to_flow();
}

TEST_F(ReopenedName, OfASenderHidesNoAbortThoughLaterAttemptsGiveUpToo) {
  for (const char* reason : {"the reason", "another", "a third"}) {
    sender->abort(reason);
    reopen_sender();
  }
  expect_the_abort_after_a_repair(*receiver);
  reopen_receiver();
  expect_the_next_attempt_to_flow();
}

TEST_F(ReopenedName, OfAReceiverHidesNoAbortThoughLaterAttemptsGiveUpToo) {
  for (const char* reason : {"the reason", "another", "a third"}) {
    receiver->abort(reason);
    reopen_receiver();
  }
  expect_the_abort_after_a_repair(*sender);
  reopen_sender();
  expect_the_next_attempt_to_flow();
}

TEST_F(ReopenedName, OfBothIsNotHitByTheOldAborts) {
  sender->abort("the reason");
  receiver->abort("the reason");
  reopen_sender();
  reopen_receiver();
  bed.run_for(50ms);
  bed.filter = nullptr;
  expect_the_next_attempt_to_flow();
}

}  // namespace
}  // namespace taketurns
