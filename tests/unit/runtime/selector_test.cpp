#include "taketurns/selector.h"

#include <poll.h>

#include <future>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Selecting : public EndpointPair {
 protected:
  bool descriptor_is_readable(Duration within) {
    pollfd wanted{selector_.descriptor(), POLLIN};
    return poll(&wanted, 1, static_cast<int>(within / 1ms)) == 1;
  }

  Selector selector_;
  Sender sender_ = left_.open_sender(right_.address(), "data", {}, Bytes(3000));
  Receiver receiver_ = right_.open_receiver("data");
  const ByteVector bytes_ = random_bytes(2000);
};

TEST_F(Selecting, AReceiverIsReadyForAsLongAsItHasAMessage) {
  selector_.watch_receive(receiver_, 7);
  EXPECT_FALSE(receiver_.try_receive());
  EXPECT_THAT(selector_.wait(20ms), IsEmpty());
  EXPECT_FALSE(descriptor_is_readable(0s));

  ASSERT_EQ(sender_.try_send(bytes_), SendResult::queued);
  EXPECT_TRUE(descriptor_is_readable(60s));
  EXPECT_THAT(selector_.wait(0s), ElementsAre(7));
  EXPECT_THAT(selector_.wait(0s), ElementsAre(7));
  EXPECT_EQ(to_vector(receiver_.try_receive().value().payload.bytes), bytes_);
  EXPECT_THAT(selector_.wait(0s), IsEmpty());
  EXPECT_FALSE(descriptor_is_readable(0s));
}

TEST_F(Selecting, ASenderIsReadyOnceTheMessageFits) {
  ASSERT_EQ(sender_.try_send(bytes_), SendResult::queued);
  ASSERT_EQ(sender_.try_send(bytes_), SendResult::would_block);
  EXPECT_EQ(sender_.queued().messages, 1);
  selector_.watch_send(sender_, Bytes(bytes_.size()), 1);
  selector_.watch_send(sender_, Bytes(10), 2);
  EXPECT_THAT(selector_.wait(0s), ElementsAre(2));
  selector_.unwatch(2);
  receiver_.receive(kPatient);
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_EQ(sender_.try_send(bytes_), SendResult::queued);
}

TEST_F(Selecting, BothEndsSeeTheEndAcknowledged) {
  const Cursor end = sender_.start_finish().value();
  selector_.watch_acknowledged(sender_, end, 1);
  const Message last = receiver_.receive(kPatient);
  EXPECT_THAT(selector_.wait(20ms), IsEmpty());
  EXPECT_FALSE(sender_.is_acknowledged(end));
  receiver_.start_commit(last.end);
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_TRUE(sender_.is_acknowledged(end));
  selector_.watch_acknowledged(receiver_, last.end, 1);
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_TRUE(receiver_.is_acknowledged(last.end));
}

TEST_F(Selecting, AStreamThatFailsIsReady) {
  sender_.send(bytes_, kPatient);
  receiver_.receive(kPatient);
  selector_.watch_receive(receiver_, 1);
  sender_.abort("enough");
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_THAT([&] { receiver_.try_receive(); }, throws_error(ErrorCode::aborted, "enough"));
}

TEST_F(Selecting, AStreamThatIsClosedOrWhoseEndpointIsClosedIsReady) {
  Receiver other = left_.open_receiver("other");
  selector_.watch_receive(right_.open_receiver("brief"), 1);
  selector_.watch_receive(other, 2);
  EXPECT_THAT(selector_.wait(0s), ElementsAre(1));
  left_.close();
  EXPECT_THAT(selector_.wait(0s), UnorderedElementsAre(1, 2));
  EXPECT_THAT([&] { other.try_receive(); }, throws_error(ErrorCode::cancelled, "closed"));
}

TEST_F(Selecting, TheStreamsOfAnEndpointThatStopsAreReady) {
  selector_.watch_receive(receiver_, 1);
  right_.with_transport(
      [](Transport& transport) { transport.call_at(transport.now(), [] { throw std::runtime_error("oh"); }); });
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_THROW(receiver_.try_receive(), Error);
}

TEST_F(Selecting, AReceiveThatCanNeverSucceedIsReadyAtTheTimeout) {
  Receiver no_room = right_.open_receiver("no room", {{.timeout = 2s}, Bytes(0)});
  Sender sender = left_.open_sender(right_.address(), "no room");
  sender.send(bytes_, kPatient);
  selector_.watch_receive(no_room, 1);
  EXPECT_THAT(selector_.wait(kPatient), ElementsAre(1));
  EXPECT_THAT([&] { no_room.try_receive(); }, throws_error(ErrorCode::invalid_argument, "window is zero"));
}

TEST_F(Selecting, AStopOrANewWatchFromAnotherThreadEndsTheWait) {
  std::stop_source stop;
  auto stopped = std::async([&] { selector_.wait({kForever, stop.get_token()}); });
  EXPECT_EQ(stopped.wait_for(20ms), std::future_status::timeout);
  stop.request_stop();
  EXPECT_THAT([&] { stopped.get(); }, throws_error(ErrorCode::cancelled, "cancelled"));

  auto ready = std::async([&] { return selector_.wait(kPatient); });
  selector_.watch_send(sender_, Bytes(1), 5);
  EXPECT_THAT(ready.get(), ElementsAre(5));
}

TEST_F(Selecting, OneThreadServesManyStreamsOfTwoEndpointsAndLosesNothing) {
  constexpr size_t kStreams = 100;
  constexpr uint64_t kMessages = 20;
  std::vector<Sender> senders;
  std::vector<Receiver> receivers;
  for (size_t index = 0; index < kStreams; ++index) {
    Endpoint& from = index % 2 == 0 ? left_ : right_;
    Endpoint& to = index % 2 == 0 ? right_ : left_;
    senders.push_back(from.open_sender(to.address(), std::to_string(index), {}, Bytes(1000)));
    receivers.push_back(to.open_receiver(std::to_string(index)));
    selector_.watch_receive(receivers.back(), index);
  }
  auto sending = std::async([&] {
    for (uint64_t message = 1; message <= kMessages; ++message) {
      for (size_t index = 0; index < kStreams; ++index) senders[index].send(random_bytes(index, message), kPatient);
    }
  });
  std::vector<uint64_t> counts(kStreams);
  for (size_t left = kStreams * kMessages; left > 0;) {
    ASSERT_TRUE(descriptor_is_readable(60s));
    for (const Selector::Token index : selector_.wait(0s)) {
      const Message message = receivers[index].try_receive().value();
      ASSERT_EQ(to_vector(message.payload.bytes), random_bytes(index, ++counts[index]));
      --left;
    }
  }
  sending.get();
}

}  // namespace
}  // namespace taketurns
