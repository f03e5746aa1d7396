// Shrinking, in chosen cases.
#include "changes/expectations.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Duration time_to_go_on(const ElasticJob& job, Time since) {
  Duration most{};
  for (const int host : job.working())
    most = std::max(most, job.career(host).stays.back().first_sum.value_or(kNever) - since);
  return most;
}

void exclude_after_three_sums(ElasticJob& job, const std::vector<int>& ranks) {
  job.wish = [=](int host, const Stay& stay) {
    const bool asks = stay.generation == 0 && stay.succeeded == 3 && std::ranges::count(ranks, host) == 0;
    return asks ? std::optional(ChangeOptions{ranks}) : std::nullopt;
  };
}

void expect_to_go_on_within_two_seconds(int size, int victim) {
  ElasticJob job(size, victim + 1, 60s);
  job.pause = 500ms;
  job.pass(1s);
  const Time killed = job.now();
  job.kill(victim);
  job.pass(2s);
  expect_one_group(job, all_but(size, {victim}));
  EXPECT_LT(time_to_go_on(job, killed), 2s);
  testing::Test::RecordProperty("time_to_go_on", to_string(time_to_go_on(job, killed)));
}

TEST(Shrink, SurvivorsGoOnWithinTwoSecondsOfAnyKill) {
  for (const int size : {2, 3, 5, 8}) {
    for (int victim = 0; victim < size; ++victim) expect_to_go_on_within_two_seconds(size, victim);
  }
}

TEST(Shrink, ALargeGroupGoesOnWithinTwoSeconds) { expect_to_go_on_within_two_seconds(160, 0); }

// It takes a minute.
TEST(Shrink, DISABLED_AThousandRanksGoOnWithinTwoSecondsOfTheFirstOnesKill) {
  expect_to_go_on_within_two_seconds(1024, 0);
}

TEST(Shrink, ASecondDeathAtAnyMomentOfTheChangeIsHandled) {
  int changed_twice = 0;
  for (int packets = 0; packets < 400; packets += 5) {
    ElasticJob job(6, packets + 1, 60s);
    job.pass(500ms);
    job.kill(0);
    const int second = packets % 2 == 0 ? 1 : 4;
    std::optional<int> left;
    job.delay = [&](int) {
      left = left.value_or(packets);
      return 0s;
    };
    job.passes = [&](const sim::Datagram&) {
      if (left && (*left)-- == 0) job.after(0s, [&] { job.kill(second); });
      return true;
    };
    job.pass(3s);
    SCOPED_TRACE(packets);
    expect_one_group(job, all_but(6, {0, second}));
    changed_twice += job.career(2).stays.at(1).generation == 2 ? 1 : 0;
    job.passes = [](const sim::Datagram&) { return true; };
  }
  EXPECT_GT(changed_twice, 0);
}

// One rank's program is slow, and all of them then exclude another.
TEST(Shrink, AGenerationThatOnlySomeHaveJoinedIsChangedByEveryProgram) {
  int failed_at_once = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    ElasticJob job(5, seed);
    job.loss = 0.2;
    job.wish = [](int, const Stay& stay) {
      return stay.generation < 2 ? std::optional(ChangeOptions{std::vector(stay.generation, 2)}) : std::nullopt;
    };
    job.delay = [&](int host) { return host == 3 && job.career(host).stays.size() == 2 ? 7s : 0s; };
    while (job.career(0).stays.size() < 2) job.pass(10us);
    failed_at_once += job.career(3).stays.size() < 2 ? 1 : 0;
    job.abort_latest(0);
    job.pass(10s);
    expect_one_group(job, {0, 1, 3, 4});
  }
  EXPECT_GT(failed_at_once, 0);
}

TEST(Shrink, OneSurvivorIsEnoughIfTheOthersAreProvedDead) {
  for (const int size : {8, 64}) {
    ElasticJob job(size);
    job.pass(1s);
    for (const int host : all_but(size, {5})) job.kill(host);
    job.pass(2s);
    expect_one_group(job, {5});
  }
}

TEST(Shrink, WithoutTcpADeathCountsAsASilence) {
  ElasticJob job(3, 1, ElasticJob::kSilence, false);
  job.pass(1s);
  job.kill(0);
  job.pass(4s);
  expect_one_group(job, {1, 2});
  job.kill(1);
  job.pass(6s);
  expect_error(job, 2, ErrorCode::no_quorum, "only 1 of the group's 2 ranks");
}

