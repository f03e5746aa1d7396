// Fails allocations on the library's threads: the endpoint's, the disk's and an event loop's.
#include <gmock/gmock.h>

#include <thread>

#include "runtime/endpoint_pair.h"
#include "support/failing_allocations.h"

namespace taketurns {
namespace {

bool is_over(StreamState state) { return state == StreamState::finished || state == StreamState::failed; }

class FailedAllocation : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    is_test_thread = true;
    allocations_keep_failing = GetParam();
  }
  void TearDown() override { allocations_left = -1; }
};

/// An end whose peer has failed would wait out its timeout, which other tests cover.
void carry_until_failure(int64_t skipped, int& failures) {
  const TemporaryFolder folder;
  const Key key = Key::generate();
  Endpoint left({.listen = loopback(), .key = key, .state_folder = folder / "left"});
  Endpoint right({.listen = loopback(), .key = key, .state_folder = folder / "right"});
  const ByteVector message = random_bytes(100'000);
  allocations_left = skipped;
  try {
    Sender sender = left.open_sender(right.address(), "stream", {{.durable = true}});
    Receiver receiver = right.open_receiver("stream", {{.durable = true}});
    sender.send(message, 0s);
    EXPECT_ANY_THROW(sender.finish(0s));
    // It polls, since a blocked caller would serve the endpoints in their own threads' place.
    const Time deadline = std::chrono::steady_clock::now() + 20s;
    while (sender.status().state != StreamState::failed && !is_over(receiver.status().state)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << skipped;
      std::this_thread::sleep_for(1ms);
      try {
        const Message received = receiver.receive(0s);
        EXPECT_TRUE(received.end.ended || to_vector(received.payload.bytes) == message);
        receiver.start_commit(received.end);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the status shows it, unless it is the deadline.
      }
    }
    if (const auto error = sender.status().error ? sender.status().error : receiver.status().error) throw Error(*error);
  } catch (const Error& error) {
    ++failures;
    EXPECT_THAT(error.what(), testing::ContainsRegex("bad_alloc|memory")) << skipped;
  }
  allocations_left = -1;
}

TEST_P(FailedAllocation, DeliversOrFailsAStreamWithItsCause) {
  int failures = 0;
  for (int64_t skipped = 0; skipped < 120; ++skipped) carry_until_failure(skipped, failures);
  EXPECT_GT(failures, 10);
}

TEST_P(FailedAllocation, FailsEveryStreamOfAnEventLoopAndCallsItsCallback) {
  const Key key = Key::generate();
  EventLoop loop({.listen = loopback(), .key = key});
  int told = 0;
  std::vector<std::unique_ptr<ReceiveStream>> receivers(2);
  for (size_t i = 0; i < receivers.size(); ++i) {
    const auto count_failure = [&, i] { told += receivers[i]->state() == StreamState::failed ? 1 : 0; };
    receivers[i] = loop.transport().open_receiver(std::to_string(i), {{.on_change = count_failure}});
  }
  const std::unique_ptr<SendStream> sender = loop.transport().open_sender(loop.address(), "0", {});
  std::optional<Error> thrown;
  std::jthread([&] {
    allocations_left = 0;
    try {
      loop.run();
    } catch (const Error& error) {
      thrown = error;
    }
  }).join();
  ASSERT_TRUE(thrown);
  EXPECT_EQ(thrown->code(), ErrorCode::system);
  EXPECT_EQ(told, 2);
  EXPECT_THAT(sender->status().error.value().what(), testing::HasSubstr("out of memory"));
}

INSTANTIATE_TEST_SUITE_P(OnceOrForGood, FailedAllocation, testing::Bool());

}  // namespace
}  // namespace taketurns
