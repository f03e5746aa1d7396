// The options with which `send` and `recv` tell their own transfer from another.
#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

StreamOptions labelled(uint64_t label) { return {.durable = true, .timeout = 2s, .seekable = true, .label = label}; }

class LabelledStream : public DeliveredStream {};

TEST_F(LabelledStream, SenderServesAnEmptyDiskOnlyUnderTheSameLabel) {
  deliver_all(labelled(1));
  wipe(b);
  sink = &b.open_sink(labelled(2));
  bed.run_for(3s);
  EXPECT_EQ(failure_of(*sender), ErrorCode::diverged);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::diverged);
  a.restart();
  wipe(b);
  b.open_sink(labelled(1));
  sender = &a.open_sender(b, labelled(1));
  bed.run_for(100ms);
  EXPECT_EQ(sender->seek_request(), Cursor{});
}

TEST_F(LabelledStream, FinishedReceiverWaitsForItsSenderAndFailsForAnother) {
  deliver_and_finish(labelled(1));
  a.restart();
  b.restart();
  sink = &b.open_sink(labelled(1));
  EXPECT_NEAR(to_seconds(bed.run_until([&] { return sink->stream->state() == StreamState::finished; })), 2, 0.01);
  EXPECT_FALSE(sink->stream->peer_details().peer_heard);
  wipe(a);
  b.restart();
  sink = &b.open_sink(labelled(1));
  a.open_sender(b, labelled(2));
  bed.run_for(3s);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::diverged);
}

TEST_F(LabelledStream, ReceiverAnswersOnlyOnceItHasCheckedItsPosition) {
  deliver_and_finish(labelled(1));
  a.restart();
  b.restart();
  ReceiverOptions options{labelled(1)};
  options.checks_position = true;
  ReceiveStream& receiver = b.open_receiver(options);
  sender = &a.open_sender(b, labelled(1));
  bed.run_for(5s);
  EXPECT_EQ(sender->state(), StreamState::opening);
  EXPECT_EQ(receiver.peer_details().sender_acknowledged, sender->queued().bytes);
  receiver.confirm_position();
  bed.run_for(100ms);
  EXPECT_EQ(sender->state(), StreamState::finished);
  EXPECT_EQ(receiver.state(), StreamState::finished);
}

TEST_F(LabelledStream, ReceiverRemembersTheSizeThatItsLastSenderStated) {
  EXPECT_EQ(b.open_receiver({labelled(1)}).peer_details().stated_size, std::nullopt);
  for (const uint64_t size : {(uint64_t{1} << 50) + 1, uint64_t{0}}) {
    SenderOptions options{labelled(1)};
    options.stated_size = size;
    const auto stating = a.transport->open_sender(b.host.address(), "s", options);
    bed.run_for(500ms);
    b.restart();
    EXPECT_EQ(b.open_receiver({labelled(1)}).peer_details().stated_size, size);
  }
}

TEST_F(LabelledStream, FailedReceiverLearnsThatItsSenderHasBeenTold) {
  deliver_all(labelled(1));
  sink->stream->abort("on purpose");
  bed.run_for(10ms);
  EXPECT_FALSE(sink->stream->peer_details().is_telling_peer);
}

TEST_F(LabelledStream, FailedEndSaysWhenItsPeerHasBeenTold) {
  sender = &a.open_sender(b, labelled(1));
  sender->abort("on purpose");
  bed.run_for(1500ms);
  EXPECT_TRUE(sender->peer_details().is_telling_peer);
  sink = &b.open_sink(labelled(1));
  bed.run_for(300ms);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::aborted);
  EXPECT_FALSE(sender->peer_details().is_telling_peer);
}

}  // namespace
}  // namespace taketurns
