// Dead, cut-off and late ranks, and lossy networks, in virtual time.
#include "collective/simulated_job.h"
#include "membership/unreachable.h"

namespace taketurns::collective {
namespace {

class Faults : public testing::TestWithParam<std::tuple<int, size_t>> {
 protected:
  Faults() { job.pass(1s); }

  SimulatedJob job{std::get<0>(GetParam())};
  const size_t count = std::get<1>(GetParam());
  const int culprit = job.size() / 2;
};

TEST_P(Faults, EveryRankNamesADeadOne) {
  job.hosts[culprit].kill();  // Before it calls: one that has sent its part cannot be told from one that succeeded.
  job.all_reduce_except(culprit, count);
  job.pass(kTimeout);
  job.expect_others_name(culprit);
}

TEST_P(Faults, ARankThatDiesInACallIsNamedByAllThatLackTheResult) {
  job.all_reduce_except(-1, count);
  job.hosts[culprit].kill();
  job.pass(kTimeout);
  std::vector<Numbers> inputs(job.size());
  for (int rank = 0; rank < job.size(); ++rank) inputs[rank] = pattern(rank, count);
  for (int rank = 0; rank < job.size(); ++rank) {
    if (rank == culprit) continue;
    const auto& [time, error] = job.outcomes[rank];
    ASSERT_TRUE(time) << rank;
    if (error)
      EXPECT_THAT(error->what(), HasSubstr("rank " + std::to_string(culprit) + " ")) << rank;
    else
      EXPECT_TRUE(job.data[rank] == sum_of(inputs)) << rank;
  }
}

TEST_P(Faults, AClosedPortIsNamedWithinASecond) {
  for (const Duration into_call : {0us, 30us, 300us, 1000us}) {
    SimulatedJob killed(job.size());
    killed.pass(1s);
    killed.all_reduce_except(-1, count);
    killed.pass(into_call);
    killed.hosts[culprit].kill();
    killed.refuses = [&](int rank) { return rank == culprit; };
    killed.barrier();
    killed.pass(1s);
    killed.expect_others_name(culprit, "at");
  }
}

TEST_P(Faults, ARefusalFromARankThatAnswersIsIgnored) {
  job.refuses = [](int) { return true; };
  job.all_reduce_except(culprit, count);
  job.pass(kTimeout / 2);
  job.all_reduce(culprit, count);
  job.pass(1s);
  job.expect_sums(count);
}

TEST(ClosedPorts, AreNotBelievedOfFirewallsOnTheHosts) {
  for (const bool on_both : {false, true}) {
    SimulatedJob job(2);
    job.pass(1s);
    job.all_reduce_except(-1, 1'000'000);
    job.pass(5ms);
    job.refuses = [&](int rank) { return on_both || rank == 1; };
    job.is_cut = [&](int, int to) { return job.refuses(to); };
    job.pass(5s);
    job.last_refusal = job.hosts[0].clock();
    job.is_cut = [](int, int) { return false; };
    job.pass(2s);
    job.expect_sums(1'000'000);
  }
}

TEST(ClosedPorts, FailOnlyTheCallsThatNeedTheRank) {
  SimulatedJob job(3);
  job.barrier();
  job.pass(1s);
  job.hosts[2].kill();
  job.refuses = [](int rank) { return rank == 2; };
  job.pass(2s);
  job.send(100'000);
  job.pass(1s);
  EXPECT_TRUE(job.outcomes[0].time && !job.outcomes[0].error && job.data[0] == job.data[1]);
  job.barrier();
  job.pass(10ms);
  job.expect_others_name(2, "at");
}

TEST(ClosedPorts, ARefusalFromBeforeARankCameDoesNotMakeItsPauseADeath) {
  SimulatedJob job(3);
  job.refuses = [](int rank) { return rank == 2; };
  job.last_refusal = job.hosts[0].clock();
  job.pass(10ms);
  job.hosts[2].pause();
  job.all_reduce_except(-1, 10);
  job.pass(3s);
  job.hosts[2].resume();
  job.pass(1s);
  job.expect_sums(10);
}

void expect_the_end_that_dies_midway_is_named(bool port_is_closed, Duration within, const std::string& text) {
  for (const int culprit : {0, 1}) {
    SimulatedJob job(2);
    job.pass(1s);
    job.send(1'000'000);
    job.pass(10ms);
    job.hosts[culprit].kill();
    job.refuses = [&](int rank) { return port_is_closed && rank == culprit; };
    job.pass(within);
    job.expect_others_name(culprit, text);
  }
}

TEST(ClosedPorts, EndALargeMessageAtEitherEnd) { expect_the_end_that_dies_midway_is_named(true, 1s, "at"); }

TEST_P(Faults, EveryRankNamesOneThatDiesAfterKeepingThemWaiting) {
  job.all_reduce_except(culprit, count);
  job.pass(kTimeout / 2);
  job.hosts[culprit].kill();
  job.pass(kTimeout / 2 + 1ms);
  job.expect_others_name(culprit, "is not answering");
}

TEST_P(Faults, EveryRankNamesOneThatIsCutOffEitherWay) {
  for (const int ways : {1, 2, 3}) {
    SimulatedJob cut(job.size());
    cut.pass(1s);
    cut.is_cut = [&](int from, int to) {
      return ((ways & 1) != 0 && from == culprit) || ((ways & 2) != 0 && to == culprit);
    };
    cut.all_reduce_except(-1, count);
    cut.barrier();  // A rank that can still send may have given some all that they need for the first call.
    cut.pass(kTimeout);
    cut.expect_others_name(culprit);
    EXPECT_TRUE(cut.outcomes[culprit].error) << ways;
  }
}

TEST_P(Faults, EveryRankNamesOneThatNeverCalls) {
  job.all_reduce_except(culprit, count);
  job.pass(kTimeout - 1ms);
  for (const Outcome& outcome : job.outcomes) EXPECT_FALSE(outcome.time);
  job.pass(2ms);
  job.expect_others_name(culprit, "has not called it");
}

TEST_P(Faults, EveryRankNamesOneThatRestarts) {
  job.all_reduce_except(culprit, count);
  job.start(culprit);
  job.pass(kTimeout);
  for (int rank = 0; rank < job.size(); ++rank) {
    if (rank == culprit) continue;
    EXPECT_THAT(job.outcomes[rank].error.value().what(), HasSubstr("rank " + std::to_string(culprit)));
  }
}

TEST_P(Faults, ALateOrPausedRankIsNoFailure) {
  job.pass(3 * kTimeout);
  job.all_reduce_except(culprit, count);
  job.pass(1s);
  job.hosts[culprit].pause();
  job.pass(kTimeout - 2s);
  job.hosts[culprit].resume();
  job.all_reduce(culprit, count);
  job.pass(1s);
  job.expect_sums(count);
}

/// The others stop waiting for a rank that has stalled, so their streams are gone when it wakes.
class PausedRank : public Faults {
 protected:
  PausedRank() {
    job.destroys = true;
    job.all_reduce(culprit, count);
    job.pass(10ms);
    job.hosts[culprit].pause();
  }

  /// Returns the paused rank's error, after all others have left.
  Error wake_alone() {
    for (int rank = 0; rank < job.size(); ++rank) {
      if (rank != culprit) job.close(rank);
    }
    job.pass(3s);
    EXPECT_FALSE(job.hosts[0].is_alive());
    job.hosts[culprit].resume();
    job.pass(10ms);
    return job.outcomes[culprit].error.value();
  }
};

TEST_P(PausedRank, LearnsTheReasonForAnAbort) {
  job.abort(0, "out of coffee");
  job.pass(10ms);
  const Error error = wake_alone();
  EXPECT_EQ(error.code(), ErrorCode::aborted);
  EXPECT_STREQ(error.what(), "rank 0 aborted the group: out of coffee");
}

TEST_P(PausedRank, LearnsALongReason) {
  std::string reason;
  for (int index = 0; index < 500; ++index) reason += "é";
  job.abort(0, std::string(count % 3, '.') + reason);
  job.pass(10ms);
  const Error error = wake_alone();
  EXPECT_THAT(error.what(), testing::MatchesRegex("rank 0 aborted the group: [.]*(é){500}"));
  EXPECT_THAT(to_reason(error), testing::MatchesRegex(".*rank 0 aborted the group: [.]*(é){70,}[.]{3}"));
}

TEST_P(PausedRank, LearnsTheCodeOfAFailure) {
  job.fail_locally(0, Error(ErrorCode::system, "the sender says: no memory"));
  job.pass(10ms);
  const Error error = wake_alone();
  EXPECT_EQ(error.code(), ErrorCode::system);
  EXPECT_STREQ(error.what(), "on rank 0, the sender says: no memory");
}

TEST_P(PausedRank, LearnsThatTheOthersHaveLeft) {
  EXPECT_THAT(wake_alone().what(), testing::MatchesRegex("rank [0-9]+ left the group without finishing .*"));
}

INSTANTIATE_TEST_SUITE_P(RanksAndCounts, PausedRank,
                         testing::Combine(testing::Values(2, 3, 8, 21), testing::Values(10, 50'000)));

TEST(PausedRanks, SucceedInACallThatTheirPeerFinishedBeforeItLeft) {
  int overtaken = 0;
  for (const size_t count : {10, 50'000, 100'000}) {
    for (int variant = 0; variant < 3 * 100; ++variant) {
      SCOPED_TRACE(testing::Message() << count << " numbers, variant " << variant);
      SimulatedJob job(2);
      job.closes_when_done = job.destroys = true;
      job.pass(1s);
      variant % 3 == 0 ? job.all_reduce_except(-1, count) : job.send(count);
      const int paused = variant % 3 == 2 ? 1 : 0;
      job.pass(variant / 3 * (2us + count * 1ns));
      job.hosts[paused].pause();
      job.pass(4s);
      overtaken += !job.outcomes[paused].time && job.outcomes[1 - paused].time ? 1 : 0;
      job.hosts[paused].resume();
      job.pass(1s);
      for (const Outcome& outcome : job.outcomes) {
        ASSERT_TRUE(outcome.time);
        ASSERT_FALSE(outcome.error) << outcome.error->what();
      }
      variant % 3 == 0 ? job.expect_sums(count) : [&] { EXPECT_TRUE(job.data[1] == pattern(0, count)); }();
    }
  }
  EXPECT_GT(overtaken, 10);
}

TEST_P(Faults, LossHarmsNothingEvenIfRanksLeaveAtOnce) {
  for (uint64_t seed = 0; seed < (job.size() < 8 ? 20 : 2); ++seed) {
    SimulatedJob lossy(job.size(), seed);
    lossy.loss = 0.1;
    lossy.closes_when_done = true;
    lossy.all_reduce_except(-1, count);
    lossy.pass(kTimeout);
    lossy.expect_sums(count);
    for (const sim::Host& host : lossy.hosts) EXPECT_FALSE(host.is_alive());
  }
}

TEST_P(Faults, LossHarmsNothingEvenIfRanksExitWithoutAGoodbye) {
  for (uint64_t seed = 0; seed < (job.size() < 8 ? 20 : 2); ++seed) {
    SimulatedJob lossy(job.size(), seed);
    lossy.loss = 0.1;
    lossy.exits_when_done = true;
    lossy.refuses = [&](int rank) { return seed % 2 == 0 && !lossy.hosts[rank].is_alive(); };
    lossy.all_reduce_except(-1, count);
    lossy.pass(kTimeout);
    lossy.expect_sums(count);
  }
}

INSTANTIATE_TEST_SUITE_P(RanksAndCounts, Faults,
                         testing::Combine(testing::Values(2, 3, 8, 21), testing::Values(10, 50'000)));

TEST(LargeMessages, SurviveLossEvenIfRanksLeaveAtOnce) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedJob job(2, seed);
    job.loss = 0.1;
    job.closes_when_done = true;
    const size_t count = seed % 2 == 0 ? 50'000 : 100'000;
    job.send(count);
    job.pass(kTimeout);
    for (const Outcome& outcome : job.outcomes) EXPECT_TRUE(outcome.time && !outcome.error) << seed;
    EXPECT_TRUE(job.data[1] == pattern(0, count)) << seed;
  }
}

TEST(Messages, SurviveLossEvenIfRanksExitWithoutAGoodbye) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SimulatedJob job(2, seed);
    job.loss = 0.1;
    job.exits_when_done = true;
    job.refuses = [&](int rank) { return seed % 2 == 0 && !job.hosts[rank].is_alive(); };
    const size_t count = std::array{10, 50'000, 100'000}[seed % 3];
    job.send(count);
    job.pass(kTimeout);
    for (const Outcome& outcome : job.outcomes) EXPECT_TRUE(outcome.time && !outcome.error) << seed;
    EXPECT_TRUE(job.data[1] == pattern(0, count)) << seed;
  }
}

TEST(LargeMessages, NameTheEndThatDiesMidway) { expect_the_end_that_dies_midway_is_named(false, kTimeout, ""); }

TEST(Passing, ASmallerCollectiveMovesBesideALargerOneAndEndsAfterIt) {
  constexpr size_t kLarge = 10'000'000;  // It takes over 400 ms.
  for (const auto& [count, limit] : {std::pair(1, 20ms), std::pair(20'000, 50ms), std::pair(500'000, 150ms)}) {
    SimulatedJob job(3);
    job.pass(1s);
    job.all_reduce_except(-1, kLarge);
    job.pass(50ms);
    std::vector smaller(3, Numbers(count, 1));
    std::vector<Outcome> outcomes;
    job.all_reduce_also(smaller, outcomes);
    job.pass(limit);
    for (const Outcome& outcome : outcomes) EXPECT_FALSE(outcome.time) << count;
    EXPECT_TRUE(smaller == std::vector(3, Numbers(count, 3))) << count;
    for (const Outcome& outcome : job.outcomes) EXPECT_FALSE(outcome.time);
    job.pass(1s);
    job.expect_sums(kLarge);
    for (const Outcome& outcome : outcomes) EXPECT_TRUE(outcome.time && !outcome.error) << count;
  }
}

TEST(IdleGroups, NeverShowAStall) {
  SimulatedJob job(2);
  job.loss = 0.05;
  job.all_reduce_except(-1, 50'000);
  job.pass(1s);
  for (int look = 0; look < 200; ++look) {
    job.pass(100ms);
    const Statistics statistics = job.transport->statistics();
    ASSERT_EQ(statistics.senders.size(), 2);
    for (const auto* streams : {&statistics.senders, &statistics.receivers}) {
      for (const StreamStatus& stream : *streams) ASSERT_EQ(stream.state, StreamState::flowing) << stream.name;
    }
  }
}

TEST(Blame, AReceiveNamesADeadRankThatIsNoNeighbour) {
  SimulatedJob job(8);
  job.pass(1s);
  job.receive_from_anybody(0);
  job.pass(kTimeout / 2);
  job.hosts[3].kill();
  job.pass(kTimeout / 2 + 1ms);
  EXPECT_THAT(job.outcomes[0].error.value().what(), HasSubstr("rank 3 is not answering"));
}

TEST(Blame, AJoinThatIsBlockedEndsAfterTheSilenceIfAllListen) {
  SimulatedJob job(8, 1, {.timeout = kTimeout, .silence = 2s, .all_listening = true});
  job.is_cut = [](int from, int to) { return from == 5 || to == 5; };
  job.all_reduce_except(-1, 1);
  job.pass(2100ms);
  job.expect_others_name(5, "at 10.0.0.6:7000 has never answered");
  for (const Outcome& outcome : job.outcomes) EXPECT_THAT(outcome.error.value().what(), HasSubstr("may block UDP"));
}

TEST(Blame, ARankMayComeLaterThanTheSilence) {
  SimulatedJob job(3, 1, {.timeout = kTimeout, .silence = 2s});
  job.hosts[1].kill();
  job.refuses = [&](int rank) { return !job.hosts[rank].is_alive(); };
  job.all_reduce_except(1, 10);
  job.pass(5s);
  job.start(1);
  job.all_reduce(1, 10);
  job.pass(1s);
  job.expect_sums(10);
}

// Its host's refusals could as well come from a firewall before a rank that is paused.
TEST(Blame, ARankThatDiesBeforeItJoinsIsNamedAtTheSilenceIfAllHadListened) {
  SimulatedJob job(4, 1, {.timeout = kTimeout, .silence = 2s, .all_listening = true});
  job.hosts[1].kill();
  job.refuses = [](int rank) { return rank == 1; };
  job.all_reduce_except(1, 10);
  job.pass(2100ms);
  job.expect_others_name(1, "at 10.0.0.2:7000 has never answered");
  EXPECT_THAT(job.outcomes[0].error.value().what(), HasSubstr("port is closed"));
}

TEST(Blame, TheLikelyCauseFitsTheAddresses) {
  const Address own = Address::resolve("10.0.0.1:1");
  const Address peer = Address::resolve("10.0.0.2:1");
  EXPECT_THAT(likely_cause(own, Address::resolve("[fd00::2]:1"), {}, false), HasSubstr("IPv6"));
  EXPECT_THAT(likely_cause(own, Address::resolve("127.0.0.1:1"), {}, true), HasSubstr("loopback"));
  EXPECT_THAT(likely_cause(own, peer, Address::resolve("192.0.2.1:9"), false),
              HasSubstr("192.0.2.1:9, so it is behind NAT"));
  EXPECT_THAT(likely_cause(own, peer, {}, true), HasSubstr("closed"));
}

TEST(Blame, JoiningNamesARankThatNeverCame) {
  SimulatedJob job(8);
  job.is_cut = [](int from, int to) { return from == 5 || to == 5; };
  job.all_reduce_except(5, 1);
  job.pass(kTimeout + 1ms);
  job.expect_others_name(5, "is not answering");
}

}  // namespace
}  // namespace taketurns::collective
