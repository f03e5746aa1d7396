#include <algorithm>
#include <atomic>
#include <cmath>
#include <future>
#include <span>
#include <thread>
#include <vector>

#include "capi/owned.h"
#include "support/temporary_folder.h"

namespace {

using testing::HasSubstr;

constexpr taketurns_wait kPatient{.timeout = 120};
constexpr taketurns_wait kBrief{.timeout = 0.02};

std::string text_of(taketurns_message& message) {
  std::string text(static_cast<const char*>(message.bytes), message.size);
  taketurns_message_release(&message);
  return text;
}

class CStreams : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(taketurns_key_generate(&key_));
    const std::string here_state = folder_.path() / "here";
    const std::string there_state = folder_.path() / "there";
    taketurns_endpoint_options options{.key = &key_, .listen = "127.0.0.1:0", .state_folder = here_state.c_str()};
    ASSERT_OK(taketurns_endpoint_open(&options, &here_));
    options.state_folder = there_state.c_str();
    ASSERT_OK(taketurns_endpoint_open(&options, &there_));
    ASSERT_OK(taketurns_endpoint_address(there_, address_));
  }

  void open(const taketurns_stream_options& options = {}) {
    sender_.reset();
    receiver_.reset();
    ASSERT_OK(taketurns_sender_open(here_, address_, "data", &options, &sender_));
    ASSERT_OK(taketurns_receiver_open(there_, "data", &options, &receiver_));
  }

  void deliver(const std::string& text) {
    ASSERT_OK(taketurns_sender_send(sender_, text.data(), text.size(), kPatient));
    ASSERT_OK(taketurns_receiver_receive(receiver_, kPatient, &message_));
    EXPECT_EQ(text_of(message_), text);
    ASSERT_OK(taketurns_receiver_commit(receiver_, message_.end, kPatient));
    ASSERT_OK(taketurns_sender_flush(sender_, kPatient));
  }

  taketurns::TemporaryFolder folder_;
  taketurns_key key_{};
  char address_[TAKETURNS_ADDRESS_SIZE] = {};
  taketurns_message message_{};
  std::atomic<int> releases_ = 0;
  Owned<taketurns_endpoint, taketurns_endpoint_free> here_, there_;
  Owned<taketurns_sender, taketurns_sender_free> sender_;
  Owned<taketurns_receiver, taketurns_receiver_free> receiver_;
};

TEST_F(CStreams, TryCallsAndASelectorCarryMessagesWithoutBlocking) {
  open({.queue_limit = 1});
  Owned<taketurns_selector, taketurns_selector_free> selector;
  ASSERT_OK(taketurns_selector_new(&selector));
  const auto ready = [&](taketurns_wait wait) {
    uint64_t token = 0;
    size_t count = 0;
    EXPECT_EQ(taketurns_selector_wait(selector, &token, 1, wait, &count), TAKETURNS_OK);
    return count == 1 ? token : 0;
  };
  const auto release = [](void* count) { ++*static_cast<std::atomic<int>*>(count); };
  EXPECT_THAT(taketurns_receiver_try_receive(receiver_, &message_), FailsWith(TAKETURNS_WOULD_BLOCK, "would block"));
  ASSERT_OK(taketurns_selector_watch_receive(selector, receiver_, 1));
  EXPECT_EQ(ready(kBrief), 0);

  ASSERT_OK(taketurns_sender_try_send(sender_, "one", 3));
  EXPECT_EQ(taketurns_sender_try_lend(sender_, "two", 3, release, &releases_), TAKETURNS_WOULD_BLOCK);
  EXPECT_EQ(releases_, 0);
  ASSERT_OK(taketurns_selector_watch_send(selector, sender_, 3, 2));
  EXPECT_EQ(ready(kPatient), 1);
  ASSERT_OK(taketurns_receiver_try_receive(receiver_, &message_));
  EXPECT_EQ(text_of(message_), "one");
  EXPECT_EQ(ready(kPatient), 2);
  ASSERT_OK(taketurns_sender_try_lend(sender_, "two", 3, release, &releases_));

  taketurns_cursor end{};
  ASSERT_OK(taketurns_sender_start_finish(sender_, &end));
  EXPECT_EQ(taketurns_sender_try_wait_acknowledged(sender_, end), TAKETURNS_WOULD_BLOCK);
  ASSERT_OK(taketurns_selector_watch_acknowledged(selector, sender_, end, 2));
  while (!message_.end.ended) {
    ASSERT_EQ(ready(kPatient), 1);
    ASSERT_OK(taketurns_receiver_try_receive(receiver_, &message_));
    taketurns_message_release(&message_);
  }
  ASSERT_OK(taketurns_selector_unwatch(selector, 1));
  ASSERT_OK(taketurns_receiver_commit(receiver_, message_.end, kPatient));
  EXPECT_EQ(ready(kPatient), 2);
  ASSERT_OK(taketurns_sender_try_wait_acknowledged(sender_, end));
  EXPECT_EQ(releases_, 1);

  // With room for one token, each watch that is ready is still returned in time.
  ASSERT_OK(taketurns_selector_watch_commit(selector, receiver_, message_.end, 3));
  EXPECT_THAT((std::vector{ready(kBrief), ready(kBrief)}), testing::UnorderedElementsAre(2, 3));
}

