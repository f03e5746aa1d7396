#include <thread>

#include "collective/local_job.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

using Holding = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Holding);

void hold(const Operation& operation, Duration limit = kForever) {
  while (!operation.hold(limit)) std::this_thread::sleep_for(10ms);
}

TEST_P(Holding, KeepsTheBuffersWhileTheOtherRanksFinish) {
  LocalJob job(GetParam(), 3);
  for (const size_t count : {10, 1'500'000}) {  // The first is called before the join has ended.
    std::vector<Numbers> values = job.patterns(count);
    std::vector<Numbers> gathered(9, Numbers(count));
    const Numbers sum = sum_of(values);
    const auto start = [&](int rank) {
      job.groups[rank]->all_reduce(bytes(values[rank]), DataType::int32);
      std::vector<Output> outputs(3);
      for (int block = 0; block < 3; ++block) outputs[block] = bytes(gathered[3 * rank + block]);
      return job.groups[rank]->all_gather(bytes(values[rank]), outputs);
    };
    const Operation held = start(0);
    const Operation punctual = start(1);
    hold(held);
    start(2).wait();
    punctual.wait();
    EXPECT_FALSE(held.done());
    EXPECT_TRUE(values[0] == pattern(0, count));
    EXPECT_TRUE(gathered[0] == Numbers(count));
    held.release();
    held.wait();
    for (const Numbers& block : gathered) EXPECT_TRUE(block == sum);
    EXPECT_TRUE(values[0] == sum);
  }
}

TEST_P(Holding, AReleaseAtAnyMomentLeavesTheRightResults) {
  LocalJob job(GetParam(), 3, 2);
  for (const Duration time : {0ms, 100ms, 200ms, 205ms, 215ms, 300ms}) {
    std::vector<Numbers> values = job.patterns(3'000'000);
    const Numbers sent = pattern(7, 3'000'000);
    Numbers received(sent.size());
    const Numbers sum = sum_of(values);
    std::vector<Operation> operations =
        job.start([&](Group& group, int rank) { return group.all_reduce(bytes(values[rank]), DataType::int32); });
    operations.push_back(job.groups[1]->send(std::as_bytes(std::span(sent)), 0));
    operations.push_back(job.groups[0]->receive(bytes(received), 1));
    for (int again = 0; again < 2; ++again) {
      for (const Operation& held : {operations.front(), operations.back()}) hold(held);
      const std::pair before(values[0], received);
      std::this_thread::sleep_for(time);
      EXPECT_TRUE(values[0] == before.first && received == before.second);
      for (const Operation& held : {operations.front(), operations.back()}) held.release();
    }
    for (const Operation& operation : operations) operation.wait();
    EXPECT_TRUE(values == std::vector(3, sum));
    EXPECT_TRUE(received == sent);
  }
}

TEST_P(Holding, LosesNoBlockThatHadArrivedBeforeTheCall) {
  using Call = std::function<Operation(Group&, Numbers & own, std::vector<Numbers> & all)>;
  const std::vector<Call> calls{
      [](Group& group, auto& own, auto& all) { return group.all_gather(bytes(own), blocks<Output>(all)); },
      [](Group& group, auto& own, auto& all) {
        return group.gather(bytes(own), group.rank() == 1 ? blocks<Output>(all) : std::vector<Output>(), 1);
      },
      [](Group& group, auto& own, auto& all) {
        return group.all_to_all(std::vector<Input>(3, bytes(own)), blocks<Output>(all));
      },
      [](Group& group, auto& own, auto& all) {
        return group.scatter(std::vector<Input>(group.rank() == 0 ? 3 : 0, bytes(own)), bytes(all[0]), 0);
      },
      [](Group& group, auto& own, auto& all) { return group.broadcast(bytes(group.rank() == 0 ? own : all[0]), 0); }};
  LocalJob job(GetParam(), 3);
  std::vector<Numbers> inputs = job.patterns(20'000);
  for (const Call& call : calls) {
    std::vector expected(3, std::vector(3, Numbers(20'000)));
    std::vector results = expected;
    job.run([&](Group& group, int rank) { return call(group, inputs[rank], expected[rank]); });
    const auto start = [&](int rank) { return call(*job.groups[rank], inputs[rank], results[rank]); };
    const Operation early = start(0);
    std::this_thread::sleep_for(100ms);
    const Operation held = start(1);
    hold(held);
    std::this_thread::sleep_for(300ms);
    start(2).wait();
    early.wait();
    held.release();
    held.wait();
    EXPECT_TRUE(results == expected) << &call - calls.data();
  }
}

TEST_P(Holding, LetsThroughOnlyWhatAnotherThreadAsksFor) {
  LocalJob job(GetParam(), 2);
  for (const bool polls : {false, true}) {
    std::vector<Numbers> early = job.patterns(100'000);
    std::vector<Numbers> late = job.patterns(100'000);
    const Numbers sum = sum_of(early);
    const Operation asked = job.groups[0]->all_reduce(bytes(early[0]), DataType::int32);
    const Operation held = job.groups[0]->all_reduce(bytes(late[0]), DataType::int32);
    hold(held);
    job.groups[1]->all_reduce(bytes(early[1]), DataType::int32);
    job.groups[1]->all_reduce(bytes(late[1]), DataType::int32).wait();
    std::jthread([&] {
      for (int step = 0; step < 2000 && !(polls ? asked.done() : asked.wait_for(5ms)); ++step)
        std::this_thread::sleep_for(5ms);
    }).join();
    EXPECT_TRUE(asked.done() && early[0] == sum);
    EXPECT_TRUE(late[0] == pattern(0, 100'000));
    held.release();
    held.wait();
    EXPECT_TRUE(late[0] == sum);
  }
}

TEST_P(Holding, KeepsTheBuffersAlsoWhileAnEarlierCopyIsInUse) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> values = job.patterns(100'000);
  const Numbers twice = sum_of(std::vector(2, sum_of(values)));
  const auto start = [&](int rank) { return job.groups[rank]->all_reduce(bytes(values[rank]), DataType::int32); };
  std::optional<Operation> held;
  for (int call = 0; call < 2; ++call) {  // The second call ends the first hold.
    hold(held.emplace(start(0)));
    std::this_thread::sleep_for(500ms);
  }
  start(1);
  start(1).wait();
  EXPECT_TRUE(values[0] == pattern(0, 100'000));
  held->release();
  held->wait();
  EXPECT_TRUE(values == std::vector(2, twice));
}

TEST_P(Holding, FailsTheGroupAtItsLimitAndLeavesTheBuffer) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> values = job.patterns(100'000);
  const Operation held = job.groups[0]->all_reduce(bytes(values[0]), DataType::int32);
  hold(held, 300ms);
  job.groups[1]->all_reduce(bytes(values[1]), DataType::int32);
  for (int step = 0; step < 2000 && !held.done(); ++step) std::this_thread::sleep_for(5ms);
  EXPECT_EQ(held.error().value().code(), ErrorCode::deadline);
  EXPECT_TRUE(job.groups[0]->error());
  EXPECT_TRUE(values[0] == pattern(0, 100'000));
}

TEST_P(Holding, EndsWhenTheGroupIsClosed) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> values = job.patterns(100'000);
  const Numbers sum = sum_of(values);
  const Operation held = job.groups[0]->all_reduce(bytes(values[0]), DataType::int32);
  hold(held);
  job.groups[1]->all_reduce(bytes(values[1]), DataType::int32).wait();
  job.groups[0].reset();
  EXPECT_TRUE(held.done());
  EXPECT_TRUE(held.error() || values[0] == sum);
}

}  // namespace
}  // namespace taketurns
