// Ranks that close their group, in virtual time.
#include "groups/ending_job.h"

namespace taketurns::collective {
namespace {

TEST(Departures, AreNamedByAReceiveFromAnybodyBesideAnyDeath) {
  for (const bool has_death : {false, true}) {
    EndingJob job(3);
    job.close(1);
    has_death ? job.kill_visibly(2) : job.close(2);
    job.pass(2s);
    job.receive_from_anybody(0);
    job.pass(10ms);
    EXPECT_THAT(job.error_of(0), testing::AllOf(HasSubstr("rank 1"), HasSubstr("rank 2")));
  }
}

TEST(Departures, OfARankThatLeavesJustAfterAllItsNeighboursAreHeard) {
  EndingJob job(8);
  job.lingers = true;
  for (const int rank : {1, 2, 4, 5, 7}) job.close(rank);
  job.pass(10ms);
  job.close(3);
  job.receive_from(0, 3);
  job.pass(1s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 3 has left"));
}

TEST(Departures, OfMostRanksTogetherAreAllHeard) {
  for (const int size : {24, 70}) {
    for (const Duration spread : {0ms, 1ms, 50ms}) {
      SCOPED_TRACE(std::to_string(size) + " ranks within " + to_string(spread));
      EndingJob job(size, false);
      job.close_all_but({0}, spread);
      job.receive_from_anybody(0);
      job.pass(spread + 100ms);
      EXPECT_THAT(job.error_of(0), HasSubstr("no other rank is left"));
      EXPECT_EQ(job.running(), 1);
    }
  }
}

TEST(Departures, OfAllRanksTogetherKeepNoneWaiting) {
  for (const int size : {8, 24, 70}) {
    for (const Duration spread : {0ms, 1ms, 50ms}) {
      EndingJob job(size, false);
      job.close_all_but({}, spread);
      job.pass(spread + 100ms);
      EXPECT_EQ(job.running(), 0) << size << " ranks within " << to_string(spread);
    }
  }
}

TEST(Departures, OfMostRanksLetTheLastTwoSeeEachOthersDeath) {
  EndingJob job(70);
  job.close_all_but({0, 27}, 1ms);
  job.pass(1s);
  job.receive_from_anybody(0);
  job.kill_visibly(27);
  job.pass(2s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 27 at"));
}

TEST(Departures, LeaveNoRankWaitingForATokenThatACutHasHeldUp) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedJob job(4, seed, {.timeout = kTimeout, .silence = kSilence}, false);
    job.pass(1s);
    job.closes_when_done = job.lingers = true;
    job.cut(0, 1);
    job.barrier();
    job.pass(kSilence + 1s);
    for (const Outcome& outcome : job.outcomes) EXPECT_TRUE(outcome.time) << seed;
  }
}

}  // namespace
}  // namespace taketurns::collective
