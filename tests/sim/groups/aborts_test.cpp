// Aborts that must pass ranks which have ended, in virtual time.
#include "groups/ending_job.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

TEST(Abort, IsHeardAlthoughAllNeighboursHaveJustEndedUnseen) {
  EndingJob job(8, false);
  for (const int rank : {0, 2, 4, 5, 7}) job.hosts[rank].kill();
  job.abort(6, "enough");
  job.pass(100ms);
  job.hosts[6].kill();
  job.receive_from(1, 6);
  job.pass(2s);
  EXPECT_THAT(job.error_of(1), HasSubstr("rank 6 aborted the group: enough"));
}

TEST(Aborts, CrossAWideGapOfRanksThatEndedUnseen) {
  for (const bool exits : {false, true}) {
    EndingJob job(70);
    for (int rank = 1; rank < job.size(); ++rank) {
      if (rank != 27) job.kill_visibly(rank);
    }
    job.receive_from_anybody(0);
    job.abort(27, "enough");
    if (exits) job.close(27);
    job.pass(2s);
    EXPECT_THAT(job.error_of(0), HasSubstr("enough")) << exits;
  }
}

TEST(Aborts, AreHeardWithoutTcpOnceAllNeighboursHaveExited) {
  for (const bool exits : {false, true}) {
    EndingJob job(8, false);
    for (const int rank : {0, 2, 4, 5, 7}) job.hosts[rank].kill();
    job.abort(6, "enough");
    if (exits) job.close(6);
    job.receive_from(1, 6);
    job.pass(2s);
    EXPECT_THAT(job.error_of(1), HasSubstr("enough")) << exits;
  }
}

// Each pair hears itself, and has no neighbour in the other.
TEST(Aborts, ReachRanksBeyondThoseThatEndedUnseenWithoutTcp) {
  for (const Duration since_their_end : {0s, 2s}) {
    for (const bool exits : {false, true}) {
      EndingJob job(16, false);
      for (int rank = 2; rank < job.size(); ++rank) {
        if (rank != 6 && rank != 7) job.hosts[rank].kill();
      }
      job.pass(since_their_end);
      job.receive_from(0, 1);
      job.abort(6, "enough");
      if (exits) job.close(6), job.close(7);
      job.pass(1500ms);
      EXPECT_THAT(job.error_of(0), HasSubstr("enough")) << to_string(since_their_end) << exits;
    }
  }
}

TEST(Abort, OpenBugShowsAsADeathIfItsProcessIsKilledBeforeAnyRankHasHeardIt) {
  EndingJob job(3);
  job.receive_from(0, 2);
  job.is_cut = [](int from, int) { return from == 2; };
  job.abort(2, "enough");
  job.pass(1ms);
  job.is_cut = [](int, int) { return false; };
  job.kill_visibly(2);
  job.pass(2s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 2"));
  expect_known_fault(job.error_of(0).find("enough") == std::string::npos, job.error_of(0));
}

}  // namespace
}  // namespace taketurns::collective
