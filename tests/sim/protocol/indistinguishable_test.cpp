// Wrong answers whose histories look like right ones. journal/fencing.md has each one's healthy twin.
#include "protocol/replacement.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

class LikeARightHistory : public Replacement {};

TEST_F(LikeARightHistory, OpenBugAWipedReceiverServesAPredecessorDespiteNoRivals) {
  for (const bool is_frozen : {false, true}) {
    wipe_all();
    const SendStream& predecessor = a.open_sender(b, kAccepting);
    if (is_frozen) a.host.pause();
    cut_off(a);
    bed.run_for(400ms);
    b.open_sink(kAccepting);
    sender = &other.open_sender(b, kAccepting);
    deliver_more();
    other.host.pause();
    wipe(b);
    b.open_sink(kAccepting);
    bed.filter = nullptr;
    a.host.resume();
    bed.run_for(1s);
    expect_known_fault(predecessor.state() == StreamState::flowing, "the predecessor holds the stream");
  }
}

TEST_F(LikeARightHistory, OpenBugARestoredReceiverServesAPredecessorDespiteNoRivals) {
  for (const bool is_suspended : {false, true}) {
    start_afresh(kSeekable);
    SendStream& predecessor = *sender;
    const sim::SimulatedDisk::Files backup = b.host.disk().files();
    is_suspended ? a.host.pause() : cut_off(a);
    Machine& standby = clone(a);
    sender = &standby.open_sender(b, kSeekable);
    deliver_more();
    bed.run_for(5s);
    standby.host.kill();
    replace_disk(b, backup);
    sink = &b.open_sink(kSeekable);
    bed.filter = nullptr;
    if (is_suspended) a.host.resume_from_suspension(5s);
    predecessor.send({messages[2]});
    bed.run_for(2s);
    expect_known_fault(!sink->messages.empty(), "the predecessor delivers");
  }
}

TEST_F(LikeARightHistory, OpenBugAPairAtFixedAddressesGoesOnBesideItsSuccessors) {
  a.no_rivals = b.no_rivals = false;
  deliver_all(at_attempt(0, 0));
  SendStream& predecessor = *sender;
  Machine& sending = bed.add_machine();
  sending.no_rivals = other.no_rivals = false;
  other.open_sink(at_attempt(1, 1));
  sender = &sending.open_sender(other, at_attempt(1, 1));
  deliver_more();
  predecessor.send({messages[2]});
  bed.run_for(1s);
  expect_known_fault(sink->messages.size() > messages.size(), "the predecessors deliver");
}

TEST_F(LikeARightHistory, OpenBugANewStreamWithoutANameTakesAnyWorkerAtItsAddress) {
  const Sink& intended = b.open_sink(kDurable);
  other.open_sink(kDurable);
  move_address(b, other);
  sender = &a.open_sender(b, kDurable);
  send_all(*sender);
  bed.run_for(1s);
  expect_known_fault(sender->acknowledged().messages > intended.messages.size(), "another worker acknowledges");
}

TEST_F(LikeARightHistory, OpenBugAReceiverWhosePauseIsHiddenTakesAMessageAfterItsSuccessor) {
  ReceiveStream& elder = b.open_receiver({kDurable});
  send_all(a.open_sender(b, kDurable));
  bed.run_for(100ms);
  b.host.pause();
  Machine& standby = clone(b);
  sink = &standby.open_sink(kDurable);
  move_address(b, standby);
  const Duration pause = bed.run_until([&] { return !sink->messages.empty(); });
  ASSERT_NE(pause, kForever);
  b.host.disk().hide_time(pause);
  b.host.resume_from_suspension(pause);
  expect_known_fault(elder.receive().has_value(), "both receivers take the first message");
}

TEST_F(LikeARightHistory, OpenBugASourceThatChangesUnderItsVersionContinuesTheDeliveredBytes) {
  deliver_all(kDurable);
  a.restart();
  sender = &a.open_sender(b, kDurable);
  const std::vector<std::byte> rest_of_another_source = random_bytes(100, 7);
  sender->send({rest_of_another_source});
  bed.run_for(1s);
  expect_known_fault(sink->messages.size() > messages.size(), "the receiver has parts of two sources");
}

TEST_F(LikeARightHistory, OpenBugAJobThatIsRestoredAsAWholeGetsItsMessagesAgain) {
  const StreamOptions options{.durable = true, .resume_from = Cursor{}};
  deliver_all(options);
  wipe_all();
  sink = &b.open_sink(options);
  send_all(a.open_sender(b, options));
  bed.run_for(1s);
  expect_known_fault(!sink->messages.empty(), "acknowledged messages come again");
}

}  // namespace
}  // namespace taketurns
