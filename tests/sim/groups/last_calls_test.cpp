// Waits end once the ranks that they need can make no further call, and not before.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

constexpr int kAny = Group::kAnySource;
constexpr std::array<size_t, 3> kCounts{1, 20'000, 2'000'000};  // One for each protocol.

enum class Ending : uint8_t { change, end_calls };

class Job : public SimulatedJob {
 public:
  explicit Job(int size, uint64_t seed = 1) : SimulatedJob(size, seed), ended(size) { pass(1s); }

  void end(int rank, Ending ending) {
    hosts[rank].run([=, this] {
      Communicator& group = *process(rank).communicator;
      if (ending == Ending::end_calls)
        return group.end_calls({kTimeout, [=, this](const auto&, int) { ended[rank] = true; }});
      group.change({}, [=, this](const Succession::Outcome& outcome) { ended[rank] = outcome.index() == 0; });
    });
  }

  /// The process can do nothing else meanwhile.
  void block(int rank, int peer, bool sends = false) {
    outcomes[rank] = {};
    const Completion completion{kTimeout,
                                [=, this](const std::optional<Error>& error, int) {
                                  outcomes[rank] = {now(), error};
                                  if (then) after(0s, [=, this] { then(rank); });
                                },
                                [=, this] { return Attention{.blocks_process = !with_a_thread.contains(rank)}; }};
    hosts[rank].run([=, this] {
      Communicator& group = *process(rank).communicator;
      sends ? group.send({}, peer, 0, {}, completion) : group.receive({}, peer, 0, {}, completion);
    });
  }

  std::vector<bool> ended;
  std::set<int> with_a_thread;  // These ranks could still send while they are blocked.
  std::function<void(int rank)> then;
};

class LastCall : public testing::TestWithParam<Ending> {};
INSTANTIATE_TEST_SUITE_P(, LastCall, testing::Values(Ending::change, Ending::end_calls),
                         [](const auto& info) { return info.param == Ending::change ? "Change" : "EndCalls"; });

TEST_P(LastCall, EndsEveryKindOfWaitForItsRank) {
  const std::vector<std::function<void(Job&)>> waits{[](Job& job) { job.receive_from(11, 0); },
                                                     [](Job& job) { job.send_to(11, 0); },
                                                     [](Job& job) { job.all_reduce(11, job.data[11].size()); }};
  for (const auto& wait : waits) {
    for (const size_t count : kCounts) {
      for (const bool waits_first : {true, false}) {
        Job job(16);
        job.data[11].resize(count);
        waits_first ? wait(job) : job.end(0, GetParam());
        job.pass(1s);
        waits_first ? job.end(0, GetParam()) : wait(job);
        job.pass(2s);
        EXPECT_THAT(job.error_of(11), HasSubstr("or grow")) << count << ' ' << waits_first;
      }
    }
  }
}

TEST_P(LastCall, EndsAReceiveThatHoldsUpARunningCollective) {
  Job job(2);
  job.all_reduce(0, 1);
  job.end(0, GetParam());
  job.receive_from(1, 0);
  job.pass(1s);
  ASSERT_THAT(job.error_of(1), HasSubstr("rank 0 is waiting to shrink or grow"));
  job.hosts[1].run([&, error = *job.outcomes[1].error] { job.process(1).communicator->fail(error); });
  job.all_reduce(1, 1);
  job.pass(1s);
  job.expect_sums(1);
}

TEST_P(LastCall, EndsAReceiveFromAnySourceOnceNobodyCanSend) {
  for (const std::string_view last : {"ends", "leaves", "waits", "sends"}) {
    Job job(4);
    job.block(0, kAny);
    for (const int rank : {1, 3}) job.end(rank, GetParam());
    job.pass(3s);
    EXPECT_FALSE(job.outcomes[0].time);
    if (last == "ends") job.end(2, GetParam());
    if (last == "leaves") job.close(2);
    if (last == "waits" || last == "sends") job.block(2, 0, last == "sends");
    job.pass(2s);
    EXPECT_TRUE(job.outcomes[0].time) << last;
    EXPECT_EQ(job.has_succeeded(0), last == "sends") << last;
  }
}

TEST_P(LastCall, EndsAnyReceiveFromAnySourceAfterADeath) {
  Job job(4);
  job.receive_from_anybody(0);
  job.kill_visibly(3);
  job.end(1, GetParam());
  job.pass(3s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 3 at"));
}

TEST_P(LastCall, LetsPostedMessagesArrive) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    Random random(seed);
    Job job(2, seed);
    job.loss = seed % 2 == 0 ? 0 : 0.02;
    job.data = {pattern(0, kCounts[seed % 3]), Numbers(kCounts[seed % 3])};
    const auto delay = [&] { return random.chance(0.5) ? 0us : random.chance(0.5) ? 50us : 100ms; };
    const int source = random.chance(0.5) ? kAny : 0;
    job.after(delay(), [&] { job.send_to(0, 1), job.end(0, GetParam()); });
    job.after(delay(), [&] { job.receive_from(1, source), job.end(1, GetParam()); });
    job.pass(5s);
    EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1)) << seed << job.error_of(0) << job.error_of(1);
    EXPECT_TRUE(job.data[0] == job.data[1] && job.ended[0] && job.ended[1]) << seed;
  }
}

