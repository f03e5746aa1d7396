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
  job.groups[1]->barrier();
  sum(*job.groups[1], data[1]);
  job.groups[1]->barrier().wait(20s);
  last.wait();
  EXPECT_THAT(data, testing::Each(ElementsAre(2)));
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

}  // namespace
}  // namespace taketurns
