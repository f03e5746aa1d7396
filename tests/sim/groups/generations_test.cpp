// Which groups of one name meet, in virtual time.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

/// None of its ranks is running yet.
struct RetryingJob : SimulatedJob {
  explicit RetryingJob(int size, std::optional<uint64_t> generation, uint64_t seed = 1)
      : SimulatedJob(size, seed, {.timeout = 60s}) {
    for (sim::Host& host : hosts) host.kill();
    lingers = true;
    name_groups("world", generation);
  }

  void retry(int rank) {
    close(rank);
    pass(2100ms);
    regroup(rank);
  }

  void expect_to_sum() {
    all_reduce_except(-1, 10);
    pass(2s);
    expect_sums(10);
  }
};

TEST(Generations, MeetHoweverOftenARankHasGivenTheJoinUp) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    RetryingJob job(2 + static_cast<int>(seed % 5), 7, seed);
    job.loss = 0.05;
    job.start(0);
    for (uint64_t tries = 0; tries < seed % 4; ++tries) job.retry(0);
    for (int rank = 1; rank < job.size(); ++rank) job.start(rank);
    job.expect_to_sum();
  }
}

TEST(Generations, ThatDifferNeverMeetAndTheEarlierIsToldAtOnce) {
  RetryingJob job(2, 2);
  job.start(0);
  job.name_groups("world", 1);
  job.start(1);
  job.all_reduce_except(-1, 10);
  job.pass(500ms);
  EXPECT_FALSE(job.outcomes[0].time);
  EXPECT_THAT(job.error_of(1), HasSubstr("rank 0 left the group"));
  job.name_groups("world", 2);
  job.retry(1);
  job.all_reduce(1, 10);
  job.pass(500ms);
  job.expect_sums(10);
}

TEST(Generations, OfOneNameMayBeOpenTogether) {
  RetryingJob job(3, 1);
  job.start(0);
  job.name_groups("world", 2);
  job.regroup(0);
  for (const int rank : {1, 2}) {
    job.name_groups("world", 1);
    job.start(rank);
    job.pass(500ms);
  }
  job.send_to(1, 2);
  job.receive_from(2, 1);
  job.pass(500ms);
  EXPECT_TRUE(job.has_succeeded(1)) << job.error_of(1);
  job.name_groups("world", 2);
  for (const int rank : {1, 2}) job.regroup(rank);
  job.expect_to_sum();
}

// Each of its processes could be late for the first of those groups, and must not take a later one for that.
TEST(ReusedNames, MeetARestartedRankOnlyOnceItHasMadeAsManyAsWereGivenUp) {
  RetryingJob job(2, std::nullopt);
  job.start(0);
  for (int tries = 0; tries < 5; ++tries) job.retry(0);
  job.start(1);
  job.all_reduce(1, 10);
  job.pass(500ms);
  EXPECT_THAT(job.error_of(1), HasSubstr("rank 0 left the group"));
  job.hosts[1].kill();
  job.start(1);
  for (int tries = 0; tries < 5; ++tries) {
    job.all_reduce(1, 10);
    job.pass(500ms);
    EXPECT_THAT(job.error_of(1), HasSubstr("rank 1 has restarted"));
    job.retry(1);
  }
  job.expect_to_sum();
}

TEST(ReusedNames, NeverMeetARankThatHasRestartedAfterARound) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    RetryingJob job(std::array{2, 3, 4, 9}[seed % 4], std::nullopt, seed);
    const int restarted = static_cast<int>(seed % job.size());
    job.loss = 0.05;
    for (int rank = 0; rank < job.size(); ++rank) job.start(rank);
    job.expect_to_sum();
    for (int round = 0; round < 4; ++round) {
      for (int rank = 0; rank < job.size(); ++rank) job.close(rank);
      job.pass(2100ms);
      if (round == 0) job.hosts[restarted].kill();
      if (round == 3) job.name_groups("world", 1);
      for (int rank = 0; rank < job.size(); ++rank) job.hosts[rank].is_alive() ? job.regroup(rank) : job.start(rank);
      if (round == 3) break;
      job.all_reduce_except(-1, 10);
      job.pass(2s);
      for (int rank = 0; rank < job.size(); ++rank) {
        ASSERT_TRUE(job.outcomes[rank].error) << "rank " << rank << " in round " << round;
        EXPECT_EQ(job.outcomes[rank].error->code(), ErrorCode::peer_restarted) << job.error_of(rank);
      }
    }
    job.expect_to_sum();
  }
}

TEST(ReusedNames, LetARankWaitThatIsEarlyForAnotherList) {
  RetryingJob job(3, std::nullopt);
  const std::vector<Address> all = job.options().members;
  for (const int rank : {0, 1, 2}) job.start(rank);
  job.pass(500ms);
  job.name_groups("pair");
  job.list_all({all[0], all[1]});
  for (const int rank : {0, 1}) job.regroup(rank);
  job.pass(500ms);
  job.hosts[2].run([&] { job.process(2).open({.rank = 1, .members = {all[0], all[2]}, .name = "pair"}); });
  job.pass(3s);
  job.send(10);
  job.pass(100ms);
  EXPECT_TRUE(job.has_succeeded(0)) << job.error_of(0);
}