TEST_P(LastCall, WaitsForNoMessageThatIsNeverMatched) {
  Job job(3);
  job.receive_from(0, 2);
  job.send_to(1, 0);
  job.receive_from_anybody(2);
  for (int rank = 0; rank < 3; ++rank) job.end(rank, GetParam());
  job.pass(500ms);
  EXPECT_THAT(job.ended, testing::Each(true));
}

TEST(Deadlock, FailsAReceiveFromAnySourceSoonAfterARankHasGone) {
  for (const bool dies : {true, false}) {
    for (const int awaited : {0, kAny}) {
      Job job(20);
      job.block(0, kAny);
      job.block(1, 12, true);
      for (int rank = 2; rank < 19; ++rank) job.block(rank, rank == 12 ? 0 : awaited);
      job.pass(3s);
      EXPECT_FALSE(job.outcomes[0].time);
      dies ? job.kill_visibly(19) : job.close(19);
      job.pass(3s);
      job.expect_others_name(19);
    }
  }
}

TEST(Deadlock, NamesADeadRankOnceEveryOtherWaitsToo) {
  for (const int size : {2, 3, 8}) {
    Job job(size);
    job.block(0, kAny);
    for (int rank = 2; rank < size; ++rank) job.block(rank, 0);
    job.kill_visibly(1);
    job.pass(1500ms);
    EXPECT_THAT(job.error_of(0), HasSubstr("rank 1 at")) << size;
  }
}

TEST(Deadlock, IsFoundWithinASecondOfTheLastThreadThatCouldSendEnding) {
  for (const bool dies : {true, false}) {
    for (const int busy : {0, 1}) {
      Job job(3);
      job.with_a_thread = {busy};
      dies ? job.kill_visibly(2) : job.close(2);
      job.block(0, kAny);
      job.block(1, 0);
      job.pass(8s);
      EXPECT_FALSE(job.outcomes[0].time) << job.error_of(0);
      job.with_a_thread.clear();
      job.pass(1s);
      job.expect_others_name(2, dies ? "at" : "has left");
    }
  }
}

TEST(Deadlock, IsNotFoundWhileSomeRankCouldStillSend) {
  for (const std::string_view reason : {"computes", "has a thread", "is cut off", "plays ping-pong"}) {
    Job job(4);
    job.close(3);
    job.block(0, kAny);
    std::array sends{false, true, false};
    if (reason == "has a thread") job.receive_from(1, 0);
    if (reason == "is cut off") job.cut(1, 2);
    if (reason == "plays ping-pong") job.then = [&](int rank) { job.block(rank, 3 - rank, sends[rank] ^= true); };
    if (reason == "is cut off" || job.then) job.block(1, 2, true);
    job.block(2, 1);
    job.pass(3s);
    EXPECT_FALSE(job.outcomes[0].time) << reason << ": " << job.error_of(0);
  }
}

}  // namespace
}  // namespace taketurns::collective