TEST(Shrink, AFrozenRankIsLeftOutAfterOneSilenceAndToldSo) {
  for (const int victim : {0, 3}) {
    ElasticJob job(12, 1, 10s);
    job.pass(1s);
    const Time frozen = job.now();
    job.hosts[victim].pause();
    job.pass(30s);
    EXPECT_LT(time_to_go_on(job, frozen), 12s);
    job.hosts[victim].resume();
    job.pass(2s);
    expect_one_group(job, all_but(12, {victim}));
    expect_error(job, victim, ErrorCode::excluded, fmt::format("rank {} has been excluded from generation 1", victim));
  }
}

TEST(Shrink, ARankThatReturnsAfterTheOthersHaveFinishedDoesNotGoOnAlone) {
  for (const bool is_frozen : {true, false}) {
    ElasticJob job(3);
    job.pass(1s);
    job.separate({0});
    if (is_frozen) job.hosts[0].pause();
    job.delay = [](int host) { return host == 0 ? 8s : 0s; };
    job.pass(5s);
    expect_one_group(job, {1, 2});
    job.kill(1);
    job.kill(2);
    job.separate({});
    if (is_frozen) job.hosts[0].resume();
    job.pass(15s);
    expect_error(job, 0, ErrorCode::no_quorum, "was frozen or cut off");
  }
}

TEST(Shrink, NorDoesOneThatWasReplacedWhileItWasFrozen) {
  ElasticJob job(3, 1, 60s);
  job.pass(1s);
  job.separate({2});
  job.hosts[2].pause();
  job.hosts[0].run([&] {
    Subscription finder(job.process(0).monitor, 1, 60s, true, {});
    finder.add(0, job.process(2).monitor.card());
    finder.report_replaced(0);
  });
  job.pass(3s);
  expect_one_group(job, {0, 1});
  job.kill(0);
  job.kill(1);
  job.separate({});
  job.hosts[2].resume();
  job.pass(15s);
  EXPECT_EQ(check_record(job.careers), "");
  EXPECT_TRUE(job.career(2).error);
}

TEST(Shrink, WithoutSignedConnectionsNeedsAPlainMajority) {
  ElasticJob job(3, 1, 60s);
  job.tcp.is_signed = false;
  job.pass(1s);
  job.kill(0);
  job.pass(2s);
  expect_one_group(job, {1, 2});
  job.kill(1);
  job.pass(6s);
  expect_error(job, 2, ErrorCode::no_quorum, "No signed TCP connection");
}

TEST(Shrink, NorDoesOneThatWasFrozenWithinAChange) {
  for (int packets = 0; packets < 80; ++packets) {
    ElasticJob job(3, packets + 1);
    exclude_after_three_sums(job, {});
    job.pass(250ms);
    job.passes = [&job, left = packets](const sim::Datagram&) mutable {
      if (left-- == 0) job.after(0s, [&] { job.hosts[0].pause(); });
      return true;
    };
    job.pass(8s);
    expect_one_group(job, {1, 2});
    job.kill(1);
    job.kill(2);
    job.hosts[0].resume();
    job.pass(8s);
    EXPECT_TRUE(job.career(0).error) << packets;
  }
}

TEST(Shrink, OnlyASideWithAQuorumGoesOn) {
  struct Case {
    int size;
    std::set<int> killed;
    std::set<int> losers;
  };
  for (const auto& [size, killed, losers] :
       {Case{5, {}, {0, 1}}, Case{4, {}, {1, 2}}, Case{2, {}, {1}}, Case{5, {0}, {2, 4}}, Case{7, {1, 2, 3, 4}, {0}}}) {
    ElasticJob job(size);
    job.delay = [](int) { return 2s; };
    job.pass(1s);
    for (const int host : killed) job.kill(host);
    job.pass(1500ms);
    job.separate(losers);
    job.pass(10s);
    std::set<int> absent = killed;
    absent.insert(losers.begin(), losers.end());
    expect_one_group(job, all_but(size, absent));
    for (const int host : losers) expect_error(job, host, ErrorCode::no_quorum, "may have gone on without it");
  }
}

TEST(Shrink, ASideThatSeesOnlyTheDeathsOfTheOtherDoesNotGoOnBesideIt) {
  for (const std::set<int>& killed : {std::set{0, 1}, {1, 2}, {0, 1, 2}}) {
    ElasticJob job(5);
    job.delay = [](int host) { return host >= 3 ? 8s : 0s; };
    job.pass(1s);
    job.separate({3, 4});
    job.pass(5s);
    expect_one_group(job, {0, 1, 2});
    for (const int host : killed) job.kill(host);
    job.show_deaths_across_cuts();
    job.pass(15s);
    expect_one_group(job, all_but(3, killed));
    for (const int host : {3, 4}) expect_error(job, host, ErrorCode::no_quorum, "may have gone on without it");
  }
}

