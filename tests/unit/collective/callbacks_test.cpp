// When callbacks run, and where the collectives that they start come in a group's order.
#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <thread>

#include "collective/local_job.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

using Callbacks = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Callbacks);

Operation sum(Group& group, Numbers& data) { return group.all_reduce(bytes(data), DataType::int32); }

TEST_P(Callbacks, ACollectiveIsDoneOnlyAfterEarlierOnes) {
  for (const int size : {1, 2}) {
    LocalJob job(GetParam(), size, 2);
    std::vector<Numbers> inputs = job.patterns(4'000'000);
    std::vector outputs(size, Numbers(4'000'000 * size));
    std::vector<Numbers> small = job.patterns(1);
    const auto large = job.start([&](Group& group, int rank) {
      return group.all_gather(bytes(inputs[rank]), split_evenly(bytes(outputs[rank]), size));
    });
    const auto last = job.start([&](Group& group, int rank) { return sum(group, small[rank]); });
    for (int rank = 0; rank < size; ++rank) {
      last[rank].wait();
      EXPECT_TRUE(large[rank].done());
      large[rank].wait();
    }
  }
}

// Rank 0 makes its second call before the callback runs, and rank 1 after.
TEST_P(Callbacks, TheirCallsComeBeforeThoseMadeAfterTheyWereAttached) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> inner(2, {1});
  std::vector<Numbers> innermost(2, {10});
  std::vector<Numbers> outer(2, {100});
  job.run([&](Group& group, int rank) {
    const Operation first = group.barrier();
    if (rank == 1) first.wait();
    first.on_done([&, rank] { sum(group, inner[rank]).on_done([&, rank] { sum(group, innermost[rank]); }); });
    if (rank == 1) std::this_thread::sleep_for(20ms);
    return sum(group, outer[rank]);
  });
  job.run([](Group& group, int) { return group.barrier(); });
  EXPECT_THAT(inner, testing::Each(ElementsAre(2)));
  EXPECT_THAT(innermost, testing::Each(ElementsAre(20)));
  EXPECT_THAT(outer, testing::Each(ElementsAre(200)));
}

TEST_P(Callbacks, TheirCallsKeepTheOrderInWhichTheyWereAttached) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> ones(2, {1});
  std::vector<Numbers> tens(2, {10});
  job.run([&](Group& group, int rank) {
    const Operation first = group.barrier();
    const Operation second = group.barrier();
    if (rank == 1) second.wait();
    second.on_done([&, rank] { sum(group, tens[rank]); });
    first.on_done([&, rank] { sum(group, ones[rank]); });
    return group.barrier();
  });
  EXPECT_THAT(ones, testing::Each(ElementsAre(2)));
  EXPECT_THAT(tens, testing::Each(ElementsAre(20)));
}

TEST_P(Callbacks, MayAttachAnotherToACollectiveThatWaitsForThem) {
  LocalJob job(GetParam(), 2);
  Group& group = *job.groups[0];
  std::vector<Numbers> data(2, {1});
  std::optional<Operation> later;
  std::promise<void> later_is_set;
  group.barrier().on_done([&] {
    later_is_set.get_future().wait();
    later->on_done([&] { sum(group, data[0]); });
  });
  later = group.barrier();
  later_is_set.set_value();
  const Operation last = group.barrier();
  job.groups[1]->barrier();
  job.groups[1]->barrier().on_done([&] { sum(*job.groups[1], data[1]); });
  job.groups[1]->barrier().wait(20s);
  last.wait();
  EXPECT_THAT(data, testing::Each(ElementsAre(2)));
}

