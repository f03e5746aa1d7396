#include <future>
#include <thread>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

class StreamHandles : public EndpointPair {
 protected:
  void open(const StreamOptions& options = {}, std::optional<Bytes> queue_limit = {}) {
    sender_ = left_.open_sender(right_.address(), "stream", {options}, queue_limit);
    receiver_ = right_.open_receiver("stream", {options});
  }

  Cursor expect_message(const ByteVector& expected) {
    const Message message = receiver_->receive(kPatient);
    EXPECT_TRUE(to_vector(message.payload.bytes) == expected) << "message " << message.end.messages;
    return message.end;
  }

  std::optional<Sender> sender_;
  std::optional<Receiver> receiver_;
};

TEST_F(StreamHandles, CarryMessagesOfEverySizeAndThenTheEnd) {
  open();
  const size_t sizes[] = {0, 1, 1400, 65'507, 5'000'000, 0, 64};
  for (const size_t size : sizes) sender_->send(random_bytes(size, size), kPatient);
  auto finished = std::async(std::launch::async, [&] { return sender_->finish(kPatient); });
  for (const size_t size : sizes) expect_message(random_bytes(size, size));
  const Cursor end = expect_message({});
  EXPECT_TRUE(end.ended);
  EXPECT_EQ(receiver_->receive(0s).end, end);
  receiver_->commit(end, kPatient);
  EXPECT_TRUE(finished.get());
  EXPECT_EQ(sender_->acknowledged(), end);
  EXPECT_EQ(sender_->status().state, StreamState::finished);
}

TEST_F(StreamHandles, SendTheLastOfAQuickRunWithNoFurtherCall) {
  open();
  const ByteVector bytes = random_bytes(3000);
  sender_->send(Payload{}, kPatient);
  expect_message({});
  for (const std::byte& byte : bytes) sender_->send(Payload{{&byte, 1}}, kPatient);
  for (const std::byte byte : bytes) expect_message({byte});
  sender_->close();
}

TEST_F(StreamHandles, AcknowledgeNothingBeforeItsCommit) {
  open({.durable = true, .no_rivals = true, .at_least_once = true});
  sender_->send(random_bytes(100), kPatient);
  const Cursor end = expect_message(random_bytes(100));
  EXPECT_THAT([&] { sender_->flush(100ms); }, throws_error(ErrorCode::deadline, to_string(right_.address())));
  receiver_->commit(end, kPatient);
  EXPECT_EQ(receiver_->acknowledged(), end);
  EXPECT_TRUE(sender_->flush(kPatient));
  receiver_->commit(end, 0s);
}

TEST_F(StreamHandles, LiveOnAfterADeadlineOrACancellation) {
  open();
  const Time start = std::chrono::steady_clock::now();
  EXPECT_THAT([&] { receiver_->receive(50ms); }, throws_error(ErrorCode::deadline, "\"stream\""));
  EXPECT_GE(std::chrono::steady_clock::now() - start, 50ms);

  // One of them serves the socket, and the other follows.
  std::stop_source stop;
  const auto cancelled_receive = [&] {
    EXPECT_THAT([&] { receiver_->receive({kForever, stop.get_token()}); }, throws_error(ErrorCode::cancelled));
  };
  {
    const std::jthread first(cancelled_receive);
    const std::jthread second(cancelled_receive);
    std::this_thread::sleep_for(50ms);
    stop.request_stop();
  }
  sender_->send(random_bytes(10), {0s, stop.get_token()});
  expect_message(random_bytes(10));
}

TEST_F(StreamHandles, ReceiveIntoTheCallersBuffer) {
  open();
  const ByteVector message = random_bytes(3'000'000);
  sender_->send(Payload{message}, kPatient);
  sender_->send(Payload{message}, kPatient);
  ByteVector buffer(message.size() + 1);
  const Message received = receiver_->receive_into(buffer, kPatient);
  EXPECT_EQ(received.payload.bytes.data(), buffer.data());
  EXPECT_TRUE(to_vector(received.payload.bytes) == message);
  EXPECT_THAT([&] { receiver_->receive_into(std::span(buffer).first(10), kPatient); },
              throws_error(ErrorCode::message_too_large));
  sender_->close();
}

TEST_F(StreamHandles, LetGoOfABufferWhoseWaitIsCutShort) {
  open();
  const ByteVector message = random_bytes(60'000'000);
  ByteVector abandoned(message.size());
  ByteVector buffer(message.size());
  EXPECT_THAT([&] { receiver_->receive_into(abandoned, 10ms); }, throws_error(ErrorCode::deadline));
  sender_->send(Payload{message}, kPatient);
  for (Duration limit = 1ms;; limit *= 2) {
    try {
      receiver_->receive_into(buffer, limit);
      break;
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), ErrorCode::deadline) << error.what();
      buffer = ByteVector(message.size());
    }
  }
  EXPECT_TRUE(buffer == message);
  EXPECT_TRUE(abandoned == ByteVector(message.size()));
  sender_->close();
}

