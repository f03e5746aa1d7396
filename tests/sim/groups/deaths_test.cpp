// Ranks that end without a goodbye, in virtual time.
#include "groups/ending_job.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

TEST(FinishedRanks, MayRunTheirNextProgramOnTheSamePort) {
  for (const bool tcp_passes : {true, false}) {
    for (const std::string name : {"next", "world"}) {
      SCOPED_TRACE(name + (tcp_passes ? "" : " without TCP"));
      EndingJob job(3, tcp_passes);
      job.name_groups(name);
      job.kill_visibly(2);
      job.start(2);
      job.pass(kSilence + 1s);
      job.expect_a_message_to_pass();
      job.start(0);
      job.start(1);
      job.expect_to_sum();
    }
  }
}

TEST(FinishedRanks, ThatAreNeededAndHaveBeenReplacedAreNamedAsRestarted) {
  for (const bool tcp_passes : {true, false}) {
    EndingJob job(3, tcp_passes);
    job.receive_from(0, 2);
    job.start(2);
    job.pass(600ms);
    EXPECT_EQ(job.outcomes[0].error.value().code(), ErrorCode::peer_restarted);
    job.barrier();
    job.pass(600ms);
    for (const Outcome& outcome : job.outcomes) EXPECT_EQ(outcome.error.value().code(), ErrorCode::peer_restarted);
  }
}

TEST(FinishedRanks, FailOnlyWhatNeedsThemWhereNoTcpPasses) {
  EndingJob job(8, false);
  job.send_to(0, 3);  // This leaves an idle stream to a rank that is no neighbour.
  job.receive_from(3, 0);
  job.pass(1s);
  for (int rank = 2; rank < job.size(); ++rank) job.hosts[rank].kill();
  job.pass(4 * kSilence);
  job.expect_a_message_to_pass();
  job.receive_from(0, 3);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 3 at"));
}

TEST(DeathsWithAllNeighbours, ShowInASmallGroupToARankThatNeverMetTheDeadOne) {
  EndingJob job(8);
  job.receive_from(0, 3);
  job.kill_all_but(0);
  job.pass(1500ms);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 3 at"));
}

TEST(DeathsWithAllNeighbours, ShowInALargeGroupToARankThatWaitsForTheDeadOne) {
  EndingJob job(70);
  job.receive_from(0, 27);
  job.pass(100ms);
  job.kill_all_but(0);
  job.pass(1500ms);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 27 at"));
}

TEST(DeathsWithAllNeighbours, ShowAfterOneSilenceHoweverManyWentUnseen) {
  for (const int source : {Group::kAnySource, 75}) {
    EndingJob job(90);
    job.kill_all_but(0);
    job.pass(1s);
    job.receive_from(0, source);
    job.pass(kSilence + 2500ms);
    EXPECT_THAT(job.error_of(0), HasSubstr(source == 75 ? "rank 75 at" : "ended without a goodbye")) << source;
  }
}

// The survivor may lack only the token of a rank that it does not watch.
TEST(DeathsWithAllNeighbours, ShowAfterOneSilenceAtAnyMomentOfABarrier) {
  for (int late = 1; late < 8; ++late) {
    EndingJob job(8, false);
    job.barrier();
    job.pass(1s);
    job.is_cut = [late](int from, int to) { return from == 0 && to == late; };
    job.barrier();
    job.pass(5ms);
    for (int rank = 0; rank < 8; ++rank) rank != late ? job.hosts[rank].kill() : void();
    job.pass(kSilence + 3s);
    EXPECT_TRUE(job.outcomes[late].time) << late;
  }
}

TEST(DeathsWithAllNeighbours, ShowEvenIfAnotherProcessAnswersAtTheAddress) {
  for (const bool tcp_passes : {true, false}) {
    EndingJob job(8, tcp_passes);
    for (const int rank : {1, 2, 4, 5, 7}) job.close(rank);
    job.pass(100ms);
    job.kill_visibly(3);
    job.refuses = [](int) { return true; };
    job.name_groups("next");
    job.start(3);
    job.receive_from(0, 3);
    job.pass(tcp_passes ? Duration(2s) : 2 * kSilence + 1s);
    EXPECT_THAT(job.error_of(0), HasSubstr("rank 3 at"));
  }
}

TEST(Deaths, FailABarrierThatTheDeadRankHadCalledAndABusyOneHasNot) {
  for (const int size : {3, 4, 11}) {
    for (int busy = 1; busy < size; ++busy) {
      EndingJob job(size);
      for (int rank = 0; rank < size; ++rank) {
        if (rank != busy) job.call(rank, [](const Planner& planner) { return planner.barrier(); });
      }
      job.pass(100ms);
      job.kill_visibly(0);
      job.pass(1s);
      for (int rank = 1; rank < size; ++rank) EXPECT_TRUE(rank == busy || job.outcomes[rank].error) << rank;
    }
  }
}