TEST(Generations, TakeNoLateGreetingOfADeadProcessForAClaim) {
  RetryingJob job(3, 0);
  const std::vector<Address> all = job.options().members;
  job.list_all({all[0], all[1]});
  for (const int rank : {0, 1}) job.start(rank);
  job.opens_at_start = false;
  job.start(2);
  const Greeting late{.name = "world", .generation = 0, .from = 1, .seat = {.serial = 1}, .listed = all[1]};
  for (int copies = 0; copies < 10; ++copies) {
    job.pass(200ms);
    job.hosts[2].run([&] { job.process(2).monitor.links().greet(all[0], encode(late)); });
  }
  job.send(10);
  job.pass(100ms);
  EXPECT_TRUE(job.has_succeeded(0)) << job.error_of(0);
}

// Ranks 0 and 3 are no neighbours, so rank 0 would not notice that the lists differ.
TEST(ReusedNames, MeetNoLateRankThoughTheListHasChanged) {
  RetryingJob job(8, std::nullopt);
  job.list_at(3, job.hosts[3].address().with_port(9));
  for (const int rank : {1, 2, 4, 5, 6, 7}) job.start(rank);
  job.list_at(3, job.hosts[3].address());
  for (const int rank : {1, 2, 4, 5, 6, 7}) job.retry(rank);
  job.start(3);
  job.list_at(3, job.hosts[3].address().with_port(9));
  job.start(0);
  job.call(0, [](const Planner& planner) { return planner.barrier(); });
  job.pass(2s);
  EXPECT_THAT(job.error_of(0), HasSubstr("left the group"));
  job.list_at(3, job.hosts[3].address());
  job.retry(0);
  job.expect_to_sum();
}

/// Each rank makes one group after another, while some restart and a pair is cut.
struct RestartingJob : SimulatedJob {
  RestartingJob(int size, uint64_t seed, std::optional<uint64_t> generation)
      : SimulatedJob(size, seed, {.timeout = 8s, .silence = 2s}), random(seed), lives(size), rounds(size) {
    name_groups("retried", generation);
    for (int rank = 0; rank < size; ++rank) start(rank);
    for (int rank = 0; rank < size; ++rank) sum(rank, 0);
    for (int restarts = 0; restarts < 4; ++restarts) {
      after(random.up_to(6s), [this, rank = static_cast<int>(random.below(size))] {
        kill_visibly(rank);
        later(rank, ++lives[rank], random.up_to(1s), [=, this] {
          start(rank);
          rounds[rank] = 0;
          sum(rank, lives[rank]);
        });
      });
    }
    after(random.up_to(5s), [this] { cut(0, 1); });
    after(7s, [this] { is_cut = [](int, int) { return false; }; });
  }

  void later(int rank, int life, Duration time, const std::function<void()>& action) {
    after(time, [=, this] {
      if (lives[rank] == life) action();
    });
  }

  void sum(int rank, int life) {
    data[rank] = {++rounds[rank]};
    call(rank, [=, this](const Planner& planner) {
      return planner.all_reduce(bytes(data[rank]), DataType::int32, Reduction::sum);
    });
    await(rank, life);
  }

  void await(int rank, int life) {
    later(rank, life, random.up_to(600ms), [=, this] {
      if (!outcomes[rank].time) return await(rank, life);
      successes += has_succeeded(rank) ? 1 : 0;
      has_mixed_rounds |= has_succeeded(rank) && data[rank][0] != size() * rounds[rank];
      const auto go_on = [=, this] {
        regroup(rank);
        sum(rank, life);
      };
      hosts[rank].run([=, this] { process(rank).close([=, this] { later(rank, life, 0s, go_on); }); });
    });
  }

  Random random;
  std::vector<int> lives;
  std::vector<int> rounds;  // Each process counts from its own first.
  int successes = 0;
  bool has_mixed_rounds = false;
};

TEST(ReusedNames, NeverPairUnequalRoundsWhereverRanksHaveRestarted) {
  int successes = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    RestartingJob job(std::array{2, 3, 4, 6}[seed % 4], seed, std::nullopt);
    job.pass(15s);
    EXPECT_FALSE(job.has_mixed_rounds) << seed;
    successes += job.successes;
  }
  EXPECT_GT(successes, 0);
}

TEST(Generations, MeetAgainWhereverRanksHaveRestarted) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    RestartingJob job(std::array{2, 3, 4, 6}[seed % 4], seed, 7);
    job.pass(20s);
    job.successes = 0;
    job.pass(3s);
    EXPECT_GE(job.successes, job.size()) << seed;
  }
}

}  // namespace
}  // namespace taketurns::collective
