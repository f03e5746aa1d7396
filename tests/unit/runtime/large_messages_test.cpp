// Deadlines never undo a large message's progress, and its copies never hold up the endpoint.
#include <thread>

#include "endpoint_pair.h"
#include "engine/shared_reactor.h"
#include "stream/reassembly.h"

namespace taketurns {
namespace {

constexpr size_t kLarge = 64 << 20;

class LargeMessages : public EndpointPair {
 protected:
  ByteVector message_ = ByteVector(kLarge, std::byte{1});
  ByteVector buffer_ = ByteVector(kLarge);
  Sender sender_ = left_.open_sender(right_.address(), "stream");
};

TEST_F(LargeMessages, TheEndpointIsFreeWhileALateBufferIsFilled) {
  Receiver receiver = right_.open_receiver("stream");
  bool was_let_in = false;
  for (int tries = 0; tries < 10 && !was_let_in; ++tries) {  // The watcher may have no core meanwhile.
    std::ranges::fill(buffer_, std::byte{0});
    sender_.send(Payload{message_}, kPatient);
    receiver.wait_for_message(kPatient);
    const std::jthread watcher([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        right_.with_transport([&](Transport&) { was_let_in |= buffer_.front() != buffer_.back(); });
      }
    });
    receiver.receive_into(buffer_, 0s);
    ASSERT_TRUE(buffer_ == message_);
  }
  EXPECT_TRUE(was_let_in);
}

TEST_F(LargeMessages, ArriveIntactAcrossDeadlinesAndBuffers) {
  Receiver receiver = right_.open_receiver("stream");
  message_ = random_bytes(kLarge);
  for (const Duration limit : {1ms, 10ms, 40ms}) {
    sender_.send(Payload{message_}, kPatient);
    std::this_thread::sleep_for(limit);
    while (true) {
      try {
        receiver.receive_into(buffer_, limit);
        break;
      } catch (const Error& error) {
        ASSERT_EQ(error.code(), ErrorCode::deadline);
        std::ranges::fill(buffer_, std::byte{0});
      }
    }
    ASSERT_TRUE(buffer_ == message_);
  }
}

TEST_F(LargeMessages, MayExceedMaxMessageIfAWithdrawnBufferHadRoom) {
  Receiver receiver = right_.open_receiver("stream", {.window = Bytes(0), .max_message = Bytes(1000)});
  right_.wait_until([&] { return receiver.status().state == StreamState::flowing; }, kPatient);
  EXPECT_THAT([&] { receiver.receive_into(buffer_, 200ms); }, throws_error(ErrorCode::deadline));
  sender_.send(Payload{message_}, kPatient);
  std::this_thread::sleep_for(200ms);
  receiver.receive_into(buffer_, kPatient);
  EXPECT_TRUE(buffer_ == message_);
}

TEST_F(LargeMessages, AreLetGoOfBeforeACallSeesTheEndpointClosed) {
  std::vector<Sender> others;  // Closing takes longer with these.
  others.reserve(2000);
  while (others.size() < 2000) others.push_back(left_.open_sender(right_.address(), std::to_string(others.size())));
  std::weak_ptr<const void> owner;
  {
    const Payload payload = Payload::copy_of(ByteSpan(message_).first(100));
    owner = payload.owner;
    others.back().send(payload, kPatient);
  }
  const std::jthread waiter([&] {
    EXPECT_THAT([&] { others.back().flush(kPatient); }, throws_error(ErrorCode::cancelled));
    EXPECT_TRUE(owner.expired());
  });
  std::this_thread::sleep_for(50ms);
  left_.close();
}

// Otherwise a loop of such waits, which keeps the endpoint's own thread away, would receive nothing.
TEST(WaitWithNoTime, StillReadsTheSocket) {
  SharedReactor reactor({.listen = loopback(), .key = Key::generate()});
  bool has_sent = false;
  const auto has_read = [&](SharedReactor::Access& access) {
    if (!std::exchange(has_sent, true)) {
      UdpSocket(loopback()).send(reactor.address(), ByteVector(100), 100);
      std::this_thread::sleep_for(100ms);
    }
    return access.transport().statistics().packets_rejected > 0;
  };
  EXPECT_TRUE(reactor.wait_until(0s, has_read));
}

TEST(Reassembly, EarlyMessagesReuseTheirMemoryUnlessTheApplicationKeepsIt) {
  const ByteVector message = random_bytes(100'000);
  ByteVector posted(message.size());
  SpareBuffers spares;
  Reassembly reassembly({}, {}, {});
  const auto arrive = [&] {
    reassembly.add(reassembly.handed_over().messages, {.message_length = 100'000}, message);
    return std::weak_ptr(reassembly.storage_of_next());
  };
  const auto take_posted = [&] {
    std::ranges::fill(posted, std::byte{});
    reassembly.post(posted, &spares);
    reassembly.take();
    EXPECT_TRUE(posted == message);
  };
  arrive();
  take_posted();
  const auto first = arrive();
  take_posted();
  ASSERT_FALSE(first.expired());
  EXPECT_EQ(arrive().lock(), first.lock());
  const Message kept = reassembly.take();
  EXPECT_NE(arrive().lock(), first.lock());
}

TEST(Reassembly, AWithdrawnMessageIsNotCopiedBackUntilItIsTaken) {
  const ByteVector message = random_bytes(20 << 20);
  const size_t half = message.size() / 2;
  const auto length = static_cast<uint32_t>(message.size());
  Reassembly reassembly({}, {}, {});
  ByteVector first(message.size());
  reassembly.post(first);
  reassembly.add(0, {.message_length = length}, ByteSpan(message).first(half));
  int slices = 0;
  while (reassembly.prepare_withdraw()) ++slices;
  EXPECT_GT(slices, 1);
  reassembly.withdraw();

  ByteVector second(message.size());
  reassembly.post(second);
  EXPECT_FALSE(reassembly.continue_post());
  reassembly.add(0, {.message_length = length, .offset = static_cast<uint32_t>(half)}, ByteSpan(message).subspan(half));
  EXPECT_TRUE(second == ByteVector(message.size()));
  EXPECT_TRUE(reassembly.prepare_take());
  reassembly.withdraw();  // What has been copied to the second buffer must not count for the third.

  ByteVector third(message.size());
  reassembly.post(third);
  EXPECT_EQ(reassembly.take().payload.bytes.data(), third.data());
  EXPECT_TRUE(third == message);
}

}  // namespace
}  // namespace taketurns
