// What `send` and `recv` learn of their peer.
#include "protocol/delivered_stream.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

const StreamOptions kBrief{.durable = true, .timeout = 2s, .seekable = true};

class DetailsOfAPeer : public DeliveredStream {};

TEST_F(DetailsOfAPeer, ReceiverAnswersOnlyOnceItHasCheckedItsPosition) {
  deliver_and_finish(kBrief);
  a.restart();
  b.restart();
  ReceiverOptions options{kBrief};
  options.checks_position = true;
  ReceiveStream& receiver = b.open_receiver(options);
  sender = &a.open_sender(b, kBrief);
  bed.run_for(5s);
  EXPECT_EQ(sender->state(), StreamState::opening);
  EXPECT_EQ(receiver.peer_details().sender_acknowledged, sender->queued().bytes);
  receiver.confirm_position();
  bed.run_for(100ms);
  EXPECT_EQ(sender->state(), StreamState::finished);
  EXPECT_EQ(receiver.state(), StreamState::finished);
}

TEST_F(DetailsOfAPeer, FailedReceiverLearnsThatItsSenderHasBeenTold) {
  deliver_all(kBrief);
  sink->stream->abort("on purpose");
  bed.run_for(10ms);
  EXPECT_FALSE(sink->stream->peer_details().is_telling_peer);
}

TEST_F(DetailsOfAPeer, FailedSenderCountsOnlyWhatWasHandedOver) {
  deliver_all(kBrief);
  cut_both_ways();
  send_all(*sender);
  sender->abort("on purpose");
  EXPECT_EQ(sender->handed_over(), messages.size());
  EXPECT_EQ(dynamic_cast<Outbox&>(*sender).released(), 2 * messages.size());
}

TEST_F(DetailsOfAPeer, FailedEndSaysWhenItsPeerHasBeenTold) {
  sender = &a.open_sender(b, kBrief);
  sender->abort("on purpose");
  bed.run_for(1500ms);
  EXPECT_TRUE(sender->peer_details().is_telling_peer);
  sink = &b.open_sink(kBrief);
  bed.run_for(300ms);
  EXPECT_EQ(failure_of(*sink->stream), ErrorCode::aborted);
  EXPECT_FALSE(sender->peer_details().is_telling_peer);
}

}  // namespace
}  // namespace taketurns
