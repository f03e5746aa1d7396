// Fails each allocation in turn, on the library's threads and in the application's calls.
#include <gmock/gmock.h>

#include <thread>

#include "base/despite_exceptions.h"
#include "runtime/endpoint_pair.h"
#include "stream/burst_account.h"
#include "support/failing_allocations.h"
#include "taketurns/selector.h"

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
    Sender sender = left.open_sender(right.address(), "stream", {{.durable = true, .no_rivals = true}});
    Receiver receiver = right.open_receiver("stream", {{.durable = true, .no_rivals = true, .at_least_once = true}});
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

/// Lets this thread's allocations fail during `call`. Returns false if it threw.
bool succeeds(const auto& call) {
  is_test_thread = false;
  const bool succeeded = despite_exceptions(call);
  is_test_thread = true;
  return succeeded;
}

/// Two endpoints that pass numbered messages. Each call that throws is repeated, unless a stream has failed.
class Transfer {
 public:
  explicit Transfer(bool is_durable, bool shares_memory) : durable_(is_durable), shares_memory_(shares_memory) {
    for (const size_t size : {16, 40'000, 16, 0, 200'000, 16})
      messages_.push_back(random_bytes(size, messages_.size()));
  }
  ~Transfer() {
    succeeds([this] {
      selector_.reset();
      sender_.reset();
      receiver_.reset();
      left_.reset();
      right_.reset();
    });
  }

  /// Returns once all is delivered, or a failure shows.
  void run() {
    const Time deadline = std::chrono::steady_clock::now() + 20s;
    if (!open()) return;
    while (sender_->status().state != StreamState::failed && !is_over(receiver_->status().state)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "it neither moves nor fails";
      send();
      receive();
    }
    if (receiver_->status().state == StreamState::finished) {
      EXPECT_EQ(received_, messages_.size() + 1);
    }
  }

 private:
  bool open() {
    const auto options = [this](const std::string& end) {
      return EndpointOptions{.listen = loopback(),
                             .key = key_,
                             .settings = {.shared_memory = shares_memory_},
                             .state_folder = durable_ ? folder_ / end : "",
                             .lanes = 1,
                             .log = {[](const LogEvent&) {}, LogLevel::debug}};
    };
    const int64_t left = allocations_left.exchange(-1);
    left_.emplace(options("left"));
    right_.emplace(options("right"));
    allocations_left = left;
    const auto twice = [](const auto& call) { return succeeds(call) || succeeds(call); };
    return twice([this] {
             sender_ = left_->open_sender(right_->address(), "s", {{.durable = durable_, .no_rivals = true}});
           }) &&
           twice([this] {
             receiver_ = right_->open_receiver(
                 "s", {{.durable = durable_, .no_rivals = true, .on_change = [] {}, .at_least_once = true}});
           }) &&
           twice([this] { selector_.emplace().watch_acknowledged(*sender_, {.messages = 1}, 0); });
  }

  void send() {
    if (sent_ == messages_.size()) {
      succeeds([this] { sender_->finish(100us); });
      return;
    }
    const Payload owned = Payload::copy_of(messages_[sent_]);
    if (succeeds([&] { sent_ % 2 == 0 ? sender_->send(owned, 0s) : sender_->send(messages_[sent_], 0s); })) ++sent_;
  }