// Until the new process starts, the others see just what they would if it never came.
TEST(DeathsBeforeAJoin, LeaveTheWholeTimeoutForAnotherProcessToTakeThePlace) {
  for (const bool dies_first : {true, false}) {
    EndingJob job(3);
    if (dies_first) job.kill_visibly(2);
    job.pass(1500ms);
    job.name_groups("next");
    for (const int rank : {0, 1}) job.regroup(rank);
    job.kill_visibly(2);
    job.pass(kTimeout - 3s);
    job.start(2);
    job.expect_to_sum();
  }
}

TEST(DeathsBeforeAJoin, ShowIfAnEarlierGroupHadAWitnessAndAllListen) {
  SimulatedJob job(3, 1, {.timeout = kTimeout, .silence = kSilence, .all_listening = true});
  job.lingers = true;
  job.pass(1s);
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(100ms);
  job.name_groups("next");
  for (const int rank : {0, 1}) job.regroup(rank);
  job.all_reduce_except(2, 10);
  job.pass(1500ms);
  EXPECT_FALSE(job.outcomes[0].time);
  job.kill_visibly(2);
  job.pass(1500ms);
  job.expect_others_name(2, "at");
}

TEST(AnySource, WaitsForItsWholeTimeoutAndThenNamesTheAbsentRanks) {
  EndingJob job(4);
  job.kill_visibly(2);
  job.close(3);
  job.receive_from_anybody(0);
  job.pass(kTimeout - 1ms);
  EXPECT_FALSE(job.outcomes[0].time) << job.error_of(0);
  job.pass(2ms);
  EXPECT_THAT(job.error_of(0), testing::AllOf(HasSubstr("rank 2 at"), HasSubstr("rank 3 has left")));
}

TEST(AnySource, WaitsOnlyAsLongAfterADeathAsItsOptionSays) {
  for (const Duration limit : {0s, 3s}) {
    for (const Duration delay : {0s, 5s}) {
      SimulatedJob job(8, 1, {.timeout = kTimeout, .timeout_after_death = limit});
      job.pass(1s);
      job.kill_visibly(2);
      job.pass(delay);
      job.receive_from_anybody(0);
      job.pass(limit * 99 / 100);
      EXPECT_FALSE(job.outcomes[0].time);
      job.pass(1s);
      EXPECT_THAT(job.error_of(0), HasSubstr("rank 2 at"));
    }
  }
}

TEST(AnySource, IsNotHurriedByADeparture) {
  SimulatedJob job(3, 1, {.timeout = kTimeout, .timeout_after_death = 0s});
  job.pass(1s);
  job.close(2);
  job.receive_from_anybody(0);
  job.pass(kTimeout - 1s);
  job.send_to(1, 0);
  job.pass(500ms);
  EXPECT_TRUE(job.has_succeeded(0)) << job.error_of(0);
}

TEST(OpenBug, ADeathWithAllNeighboursShowsLateToAStrangerInALargeGroup) {
  EndingJob job(70);
  job.kill_all_but(0);
  job.receive_from(0, 27);
  job.pass(2s);
  const bool has_shown = job.outcomes[0].time.has_value();
  job.pass(kTimeout);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 27"));
  expect_known_fault(!has_shown, job.error_of(0));
}

TEST(OpenBug, ADeathBeforeJoiningShowsLate) {
  SimulatedJob job(4, 1, {.timeout = kTimeout, .silence = kSilence, .all_listening = true});
  job.hosts[1].kill();
  job.refuses = [](int rank) { return rank == 1; };
  job.all_reduce_except(1, 10);
  job.pass(2s);
  const bool has_shown = job.outcomes[0].time.has_value();
  job.pass(kSilence);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 1"));
  expect_known_fault(!has_shown, job.error_of(0));
}

TEST(OpenBug, ADeathBeforeJoiningShowsOnlyAtTheTimeoutUnlessAllListen) {
  SimulatedJob job(4, 1, {.timeout = kTimeout, .silence = kSilence});
  job.kill_visibly(1);
  job.all_reduce_except(1, 10);
  job.pass(kSilence + 2s);
  const bool has_shown = job.outcomes[0].time.has_value();
  job.pass(kTimeout);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 1"));
  expect_known_fault(!has_shown, job.error_of(0));
}

}  // namespace
}  // namespace taketurns::collective