TEST(Shrink, NorDoesItIfOnlyANewcomerIsLeftOfTheOther) {
  ElasticJob job(6);
  job.pass(1s);
  job.kill(5);
  job.pass(2s);
  job.delay = [](int host) { return host == 3 || host == 4 ? 8s : 0s; };
  job.separate({3, 4});
  job.pass(4s);
  job.join(5, 0);
  job.pass(2s);
  expect_one_group(job, {0, 1, 2, 5});
  for (const int host : {0, 1, 2}) job.kill(host);
  job.show_deaths_across_cuts();
  job.pass(15s);
  expect_one_group(job, {5});
  for (const int host : {3, 4}) expect_error(job, host, ErrorCode::no_quorum, "may have gone on without it");
}

TEST(Shrink, ARankThatWasAwayGoesOnIfTheOthersDiedWithoutVoting) {
  for (const bool is_frozen : {true, false}) {
    ElasticJob job(3);
    job.delay = [](int) { return 8s; };
    job.pass(1s);
    is_frozen ? job.hosts[2].pause() : job.separate({2});
    job.pass(5s);
    for (const int host : {0, 1}) job.kill(host);
    is_frozen ? job.hosts[2].resume() : job.separate({});
    job.pass(12s);
    expect_one_group(job, {2});
  }
}

TEST(Shrink, NoneOfThreeEqualSidesGoesOn) {
  ElasticJob job(6);
  job.pass(1s);
  job.is_cut = [](int from, int to) { return from / 2 != to / 2; };
  job.pass(8s);
  EXPECT_THAT(job.working(), IsEmpty());
  for (int host = 0; host < 6; ++host) expect_error(job, host, ErrorCode::no_quorum, "no quorum");
}

TEST(Shrink, ALargeGroupOutlivesTheLossOfAThird) {
  ElasticJob job(96);
  job.pause = 500ms;
  job.pass(1s);
  std::set<int> lost;
  for (int host = 0; host < 32; ++host) lost.insert(host);
  job.separate(lost);
  job.pass(6s);
  expect_one_group(job, all_but(96, lost));
  for (const int host : lost) expect_error(job, host, ErrorCode::no_quorum, "no quorum");
}

TEST(Shrink, AHealthyGroupDropsTheRanksThatAreNamed) {
  for (const std::vector<int>& ranks : {std::vector{0}, {1, 4}, {0, 1, 2, 3}, {}}) {
    ElasticJob job(5);
    exclude_after_three_sums(job, ranks);
    job.pass(2s);
    expect_one_group(job, all_but(5, {ranks.begin(), ranks.end()}));
    for (const int host : job.working()) EXPECT_EQ(job.career(host).stays.at(1).change.collectives, 3);
    for (const int host : ranks) expect_error(job, host, ErrorCode::excluded, "has been excluded");
  }
}

TEST(Shrink, AnExcludedRankFinishesTheCollectivesThatTheOthersHave) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    ElasticJob job(4, seed);
    job.loss = 0.1;
    job.pause = 0s;
    exclude_after_three_sums(job, {2});
    for (int step = 0; step < 1000 && !job.career(2).error; ++step) job.pass(10ms);
    job.pause = 100ms;
    job.pass(3s);
    expect_one_group(job, {0, 1, 3});
    for (const Career& career : job.careers) EXPECT_EQ(career.stays.at(0).succeeded, 3) << seed;
  }
}

TEST(Shrink, AnExcludedRankKeepsItsErrorToItself) {
  SimulatedJob job(3);
  job.pass(1s);
  job.hosts[2].run([&] {
    Process& process = job.process(2);
    const auto spread = [&process](const std::optional<Error>& error, int) {  // As Operation::wait() does.
      process.environment.post([&process, error] { process.communicator->fail(error.value()); });
    };
    process.communicator->receive({}, 1, 0, {}, {kTimeout, spread, [] { return Attention(); }});
  });
  job.hosts[0].run([&] { job.process(0).communicator->change({.excluded = {2}}, [](const auto&) {}); });
  job.pass(1s);
  job.all_reduce(1, 1);
  job.pass(1s);
  EXPECT_EQ(job.outcomes[1].error.value().code(), ErrorCode::aborted) << job.error_of(1);
}