  void receive() {
    if (uncommitted_ && succeeds([this] { receiver_->start_commit(*uncommitted_); })) uncommitted_.reset();
    ByteVector buffer(200'000);
    Message message;
    const auto take = [&] {
      message = received_ % 2 == 0 ? receiver_->receive_into(buffer, 100us) : receiver_->receive(100us);
    };
    if (received_ > messages_.size() || !succeeds(take)) return;
    ASSERT_EQ(message.end.ended, received_ == messages_.size());
    ASSERT_TRUE(message.end.ended || to_vector(message.payload.bytes) == messages_[received_]) << received_;
    uncommitted_ = message.end;
    ++received_;
  }

  const bool durable_;
  const bool shares_memory_;
  const TemporaryFolder folder_;
  const Key key_ = Key::generate();
  std::vector<ByteVector> messages_;
  size_t sent_ = 0;
  size_t received_ = 0;
  std::optional<Cursor> uncommitted_;
  std::optional<Endpoint> left_;
  std::optional<Endpoint> right_;
  std::optional<Sender> sender_;
  std::optional<Receiver> receiver_;
  std::optional<Selector> selector_;
};

/// Repeats `run`, in which one more allocation succeeds each time, until it needs no more.
void fail_each_allocation(const std::function<void()>& run) {
  int64_t skipped = 0;
  for (bool has_failed = true; has_failed && skipped < 1000 && !testing::Test::HasFailure(); ++skipped) {
    SCOPED_TRACE(skipped);
    allocations_left = skipped;
    run();
    has_failed = allocations_left.exchange(-1) <= 0;
  }
  EXPECT_GT(skipped, 10);
}

TEST_P(FailedAllocation, NeverSkipsOrDoublesAMessage) {
  fail_each_allocation([] { Transfer(false, false).run(); });
}

TEST_P(FailedAllocation, NeverSkipsOrDoublesAMessageInSharedMemory) {
  fail_each_allocation([] { Transfer(false, true).run(); });
}

TEST_P(FailedAllocation, NeverSkipsOrDoublesADurableMessage) {
  fail_each_allocation([] { Transfer(true, false).run(); });
}

TEST_P(FailedAllocation, NeverAbortsWhileAnEndpointOpensOrCloses) {
  const EndpointOptions options{.listen = loopback(), .key = Key::generate(), .settings = {.shared_memory = true}};
  fail_each_allocation([&] { succeeds([&] { const Endpoint endpoint(options); }); });
}

TEST_P(FailedAllocation, LeavesAnEventLoopAbleToCarryNewStreams) {
  const ByteVector message = random_bytes(200'000);
  fail_each_allocation([&] {
    const int64_t skipped = allocations_left.exchange(-1);
    const Key key = Key::generate();
    EventLoop from({.listen = loopback(), .key = key, .lanes = 1});
    EventLoop to({.listen = loopback(), .key = key, .lanes = 1});
    const auto carry = [&](const char* name) {
      const std::unique_ptr<SendStream> sender = from.transport().open_sender(to.address(), name, {{.timeout = 10s}});
      const std::unique_ptr<ReceiveStream> receiver = to.transport().open_receiver(name, {{.timeout = 10s}});
      sender->send({message});
      sender->finish();
      const Time deadline = std::chrono::steady_clock::now() + 20s;
      while (!is_over(sender->state()) && std::chrono::steady_clock::now() < deadline) {
        from.poll();
        to.poll();
        while (const std::optional<Message> next = receiver->receive()) receiver->commit(next->end);
      }
      return sender->state();
    };
    allocations_left = skipped;
    succeeds([&] { carry("first"); });
    EXPECT_EQ(carry("second"), StreamState::finished);
  });
}

INSTANTIATE_TEST_SUITE_P(OnceOrForGood, FailedAllocation, testing::Bool());

// The tracker allocates only after a pause, so the tests above seldom meet this.
TEST(BurstAccountWithoutMemory, CountsWhatTheTrackerCounts) {
  is_test_thread = true;
  SharedBursts tracker(Settings{}, 1);
  BurstPart part;
  BurstAccount account(tracker, part);
  int failures = 0;
  Time now;
  for (int burst = 0; burst < 50; ++burst) {
    for (const BurstAccount::Reading reading : {BurstAccount::Reading{Bytes(1000)}, {Bytes(), Bytes(1000)}}) {
      now += 100ms;
      is_test_thread = false;
      allocations_left = 0;
      failures += despite_exceptions([&] { account.update(reading, now); }) ? 0 : 1;
      allocations_left = -1;
      is_test_thread = true;
      ASSERT_EQ(part.backlog, account.counted());
    }
  }
  EXPECT_GT(failures, 0);
}

}  // namespace
}  // namespace taketurns
