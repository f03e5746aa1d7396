// A failure, or the news that the end is acknowledged, reaches the peer through a cut.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

/// The parameter says whether the end that has something to say is closed at once.
class LastWords : public testing::TestWithParam<bool>, protected TwoMachines {
 protected:
  void open(const StreamOptions& options) {
    receiver = b.transport->open_receiver("s", {options});
    sender = a.transport->open_sender(b.host.address(), "s", {options});
  }
  void repair_after(Duration time) {
    bed.run_for(time);
    bed.filter = nullptr;
    bed.run_for(500ms);
  }
  void abort(auto& stream) {
    stream->abort("on purpose");
    if (GetParam()) stream.reset();
  }
  static void expect_told(const Stream& stream) {
    ASSERT_EQ(failure_of(stream), ErrorCode::aborted);
    EXPECT_THAT(stream.status().error->what(), testing::HasSubstr("on purpose"));
  }

  std::unique_ptr<SendStream> sender;
  std::unique_ptr<ReceiveStream> receiver;
};

TEST_P(LastWords, OfASenderThatAbortsOutlastItsSession) {
  open({});
  bed.run_for(50ms);
  cut_both_ways();
  abort(sender);
  repair_after(15s);
  expect_told(*receiver);
}

TEST_P(LastWords, OfAReceiverThatAbortsOutlastItsSession) {
  open({});
  bed.run_for(50ms);
  cut_both_ways();
  abort(receiver);
  repair_after(15s);
  expect_told(*sender);
}

TEST_P(LastWords, OfAReceiverThatClosesEarlyNeedNoSession) {
  open({});
  bed.run_for(50ms);
  cut_both_ways();
  bed.run_for(GetParam() ? 15s : 1s);
  receiver.reset();
  repair_after(1s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::aborted);
}

TEST_P(LastWords, OfASenderThatNeverAttachedArrive) {
  open(kDurable);
  abort(sender);
  bed.run_for(500ms);
  expect_told(*receiver);
}

TEST_P(LastWords, OfAReceiverThatNeverAttachedArrive) {
  cut_both_ways();
  open(kDurable);
  bed.run_for(10ms);
  abort(receiver);
  repair_after(10ms);
  expect_told(*sender);
}

TEST_P(LastWords, OfAFinishedSenderOutlastACut) {
  open(kDurable);
  sender->finish();
  bed.run_for(50ms);
  bed.filter = [&](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  receiver->commit(receiver->receive().value().end);
  ASSERT_NE(bed.run_until([&] { return sender->acknowledged().ended; }), kForever);
  bed.run_for(1s);
  if (GetParam()) sender.reset();
  repair_after(3s);
  EXPECT_EQ(receiver->state(), StreamState::finished);
}

TEST_P(LastWords, SpareTheNextStreamOfTheName) {
  cut_both_ways();
  open({});
  GetParam() ? sender->abort("old") : receiver->abort("old");
  sender.reset();
  receiver.reset();
  bed.run_for(50ms);
  sender = a.transport->open_sender(b.host.address(), "s", {});
  repair_after(50ms);
  receiver = b.transport->open_receiver("s", {});
  bed.run_for(1s);
  EXPECT_EQ(sender->state(), StreamState::flowing);
  EXPECT_EQ(receiver->state(), StreamState::flowing);
}

INSTANTIATE_TEST_SUITE_P(Closed, LastWords, testing::Bool());

/// The receiver has committed the end, and the sender knows that. Nothing else gets through.
class FinishedSender : public testing::Test, protected TwoMachines {
 protected:
  FinishedSender() {
    sender.finish();
    bed.run_for(50ms);
    bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
    receiver->commit(receiver->receive().value().end);
    EXPECT_NE(bed.run_until([this] { return sender.acknowledged().ended; }), kForever);
  }
  Duration time_to_finish(Duration limit) {
    return bed.run_until([this] { return sender.state() == StreamState::finished; }, limit);
  }

  std::unique_ptr<ReceiveStream> receiver = b.transport->open_receiver("s", {kDurable});
  SendStream& sender = a.open_sender(b, kDurable);
};

TEST_F(FinishedSender, DoesNotLetItsProcessExitDuringACut) {
  cut_both_ways();
  EXPECT_EQ(time_to_finish(20s), kForever);
  bed.filter = nullptr;
  EXPECT_LT(time_to_finish(1s), 250ms);
  a.host.kill();
  EXPECT_EQ(receiver->state(), StreamState::finished);
}

TEST_F(FinishedSender, ConfirmsTheEndToAReceiverThatRestarts) {
  cut_both_ways();
  receiver.reset();
  b.restart();
  bed.filter = nullptr;
  EXPECT_EQ(time_to_finish(3s), kForever);
  EXPECT_TRUE(finishes(sender, b.open_sink(kDurable)));
}

TEST_F(FinishedSender, ConfirmsTheEndAfterALongCutThoughItHasClosed) {
  std::unique_ptr<ReceiveStream> other = b.transport->open_receiver("t", {kDurable});
  bed.filter = nullptr;
  std::unique_ptr<SendStream> closing = a.transport->open_sender(b.host.address(), "t", {kDurable});
  closing->finish();
  bed.run_for(500ms);
  bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  other->commit(other->receive().value().end);
  bed.run_for(2s);
  ASSERT_TRUE(closing->acknowledged().ended);
  closing.reset();
  bed.run_for(20s);
  bed.filter = nullptr;
  bed.run_for(1s);
  EXPECT_EQ(other->state(), StreamState::finished);
}

TEST_F(FinishedSender, NeedsNoConfirmationAtTheTimeout) { EXPECT_LE(time_to_finish(40s), 30s); }

TEST_F(FinishedSender, DoesNotWaitForAReceiverThatHasClosedButStillTellsItsSuccessor) {
  receiver.reset();
  EXPECT_LT(time_to_finish(2s), 1200ms);
  bed.filter = nullptr;
  b.restart();
  EXPECT_TRUE(finishes(sender, b.open_sink(kDurable)));
}

TEST_P(LastWords, ConfirmTheEndToAReceiverThatRestartsAfterCommittingIt) {
  for (const Duration away : {Duration{}, Duration(5s)}) {
    for (Machine* machine : {&a, &b}) machine->host.kill(), machine->host.disk().replace({}), machine->restart();
    ReceiveStream& first = b.open_receiver({kDurable});
    SenderOptions options{kDurable};
    options.awaits_confirmation = false;
    sender = a.transport->open_sender(b.host.address(), "s", options);
    sender->finish();
    bed.run_for(50ms);
    bed.filter = [this](const sim::Datagram& packet) { return packet.to == a.host.id(); };
    first.commit(first.receive().value().end);
    ASSERT_NE(bed.run_until([&] { return sender->state() == StreamState::finished; }), kForever);
    if (GetParam()) sender.reset();
    b.host.kill();
    bed.run_for(away + 1ms);
    bed.filter = nullptr;
    b.restart();
    const ReceiveStream& second = b.open_receiver({kDurable});
    EXPECT_LT(bed.run_until([&] { return second.state() == StreamState::finished; }), 2s);
    sender.reset();
  }
}

}  // namespace
}  // namespace taketurns