TEST(Shrink, ARankThatGivesTheChangeUpAtAnyMomentCostsNoSilence) {
  int skipped = 0;
  for (int packets = 0; packets < 60; ++packets) {
    SCOPED_TRACE(packets);
    ElasticJob job(3, packets + 1, 60s);
    exclude_after_three_sums(job, {});
    job.pass(250ms);
    job.passes = [&job, left = packets](const sim::Datagram&) mutable {
      if (left-- == 0) job.after(0s, [&] { job.leave(2); });
      return true;
    };
    job.pass(3s);
    skipped += job.career(0).stays.back().generation == 2 ? 1 : 0;
    expect_one_group(job, {0, 1});
  }
  EXPECT_GT(skipped, 0);
}

TEST(Shrink, ARankThatHangsIsLeftOutAtTheTimeout) {
  ElasticJob job(4);
  job.delay = [](int host) { return host == 0 ? 12s : 0s; };
  exclude_after_three_sums(job, {});
  job.pass(14s);
  expect_one_group(job, {1, 2, 3});
  expect_error(job, 0, ErrorCode::excluded, "has been excluded");
}

TEST(Shrink, ARankThatAsksAloneTimesOutAndNamesTheOthers) {
  ElasticJob job(3);
  job.delay = [](int host) { return host == 0 ? 0s : 12s; };
  exclude_after_three_sums(job, {});
  job.pass(14s);
  expect_error(job, 0, ErrorCode::deadline, "rank 1, rank 2 did not ask for it");
  expect_one_group(job, {1, 2});
}

TEST(Shrink, ACollectiveThatFailedOnSomeSurvivorsMayStillTakeEffectOnAll) {
  int redeemed = 0;
  int dropped = 0;
  for (int packets = 0; packets < 60; ++packets) {
    ElasticJob job(5, packets + 1);
    job.pass(550ms);
    job.passes = [&job, left = packets](const sim::Datagram&) mutable {
      if (left-- == 0) job.after(0s, [&] { job.separate({3}); });
      return true;
    };
    job.pass(4s);
    expect_one_group(job, {0, 1, 2, 4});
    for (const int host : job.working()) {
      const Stay& first = job.career(host).stays.front();
      ++(first.applied > first.succeeded ? redeemed : dropped);
    }
  }
  EXPECT_GT(redeemed, 0);
  EXPECT_GT(dropped, 0);
}

// Rank 2 may have passed the barrier, since it has both tokens.
TEST(Shrink, CallsThatDifferTakeNoEffectButEarlierOnesMay) {
  SimulatedJob job(3);
  job.barrier();
  job.pass(1s);
  job.is_cut = [](int from, int) { return from == 2; };
  job.barrier();
  for (const int rank : {0, 1}) job.all_reduce(rank, 10 + rank);
  job.pass(100ms);
  ASSERT_THAT(job.error_of(0), HasSubstr("differ in collective 3"));
  std::vector<uint64_t> in_effect;
  for (const int rank : {0, 1}) {
    job.hosts[rank].run([&, rank] {
      job.process(rank).communicator->change({}, [&](const Succession::Outcome& outcome) {
        in_effect.push_back(std::get<Succession::Next>(outcome).charter.collectives);
      });
    });
  }
  job.pass(2 * kTimeout);
  EXPECT_THAT(in_effect, ElementsAre(2, 2));
}

TEST(Shrink, TurnsAwayARankThatAsksForTheLastGeneration) {
  ElasticJob job(3);
  job.pass(1s);
  job.kill(2);
  job.pass(2s);
  job.opens_at_start = true;
  job.name_groups(job.options().name, 0);
  job.start(2);
  job.all_reduce(2, 1);
  job.pass(500ms);
  EXPECT_THAT(job.error_of(2), HasSubstr("left the group"));
}

TEST(Shrink, WaitsForACallbackThatMayYetStartACollective) {
  SimulatedJob job(2);
  job.pass(1s);
  int decided = 0;
  for (const int rank : {0, 1}) {
    job.keep_place(rank);
    job.hosts[rank].run([&, rank] { job.process(rank).communicator->change({}, [&](const auto&) { ++decided; }); });
  }
  job.pass(1s);
  EXPECT_EQ(decided, 0);
  for (const int rank : {0, 1}) job.hosts[rank].run([&, rank] { job.process(rank).communicator->give_up_place(2); });
  job.pass(1s);
  EXPECT_EQ(decided, 2);
}

TEST(Shrink, OpenBugAMinorityCannotOutliveDeathsWithoutTcp) {
  ElasticJob job(3, 1, ElasticJob::kSilence, false);
  job.pass(1s);
  for (const int host : {1, 2}) job.kill(host);
  job.pass(8s);
  EXPECT_EQ(check_record(job.careers), "");
  expect_known_fault(job.working().empty(), job.career(0).error ? job.career(0).error->what() : "no error");
}

}  // namespace
}  // namespace taketurns::collective