TEST_F(CStreams, TheLogHookAndTheEventsNameAFailure) {
  std::vector<std::string> logged;
  std::vector<std::string> kept;
  const auto collect = [](const taketurns_event* event, void* lines) {
    static_cast<std::vector<std::string>*>(lines)->push_back(std::string(event->kind) + ": " + event->message);
  };
  const taketurns_endpoint_options options{.key = &key_, .log = collect, .log_context = &logged};
  here_.reset();
  ASSERT_OK(taketurns_endpoint_open(&options, &here_));
  open();
  deliver("hello");
  ASSERT_OK(taketurns_sender_abort(sender_, "enough"));
  ASSERT_OK(taketurns_endpoint_events(here_, 0, collect, &kept));
  here_.reset();
  const auto failure = testing::MatchesRegex("stream: failed with aborted.*enough");
  EXPECT_THAT(logged, testing::Contains(failure));
  EXPECT_THAT(kept, testing::Contains(failure));
  EXPECT_THAT(logged, testing::Not(testing::Contains(HasSubstr("first session"))));
  EXPECT_THAT(kept, testing::Contains(HasSubstr("first session")));
}

TEST_F(CStreams, EveryStatisticCanBeFoundByName) {
  open();
  deliver("hello");
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_endpoint_statistics(there_, &statistics));
  EXPECT_EQ(taketurns_statistics_find(statistics, "bytes_received")->number, 5);
  EXPECT_STREQ(taketurns_statistics_find(statistics, "settings.policy")->text, "taketurns");
  EXPECT_STREQ(taketurns_statistics_find(statistics, "receivers[0].waiting.what")->text, "nothing");
  EXPECT_EQ(taketurns_statistics_find(statistics, "receivers[1].name"), nullptr);
  for (const taketurns_statistic& value : std::span(statistics->values, statistics->value_count)) {
    EXPECT_EQ(taketurns_statistics_find(statistics, value.name), &value);
  }
}

TEST_F(CStreams, ABurstBeginsWhereTheProgramSaysThatItComputes) {
  open();
  for (const char* bucket : {"hello", "again", "hi"}) {
    ASSERT_OK(taketurns_endpoint_set_computing(here_, true));
    deliver(bucket);
    ASSERT_OK(taketurns_endpoint_set_computing(here_, bucket[0] == 'h'));
  }
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_endpoint_statistics(here_, &statistics));
  EXPECT_EQ(taketurns_statistics_find(statistics, "bursts.expected_bytes")->number, 10);
  EXPECT_THAT(taketurns_group_endpoint_set_computing(nullptr, true), FailsWith(TAKETURNS_INVALID_ARGUMENT, "endpoint"));
}

