// A sender's blocking calls, while other threads queue messages and answer seeks.
#include <future>
#include <thread>

#include "endpoint_pair.h"
#include "taketurns/selector.h"

namespace taketurns {
namespace {

class SenderWaits : public EndpointPair {
 protected:
  /// Opens a sender whose callback answers each seek. Its receiver takes one message, and then closes.
  void deliver_to_a_doomed_receiver(std::optional<Bytes> queue_limit = {}) {
    SenderOptions options{seekable_};
    options.on_change = [this] {
      if (const auto place = sender_ ? sender_->seek_request() : std::nullopt) sender_->seek(*place);
    };
    Sender opened = left_.open_sender(address_, "stream", options, queue_limit);
    left_.with_transport([&](Transport&) { sender_ = std::move(opened); });
    receiver_ = right_.open_receiver("stream", {seekable_});
    sender_->send(message_, kPatient);
    receiver_->commit(receiver_->receive(kPatient).end, kPatient);
    receiver_->close();
    sender_->send(message_, kPatient);
  }

  /// Returns the result of a call that is waiting when the receiver returns without its message.
  bool result_across_a_seek(const std::function<bool()>& call) {
    std::future<bool> result = start(call);
    receiver_ = right_.open_receiver("stream",
                                     {{.durable = true, .no_rivals = true, .resume_from = Cursor{}, .seekable = true}});
    return result.get();
  }

  static std::future<bool> start(const std::function<bool()>& call) {
    std::promise<void> started;
    std::future<bool> result = std::async(std::launch::async, [&started, call] { return started.set_value(), call(); });
    started.get_future().wait();
    EXPECT_EQ(result.wait_for(500ms), std::future_status::timeout);
    return result;
  }

  void TearDown() override { left_.close(); }

  const StreamOptions seekable_{.durable = true, .no_rivals = true, .seekable = true, .accepts_new_peer = true};
  const ByteVector message_ = random_bytes(1000);
  const Address address_ = right_.address();
  std::optional<Sender> sender_;
  std::optional<Receiver> receiver_;
};

TEST_F(SenderWaits, FlushIsFalseAcrossASeek) {
  deliver_to_a_doomed_receiver();
  EXPECT_FALSE(result_across_a_seek([&] { return sender_->flush(kPatient); }));
}

TEST_F(SenderWaits, FinishIsFalseAcrossASeek) {
  deliver_to_a_doomed_receiver();
  EXPECT_FALSE(result_across_a_seek([&] { return sender_->finish(kPatient); }));
}

TEST_F(SenderWaits, SendQueuesNothingAcrossASeek) {
  deliver_to_a_doomed_receiver(Bytes(0));
  EXPECT_FALSE(result_across_a_seek([&] { return sender_->send(message_, kPatient); }));
  left_.wait_until([&] { return !sender_->seek_request(); }, kPatient);  // The callback runs on a thread of its own.
  EXPECT_EQ(sender_->queued(), Cursor{});
}

TEST_F(SenderWaits, WatchIsReadyAcrossASeek) {
  deliver_to_a_doomed_receiver();
  Selector selector;
  selector.watch_acknowledged(*sender_, sender_->queued(), 1);
  EXPECT_TRUE(result_across_a_seek([&] { return !selector.wait(10s).empty(); }));
}

TEST_F(SenderWaits, APlaceThatIsReadWhileASeekIsRequestedCoversTheDroppedMessages) {
  sender_ = left_.open_sender(address_, "stream", {seekable_});
  receiver_ = right_.open_receiver("stream", {seekable_});
  sender_->send(message_, kPatient);
  const Cursor first = receiver_->receive(kPatient).end;
  receiver_->commit(first, kPatient);
  sender_->send(message_, kPatient);
  receiver_->commit(receiver_->receive(kPatient).end, kPatient);
  sender_.reset();
  receiver_.reset();
  sender_ = left_.open_sender(address_, "stream",
                              {{.durable = true, .no_rivals = true, .resume_from = first, .seekable = true}});
  ASSERT_EQ(sender_->show_source(0, message_), first.digest);
  sender_->send(ByteVector(10), kPatient);
  receiver_ = right_.open_receiver("stream", {seekable_});
  left_.wait_until([&] { return sender_->seek_request().has_value(); }, kPatient);
  const Cursor place = sender_->queued();
  receiver_->abort("gone");
  left_.wait_until([&] { return sender_->status().error.has_value(); }, kPatient);
  EXPECT_THROW(sender_->wait_acknowledged(place, kPatient), Error);
}

TEST_F(SenderWaits, FlushIgnoresLaterMessages) {
  sender_ = left_.open_sender(address_, "stream");
  receiver_ = right_.open_receiver("stream");
  sender_->send(message_, kPatient);
  std::future<bool> flushed = start([&] { return sender_->flush(10s); });
  sender_->send(message_, kPatient);
  receiver_->commit(receiver_->receive(kPatient).end, kPatient);
  EXPECT_TRUE(flushed.get());
}

TEST_F(SenderWaits, FinishOutlastsItsDeadlineUntilTheReceiverHasHeard) {
  EventLoop loop(options_for("loop"));
  Sender sender = left_.open_sender(loop.address(), "other", {{.durable = true, .no_rivals = true, .timeout = 1h}});
  const std::unique_ptr<ReceiveStream> receiver =
      loop.transport().open_receiver("other", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  sender.start_finish();
  while (!receiver->has_message()) loop.poll();
  receiver->commit(receiver->receive().value().end);
  while (!receiver->committed().ended) loop.poll();
  loop.poll();  // This is the receiver's last pass.
  while (!sender.acknowledged().ended) std::this_thread::sleep_for(1ms);
  EXPECT_THAT([&] { sender.finish(2s); }, throws_error(ErrorCode::deadline, "did not end"));
  while (receiver->state() != StreamState::finished) loop.poll();
  loop.poll();
  EXPECT_TRUE(sender.finish(kPatient));
}

TEST_F(SenderWaits, FlushWithoutADeadlineGivesUpAMutualWaitAndSparesTheStream) {
  receiver_ = right_.open_receiver("stream");
  sender_ = left_.open_sender(address_, "stream", {{.timeout = 10s}});
  sender_->send(message_, kPatient);
  receiver_->receive(kPatient);
  std::future<Message> second = std::async(std::launch::async, [&] { return receiver_->receive(kForever); });
  EXPECT_THROW(sender_->flush(kForever), MutualWaitError);
  sender_->send(message_, kPatient);
  receiver_->commit(second.get().end, kPatient);
  EXPECT_TRUE(sender_->flush(kForever));
}

TEST_F(SenderWaits, LoopThatIsPolledRarelyAsksToStayForARoundTrip) {
  EventLoop loop(options_for("loop"));
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(loop.poll());
  while (loop.poll()) {
  }
}

TEST_F(SenderWaits, ReadyWatchIsNoFlush) {
  receiver_ = right_.open_receiver("stream", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  sender_ = left_.open_sender(address_, "stream", {{.durable = true, .no_rivals = true}});
  for (int i = 0; i < 2; ++i) sender_->send(message_, kPatient);
  receiver_->receive(kPatient);
  receiver_->commit(receiver_->receive(kPatient).end, kPatient);
  sender_->close();

  sender_ = left_.open_sender(address_, "stream",
                              {{.durable = true, .no_rivals = true, .timeout = 2s, .resume_from = Cursor{}}});
  Selector selector;
  selector.watch_acknowledged(*sender_, Cursor{}, 1);
  sender_->send(message_, kPatient);
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(sender_->send(message_, kPatient) && sender_->flush(kPatient));
}

}  // namespace
}  // namespace taketurns