// Both ranks call the plain sum first, but rank 0 has kept a place before it.
TEST_P(Callbacks, TheirCallsAreNeverPairedWithPlainOnes) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> ones(2, {1});
  std::vector<Numbers> tens(2, {10});
  job.groups[0]->barrier().on_done([&] { sum(*job.groups[0], tens[0]); });
  const Operation first = sum(*job.groups[0], ones[0]);
  job.groups[1]->barrier();
  for (const Operation& each : {first, sum(*job.groups[1], ones[1]), sum(*job.groups[1], tens[1])})
    EXPECT_THAT([&] { each.wait(); }, throws_error(ErrorCode::incompatible, "in a callback, but rank 1 did not"));
  EXPECT_THAT(ones, testing::Each(ElementsAre(1)));
  EXPECT_THAT(tens, testing::Each(ElementsAre(10)));
}

TEST_P(Callbacks, CallsWithDifferentLabelsFailAndTakeNoData) {
  for (const size_t count : {1, 1'000'000}) {
    LocalJob job(GetParam(), 2);
    std::vector<Numbers> data = job.patterns(count);
    EXPECT_THAT([&] { job.groups[0]->set_label(std::string(64, 'x')); },
                throws_error(ErrorCode::invalid_argument, "63 bytes"));
    job.run([](Group& group, int) {
      group.set_label(std::string(63, 'x'));
      return group.barrier();
    });
    job.groups[1]->set_label("loss");
    for (const Operation& each : job.start([&](Group&group, int rank) { return sum(group, data[rank]); }))
      EXPECT_THAT([&] { each.wait(); }, throws_error(ErrorCode::incompatible, "the label \"loss\""));
    EXPECT_TRUE(data == job.patterns(count));
  }
}

TEST_P(Callbacks, HaveRunBeforeTheOperationIsDone) {
  LocalJob job(GetParam(), 2);
  const Operation barrier = job.groups[0]->barrier();
  std::promise<void> began;
  std::atomic<bool> ended = false;
  barrier.on_done([&] {
    EXPECT_TRUE(barrier.done());
    began.set_value();
    std::this_thread::sleep_for(50ms);
    ended = true;
  });
  job.groups[1]->barrier();
  began.get_future().wait();
  barrier.wait();
  EXPECT_TRUE(ended);
}

TEST_P(Callbacks, ThatAreDueIncludeThoseBehindAnEarlierCollectives) {
  LocalJob job(GetParam(), 2);
  std::promise<void> has_message;
  std::atomic<int> ended = 0;
  job.groups[0]->barrier().notify([&] {
    has_message.get_future().wait();
    std::this_thread::sleep_for(50ms);
  });
  for (int count = 0; count < 2; ++count)
    job.groups[0]->barrier().notify([&] { std::this_thread::sleep_for(20ms), ++ended; });
  job.groups[0]->barrier();  // Rank 1 can pass this only once the others have ended on rank 0.
  for (int count = 0; count < 4; ++count) job.groups[1]->barrier().wait();
  job.groups[1]->send({}, 0);
  const Operation message = job.groups[0]->receive({}, 1);
  message.wait();
  has_message.set_value();
  message.await_due_callbacks();
  EXPECT_EQ(ended, 2);
}

TEST_P(Callbacks, MayUseAGroupThatIsBeingDestroyed) {
  LocalJob job(GetParam(), 2);
  job.run([](Group& each, int) { return each.barrier(); });
  Group& group = *job.groups[0];
  std::vector<ErrorCode> codes;
  std::function<void()> again = [&] {
    group.abort("no more");
    group.set_timeout(1s);
    const Operation next = group.barrier();
    next.on_done([&, next] {
      codes.push_back(next.error().value().code());
      if (codes.size() < 5) again();
    });
  };
  group.barrier().on_done(again);
  job.groups[0].reset();
  EXPECT_EQ(codes, std::vector(5, ErrorCode::cancelled));
}