TEST_F(CStreams, CarryMessagesAndAnExplicitEnd) {
  open();
  deliver("first");
  deliver(std::string(300'000, 'x'));
  auto finished = std::async([&] { return taketurns_sender_finish(sender_, kPatient); });
  ASSERT_OK(taketurns_receiver_receive(receiver_, kPatient, &message_));
  taketurns_message_release(&message_);
  EXPECT_TRUE(message_.end.ended);
  ASSERT_OK(taketurns_receiver_start_commit(receiver_, message_.end));
  EXPECT_EQ(finished.get(), TAKETURNS_OK);
  taketurns_cursor place;
  ASSERT_OK(taketurns_sender_acknowledged(sender_, &place));
  EXPECT_EQ(place.bytes, 300'005);
}

TEST_F(CStreams, ALentBufferIsReleasedOnceWhateverTheResult) {
  open({.posted_only = true});
  const auto release = [](void* count) { ++*static_cast<std::atomic<int>*>(count); };
  const std::string text(100'000, 'y');
  EXPECT_EQ(taketurns_sender_lend(sender_, text.data(), text.size(), release, &releases_, {.timeout = -1}),
            TAKETURNS_INVALID_ARGUMENT);
  EXPECT_EQ(releases_, 1);

  ASSERT_OK(taketurns_sender_lend(sender_, text.data(), text.size(), release, &releases_, kPatient));
  EXPECT_EQ(releases_, 1);
  std::string buffer(text.size(), '\0');
  ASSERT_OK(taketurns_receiver_receive_into(receiver_, buffer.data(), buffer.size(), kPatient, &message_));
  EXPECT_EQ(message_.bytes, buffer.data());
  EXPECT_EQ(text_of(message_), text);
  ASSERT_OK(taketurns_receiver_commit(receiver_, message_.end, kPatient));
  ASSERT_OK(taketurns_sender_flush(sender_, kPatient));
  EXPECT_EQ(releases_, 2);
}

TEST_F(CStreams, AStreamOutlivesADeadlineAndACancellation) {
  open();
  EXPECT_THAT(taketurns_receiver_receive(receiver_, kBrief, &message_), FailsWith(TAKETURNS_DEADLINE, "data"));
  Owned<taketurns_cancel, taketurns_cancel_free> cancel;
  ASSERT_OK(taketurns_cancel_new(&cancel));
  auto blocked = std::async([&] { return taketurns_receiver_receive(receiver_, {INFINITY, cancel}, &message_); });
  ASSERT_OK(taketurns_cancel_trigger(cancel));
  EXPECT_EQ(blocked.get(), TAKETURNS_CANCELLED);
  deliver("still here");
}

TEST_F(CStreams, AnAbortReachesThePeerAndItsStatistics) {
  open();
  deliver("hello");
  ASSERT_OK(taketurns_sender_abort(sender_, "out of data"));
  EXPECT_THAT(taketurns_receiver_receive(receiver_, kPatient, &message_), FailsWith(TAKETURNS_ABORTED, "out of data"));
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_endpoint_statistics(there_, &statistics));
  ASSERT_EQ(statistics->receiver_count, 1);
  EXPECT_STREQ(statistics->receivers[0].state, "failed");
  EXPECT_EQ(statistics->receivers[0].error, TAKETURNS_ABORTED);
  EXPECT_THAT(statistics->receivers[0].error_message, HasSubstr("out of data"));
}

// The sanitizers see any later use of the buffers.
TEST_F(CStreams, AFailedStreamHasLetGoOfItsBuffers) {
  for (int round = 0; round < 10; ++round) {
    open();
    deliver("hello");
    auto lent = std::make_unique<std::vector<char>>(32 << 20, 'x');
    std::vector<char> posted(lent->size());
    ASSERT_OK(taketurns_receiver_post(receiver_, posted.data(), posted.size()));
    ASSERT_OK(taketurns_sender_lend(sender_, lent->data(), lent->size(), nullptr, nullptr, kPatient));
    std::this_thread::sleep_for(std::chrono::milliseconds(round));
    ASSERT_OK(taketurns_receiver_abort(receiver_, "enough"));
    std::ranges::fill(posted, 'y');
    EXPECT_THAT(taketurns_sender_flush(sender_, kPatient), FailsWith(TAKETURNS_ABORTED, "enough"));
    lent.reset();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    EXPECT_EQ(std::ranges::count(posted, 'y'), posted.size());
  }
}

TEST_F(CStreams, ADurableStreamResumesWithItsDigest) {
  open({.durable = true, .at_least_once = true, .no_rivals = true});
  deliver("one");
  open({.durable = true, .at_least_once = true, .no_rivals = true});
  taketurns_cursor place;
  ASSERT_OK(taketurns_receiver_committed(receiver_, &place));
  uint64_t digest = 0;
  ASSERT_OK(taketurns_extend_digest(there_, "one", 3, &digest));
  EXPECT_EQ(place.messages, 1);
  EXPECT_EQ(place.digest, digest);
  EXPECT_EQ(taketurns_sender_send(sender_, "two", 3, kPatient), TAKETURNS_INVALID_ARGUMENT);
  ASSERT_OK(taketurns_sender_show_source(sender_, "one", 3, &(digest = 0)));
  EXPECT_EQ(place.digest, digest);
  deliver("two");
  EXPECT_EQ(message_.end.messages, 2);
}

TEST_F(CStreams, ADurableStreamResumesUnreadOnlyWithItsVersion) {
  const taketurns_stream_options silent{.durable = true, .no_rivals = true};
  EXPECT_EQ(taketurns_receiver_open(there_, "data", &silent, &receiver_), TAKETURNS_INVALID_ARGUMENT);
  for (const char* text : {"one", "two"}) {
    open({.durable = true, .source_version = "run 7", .at_least_once = true, .no_rivals = true});
    deliver(text);
  }
  open({.durable = true, .source_version = "run 8", .at_least_once = true, .no_rivals = true});
  EXPECT_EQ(taketurns_sender_send(sender_, "three", 5, kPatient), TAKETURNS_DIVERGED);
}

TEST_F(CStreams, ASeekRequestIsAResultOfItsOwn) {
  open({.durable = true, .seekable = true, .no_rivals = true});
  deliver("one");
  const taketurns_cursor start{};
  receiver_.reset();
  const taketurns_stream_options forgetful{.durable = true, .seekable = true, .resume_from = &start, .no_rivals = true};
  ASSERT_OK(taketurns_sender_send(sender_, "two", 3, kPatient));
  ASSERT_OK(taketurns_receiver_open(there_, "data", &forgetful, &receiver_));
  ASSERT_EQ(taketurns_sender_flush(sender_, kPatient), TAKETURNS_SEEK_REQUESTED) << taketurns_last_error();
  taketurns_cursor place;
  ASSERT_OK(taketurns_sender_seek_request(sender_, &place));
  EXPECT_EQ(place.bytes, 0);
  ASSERT_OK(taketurns_sender_seek(sender_, place));
  deliver("one");
}

TEST_F(CStreams, StatisticsComeAsFieldsAndAsPrometheusText) {
  open();
  deliver(std::string(50'000, 'z'));
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_endpoint_statistics(here_, &statistics));
  ASSERT_EQ(statistics->flow_count, 1);
  EXPECT_STREQ(statistics->flows[0].peer, address_);
  EXPECT_GE(statistics->flows[0].bytes_sent, 50'000);
  const char* const labels[] = {"job", "gpt", nullptr};
  char* text = nullptr;
  ASSERT_OK(taketurns_statistics_prometheus(statistics, labels, &text));
  EXPECT_THAT(text, HasSubstr("job=\"gpt\""));
  free(text);
}

TEST_F(CStreams, StreamsOutliveTheirEndpointAsClosed) {
  open();
  here_.reset();
  EXPECT_EQ(taketurns_sender_send(sender_, "x", 1, kPatient), TAKETURNS_CANCELLED);
}

TEST_F(CStreams, BadArgumentsAreNamedAndLoseNothing) {
  open();
  const auto refused = [](const char* words) { return FailsWith(TAKETURNS_INVALID_ARGUMENT, words); };
  Owned<taketurns_endpoint, taketurns_endpoint_free> endpoint;
  taketurns_endpoint_options options{};
  EXPECT_THAT(taketurns_endpoint_open(&options, &endpoint), refused("key"));
  options = {.key = &key_, .listen = "127.0.0.1:0", .policy = "rude"};
  EXPECT_THAT(taketurns_endpoint_open(&options, &endpoint), refused("rude"));
  EXPECT_THAT(taketurns_sender_send(sender_, nullptr, 5, kPatient), refused("buffer"));
  EXPECT_THAT(taketurns_sender_send(nullptr, "x", 1, kPatient), refused("stream"));
  EXPECT_THAT(taketurns_sender_flush(sender_, {.timeout = NAN}), refused("timeout"));

  ASSERT_OK(taketurns_sender_send(sender_, "kept", 4, kPatient));
  EXPECT_THAT(taketurns_receiver_receive(receiver_, kPatient, nullptr), refused("NULL"));
  ASSERT_OK(taketurns_receiver_receive(receiver_, kPatient, &message_));
  EXPECT_EQ(text_of(message_), "kept");
}

TEST_F(CStreams, TellAFirstAttemptFromNone) {
  taketurns_stream_options options{.durable = true, .at_least_once = true, .receiver_name = "rank-1"};
  taketurns_sender* sender = nullptr;
  EXPECT_THAT(taketurns_sender_open(here_, address_, "other", &options, &sender),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "`counts_attempts`"));
  options.counts_attempts = true;
  open(options);
  deliver("first");
}

TEST_F(CStreams, TakeTheirAttemptsFromAFolderAndOnlyTheNamedReceiver) {
  const std::string shared = folder_.path();
  const taketurns_cursor start{};
  taketurns_stream_options options{.durable = true, .resume_from = &start};
  options.attempts_folder = shared.c_str();
  options.receiver_name = "rank-1";
  open(options);
  deliver("first");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(shared), {}), 4) << "each end has two folders";

  sender_.reset();
  options.receiver_name = "rank-2";
  options.timeout = 2;
  EXPECT_THAT(taketurns_sender_open(here_, address_, "data", &options, &sender_),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "another `receiver_name`"));
  const std::string state = folder_.path() / "other";
  const taketurns_endpoint_options elsewhere{.key = &key_, .listen = "127.0.0.1:0", .state_folder = state.c_str()};
  here_.reset();
  ASSERT_OK(taketurns_endpoint_open(&elsewhere, &here_));
  ASSERT_OK(taketurns_sender_open(here_, address_, "data", &options, &sender_));
  ASSERT_OK(taketurns_sender_send(sender_, "first", 5, kPatient));
  EXPECT_EQ(taketurns_sender_flush(sender_, kPatient), TAKETURNS_PEER_SILENT);
}

}  // namespace
