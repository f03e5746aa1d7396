// Driving an endpoint from the caller's own loop.
#include <gtest/gtest.h>
#include <poll.h>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

bool await_readable(std::initializer_list<int> descriptors, std::chrono::milliseconds timeout = 20s) {
  std::vector<pollfd> watched;
  for (const int descriptor : descriptors) watched.push_back({descriptor, POLLIN});
  return ::poll(watched.data(), watched.size(), static_cast<int>(timeout.count())) > 0;
}

/// An endpoint with nothing to do stops asking for polls.
bool falls_quiet(auto& driven) {
  for (int polls = 0; polls < 100; ++polls) {
    driven.poll();
    if (!await_readable({driven.descriptor()}, 20ms)) return true;
  }
  return false;
}

TEST(Poll, TheDescriptorShowsTimersAndPostsAndThenFallsQuiet) {
  EventLoop loop({.listen = loopback(), .key = Key::generate()});
  int calls = 0;
  loop.transport().call_at(loop.transport().now() + 5ms, [&] { ++calls; });
  while (calls == 0 && await_readable({loop.descriptor()})) loop.poll();
  EXPECT_EQ(calls, 1);
  EXPECT_TRUE(falls_quiet(loop));
  loop.post([&] { ++calls; });
  ASSERT_TRUE(await_readable({loop.descriptor()}));
  loop.poll();
  EXPECT_EQ(calls, 2);
}

TEST(Poll, OneThreadDrivesTwoLoopsThroughALargeMessage) {
  const EndpointOptions options{.listen = loopback(), .key = Key::generate(), .lanes = 4};
  EventLoop left(options);
  EventLoop right(options);
  const ByteVector bytes = random_bytes(20 << 20);
  const auto sender = left.transport().open_sender(right.address(), "s", {});
  const auto receiver = right.transport().open_receiver("s", {});
  sender->send({bytes});
  std::optional<Message> message;
  while (!message && await_readable({left.descriptor(), right.descriptor()})) {
    left.poll();
    right.poll();
    message = receiver->receive();
  }
  ASSERT_TRUE(message);
  EXPECT_TRUE(to_vector(message->payload.bytes) == bytes);
}

using PolledEndpoint = EndpointPair;

TEST_F(PolledEndpoint, MissesNoMessageThatItsOwnThreadTookIn) {
  Sender sender = left_.open_sender(right_.address(), "s");
  Receiver receiver = right_.open_receiver("s");
  const int descriptor = right_.descriptor();
  for (int round = 0; round < 50; ++round) {
    const ByteVector bytes = random_bytes(100, round);
    sender.send(bytes, kPatient);
    std::this_thread::sleep_for(round % 3 * 1ms);
    for (bool arrived = false; !arrived;) {
      ASSERT_TRUE(await_readable({descriptor}));
      right_.poll();
      try {
        EXPECT_EQ(to_vector(receiver.receive(0s).payload.bytes), bytes);
        arrived = true;
      } catch (const Error& error) {
        ASSERT_EQ(error.code(), ErrorCode::deadline);
      }
    }
  }
}

TEST_F(PolledEndpoint, FallsQuietAndItsThreadTakesOverWhenPollsStop) {
  EXPECT_TRUE(falls_quiet(right_));
  Receiver receiver = right_.open_receiver("s");
  right_.poll();
  Sender sender = left_.open_sender(right_.address(), "s");
  left_.wait_until([&] { return sender.status().state == StreamState::flowing; }, kPatient);
}

TEST_F(PolledEndpoint, ClosingWakesTheCaller) {
  const int descriptor = right_.descriptor();
  right_.poll();
  right_.close();
  EXPECT_TRUE(await_readable({descriptor}));
  EXPECT_THROW(right_.poll(), Error);
}

}  // namespace
}  // namespace taketurns