TEST_P(Callbacks, MayOwnTheirGroupAndItsEndpoint) {
  LocalJob job(GetParam(), 2);
  const Operation barrier = job.groups[0]->barrier();
  const Operation later = job.groups[0]->barrier();
  std::atomic<bool> later_was_called = false;
  later.notify([&] { later_was_called = true; });
  barrier.on_done([group = std::shared_ptr(std::move(job.groups[0]))] {});
  job.endpoints.clear();
  job.groups[1]->barrier();
  barrier.wait();
  EXPECT_THAT([&] { later.wait(); }, throws_error(ErrorCode::cancelled));
  EXPECT_TRUE(later_was_called);
}

TEST_P(Callbacks, DoNotHoldUpTheirEndpoint) {
  LocalJob job(GetParam(), 2);
  Group first(job.endpoints[0], {0, job.members, "other"});
  Group second(job.endpoints[1], {1, job.members, "other"});
  std::promise<void> began;
  std::promise<void> released;
  const Operation blocked = job.groups[0]->barrier();
  blocked.on_done([&] {
    began.set_value();
    EXPECT_EQ(released.get_future().wait_for(20s), std::future_status::ready);
  });
  job.groups[1]->barrier();
  began.get_future().wait();
  second.barrier();
  first.barrier().wait();
  released.set_value();
  blocked.wait();
}

TEST_P(Callbacks, MayWakeAThreadThatReadsTheOutcome) {
  LocalJob job(GetParam(), 2);
  const Operation barrier = job.groups[0]->barrier();
  std::promise<void> began;
  std::promise<void> read;
  barrier.on_done([&] {
    began.set_value();
    read.get_future().wait();
  });
  job.groups[1]->abort("bad input");
  began.get_future().wait();
  EXPECT_TRUE(barrier.error());
  read.set_value();
  EXPECT_TRUE(barrier.wait_for(kForever));
}

TEST_P(Callbacks, DoNotNest) {
  LocalJob job(GetParam(), 2);
  bool has_returned = false;
  Group own(job.endpoints[0], {0, {job.members[0]}, "own"});
  const Operation barrier = job.groups[0]->barrier();
  barrier.on_done({own}, [&] {
    own.barrier().on_done([&] { EXPECT_TRUE(has_returned); });
    has_returned = true;
  });
  job.groups[1]->barrier();
  barrier.wait();
}

TEST_P(Callbacks, CannotWaitAndTryingUsesUpNoTimeout) {
  LocalJob job(GetParam(), 2);
  job.groups[0]->set_timeout(2s);
  const Operation spare = job.groups[0]->receive({}, 1);
  const Operation barrier = job.groups[0]->barrier();
  barrier.on_done([&] { EXPECT_THAT([&] { spare.wait(); }, throws_error(ErrorCode::invalid_argument, "callback")); });
  job.groups[1]->barrier();
  barrier.wait();
  EXPECT_FALSE(spare.wait_for(2500ms, Operation::Counted::no));
}

TEST_P(Callbacks, OrPollsCountAsWaitingForAMessage) {
  for (const bool polls : {false, true}) {
    LocalJob job(GetParam(), 2);
    job.run([](Group& group, int) { return group.barrier(); });
    job.groups[0]->set_timeout(1s);
    const Operation receive = job.groups[0]->receive({}, 1);
    if (!polls) receive.on_done([] {});
    for (int poll = 0; polls && poll < 6000 && !receive.done(); ++poll) std::this_thread::sleep_for(10ms);
    ASSERT_TRUE(receive.wait_for(polls ? 0s : 20s, Operation::Counted::no));
    EXPECT_EQ(receive.error().value().code(), ErrorCode::deadline);
  }
}

TEST_P(Callbacks, APollBetweenStepsIsNoWait) {
  LocalJob job(GetParam(), 2);
  job.run([](Group& group, int) { return group.barrier(); });
  job.groups[0]->set_timeout(2s);
  const Operation stop = job.groups[0]->receive({}, 1);
  for (int step = 0; step < 25; ++step) {
    ASSERT_FALSE(stop.done());
    std::this_thread::sleep_for(100ms);
    job.run([](Group& group, int) { return group.barrier(); });
  }
}

}  // namespace
}  // namespace taketurns