TEST_F(StreamHandles, HoldASenderBackAtItsQueueLimit) {
  open({.durable = true, .no_rivals = true, .at_least_once = true}, Bytes(2'500'000));
  const ByteVector message = random_bytes(1'000'000);
  sender_->send(message, 0s);
  sender_->send(message, 0s);
  EXPECT_THAT([&] { sender_->send(message, 50ms); }, throws_error(ErrorCode::deadline));
  EXPECT_EQ(sender_->queued().messages, 2);

  const ByteVector larger_than_the_limit = random_bytes(3'000'000);
  const std::jthread sending([&] {
    sender_->send(message, kPatient);
    sender_->send(larger_than_the_limit, kPatient);
  });
  for (int i = 0; i < 3; ++i) receiver_->commit(expect_message(message), kPatient);
  expect_message(larger_than_the_limit);
}

TEST_F(StreamHandles, CarryABurstBeyondTheQueueLimitWithOneCommit) {
  for (const bool durable : {false, true}) {
    sender_.reset();
    receiver_.reset();
    const std::string name = durable ? "durable" : "ephemeral";
    sender_ = left_.open_sender(right_.address(), name, {{.durable = durable, .no_rivals = true}}, Bytes(250'000));
    receiver_ = right_.open_receiver(name, {{.durable = durable, .no_rivals = true, .at_least_once = true}});
    const ByteVector bucket = random_bytes(100'000);
    const std::jthread sending([&] {
      for (int i = 0; i < 60; ++i) sender_->send(bucket, kPatient);
      EXPECT_TRUE(sender_->flush(kPatient));
    });
    for (int i = 0; i < 59; ++i) expect_message(bucket);
    receiver_->commit(expect_message(bucket), kPatient);
  }
}

TEST_F(StreamHandles, QueueAWholeBurstForAReceiverThatIsStillSendingItsOwn) {
  open();
  const auto bucket = std::make_shared<ByteVector>(25'000'000);
  int queued = 0;
  const auto send_until_full = [&] {
    for (;; ++queued) sender_->send({*bucket, bucket}, 3s);
  };
  EXPECT_THAT(send_until_full, throws_error(ErrorCode::deadline, "for application"));
  EXPECT_EQ(queued, Endpoint::kGrownQueueLimit.count() / bucket->size());
}

TEST_F(StreamHandles, FlushNoOtherBytesThanThoseDelivered) {
  open({.durable = true, .no_rivals = true, .at_least_once = true});
  std::vector<Cursor> steps;
  for (uint64_t step = 0; step < 3; ++step) {
    sender_->send(random_bytes(100, step), kPatient);
    steps.push_back(expect_message(random_bytes(100, step)));
    receiver_->commit(steps.back(), kPatient);
  }
  sender_.reset();
  sender_ =
      left_.open_sender(right_.address(), "stream", {{.durable = true, .no_rivals = true, .resume_from = steps[0]}});
  ASSERT_EQ(sender_->show_source(0, random_bytes(100, 0)), steps[0].digest);
  sender_->send(random_bytes(100, 99), kPatient);
  EXPECT_THAT([&] { sender_->flush(kPatient); }, throws_error(ErrorCode::diverged));
  EXPECT_EQ(sender_->acknowledged(), steps[0]);
}

TEST_F(StreamHandles, ResumeFromWhatWasQueuedAtAFlush) {
  open({.durable = true, .no_rivals = true, .at_least_once = true});
  sender_->send(random_bytes(100), kPatient);
  receiver_->commit(expect_message(random_bytes(100)), kPatient);
  sender_->flush(kPatient);
  const Cursor flushed = sender_->queued();
  EXPECT_EQ(flushed, sender_->acknowledged());

  const auto resume = [&](const Cursor& place) {
    sender_.reset();
    sender_ =
        left_.open_sender(right_.address(), "stream", {{.durable = true, .no_rivals = true, .resume_from = place}});
  };
  const Cursor without_digest{flushed.messages, flushed.bytes};
  resume(without_digest);
  ASSERT_EQ(sender_->show_source(0, random_bytes(100)), sender_->queued().digest);
  sender_->send(random_bytes(200), kPatient);
  receiver_->commit(expect_message(random_bytes(200)), kPatient);
  EXPECT_THAT([&] { resume({3, 400}); }, throws_error(ErrorCode::invalid_argument, "no digest"));
  EXPECT_NE(receiver_->status().state, StreamState::failed);
}

TEST_F(StreamHandles, EndAReceiveThatNoBufferWasEverPostedFor) {
  sender_ = left_.open_sender(right_.address(), "stream");
  receiver_ = right_.open_receiver("stream", {{.timeout = 1s}, Bytes(0)});
  sender_->send(random_bytes(100), kPatient);
  EXPECT_THAT([&] { receiver_->receive(kPatient); }, throws_error(ErrorCode::invalid_argument, "window is zero"));
  ByteVector buffer(100);
  receiver_->receive_into(buffer, kPatient);
  EXPECT_TRUE(buffer == random_bytes(100));
}

TEST_F(StreamHandles, ThrowThePeersReasonForGivingUp) {
  open();
  sender_->send(random_bytes(1), kPatient);
  expect_message(random_bytes(1));
  sender_->abort("out of coffee");
  EXPECT_THAT([&] { receiver_->receive(kPatient); }, throws_error(ErrorCode::aborted, "out of coffee"));
  EXPECT_THAT([&] { sender_->flush(kPatient); }, throws_error(ErrorCode::aborted));
  EXPECT_THAT([&] { sender_->send(random_bytes(1), kPatient); }, throws_error(ErrorCode::aborted));
}

TEST_F(StreamHandles, FlushWhatThePeerCommittedBeforeItClosed) {
  open();
  sender_->send(random_bytes(1), kPatient);
  receiver_->commit(expect_message(random_bytes(1)), kPatient);
  receiver_->close();
  left_.wait_until([&] { return sender_->status().state == StreamState::failed; }, kPatient);
  EXPECT_TRUE(sender_->flush(kPatient));
  EXPECT_THAT([&] { sender_->finish(kPatient); }, throws_error(ErrorCode::aborted));
}

TEST_F(StreamHandles, FailWhenNoPeerHasTheKey) {
  const Endpoint wrong_key({.listen = loopback(), .key = Key::generate()});
  Sender sender = left_.open_sender(wrong_key.address(), "stream", {{.timeout = 300ms}});
  EXPECT_THAT([&] { sender.finish(kPatient); }, throws_error(ErrorCode::peer_silent, to_string(wrong_key.address())));
}

TEST_F(StreamHandles, ResumeAfterTheReceiverRestarts) {
  open({.durable = true, .no_rivals = true, .at_least_once = true});
  for (uint64_t seed = 0; seed < 3; ++seed) sender_->send(random_bytes(1000, seed), kPatient);
  const Cursor first = expect_message(random_bytes(1000, 0));
  receiver_->commit(first, kPatient);
  expect_message(random_bytes(1000, 1));

  const uint16_t port = right_.address().port;
  right_.close();
  right_ = Endpoint(options_for("right", port));
  receiver_ = right_.open_receiver("stream", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  EXPECT_EQ(receiver_->committed(), first);
  expect_message(random_bytes(1000, 1));
  receiver_->commit(expect_message(random_bytes(1000, 2)), kPatient);
  EXPECT_TRUE(sender_->flush(kPatient));
}

TEST_F(StreamHandles, SeekToAReceiverThatLostItsDisk) {
  const StreamOptions options{.durable = true, .no_rivals = true, .seekable = true, .accepts_new_peer = true};
  open(options);
  sender_->send(random_bytes(1000, 0), kPatient);
  receiver_->commit(expect_message(random_bytes(1000, 0)), kPatient);
  ASSERT_TRUE(sender_->flush(kPatient));

  const uint16_t port = right_.address().port;
  right_.close();
  sender_->send(random_bytes(1000, 1), kPatient);
  right_ = Endpoint(options_for("empty", port));
  receiver_ = right_.open_receiver("stream", {options});
  ASSERT_FALSE(sender_->flush(kPatient));
  EXPECT_FALSE(sender_->send(random_bytes(1000, 2), kPatient));
  EXPECT_FALSE(sender_->finish(kPatient));
  EXPECT_EQ(sender_->seek_request(), Cursor{});
  sender_->seek({});
  EXPECT_TRUE(sender_->send(random_bytes(1000, 0), kPatient));
  expect_message(random_bytes(1000, 0));
}

TEST_F(StreamHandles, KeepAReportedSeekRequestThroughAFailure) {
  const StreamOptions options{.durable = true, .no_rivals = true, .seekable = true};
  open(options);
  sender_->send(random_bytes(1000, 0), kPatient);
  receiver_->commit(expect_message(random_bytes(1000, 0)), kPatient);
  sender_->close();
  sender_ = left_.open_sender(right_.address(), "stream",
                              {{.durable = true, .no_rivals = true, .resume_from = Cursor{}, .seekable = true}});
  sender_->send(random_bytes(10, 1), kPatient);
  ASSERT_FALSE(sender_->flush(kPatient));

  sender_->abort("the reason");
  const std::optional<Cursor> request = sender_->seek_request();
  ASSERT_TRUE(request);
  EXPECT_THAT([&] { sender_->seek(request.value()); }, throws_error(ErrorCode::aborted, "the reason"));
  EXPECT_THAT([&] { sender_->flush(kPatient); }, throws_error(ErrorCode::aborted, "the reason"));
}

TEST_F(StreamHandles, EndTheirCallsWhenClosed) {
  open();
  const std::jthread waiting(
      [&] { EXPECT_THAT([&] { receiver_->receive(kForever); }, throws_error(ErrorCode::cancelled, "closed")); });
  std::this_thread::sleep_for(20ms);
  receiver_->close();
  EXPECT_THAT([&] { receiver_->status(); }, throws_error(ErrorCode::cancelled, "closed"));
  EXPECT_NO_THROW(right_.open_receiver("stream"));
}

}  // namespace
}  // namespace taketurns
