// What a success proves, and how news of a rank reaches the others, in virtual time.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

constexpr Duration kDeliverySilence = 3s;

struct JoinedJob : SimulatedJob {
  explicit JoinedJob(int size) : SimulatedJob(size, 1, {.timeout = kTimeout, .silence = kDeliverySilence}) { pass(1s); }

  /// Only ranks 0 and 3 remain, which are no neighbours in a group of eight.
  void thin_out() {
    for (const int rank : {1, 2, 4, 5, 6, 7}) close(rank);
    pass(1500ms);
  }
};

TEST(Success, NeverComesBeforeTheLastRankHasTheData) {
  for (const int size : {2, 4}) {
    for (const bool is_broadcast : {false, true}) {
      for (const bool is_seen : {false, true}) {
        JoinedJob job(size);
        const int last = size - 1;
        for (int rank = 0; rank < size; ++rank) {
          job.data[rank] = pattern(rank, 5'000'000);
          job.call(rank, [&, rank](const Planner& planner) {
            return is_broadcast ? planner.broadcast(bytes(job.data[rank]), 0)
                                : planner.reduce(bytes(job.data[rank]), DataType::int32, Reduction::sum, last);
          });
        }
        job.pass(50ms);
        is_seen ? job.kill_visibly(last) : job.hosts[last].pause();
        job.pass(is_seen ? Duration(1s) : kDeliverySilence + 1s);
        job.expect_others_name(last, "at");
      }
    }
  }
}

TEST(Success, OfASmallStepNeedsItsDeliveryToo) {
  JoinedJob job(2);
  Numbers gathered(1);
  job.data[1] = {7};
  job.is_cut = [](int from, int) { return from == 1; };
  job.call(0, [&](const Planner& planner) { return planner.gather({}, {{}, bytes(gathered)}, 0); });
  job.call(1, [&](const Planner& planner) { return planner.gather(bytes(job.data[1]), {}, 0); });
  job.pass(kTimeout);
  EXPECT_TRUE(job.outcomes[1].error);
}

TEST(Success, OfARankThatHasLeftIsSharedEvenIfTheGroupThenFails) {
  JoinedJob job(4);
  job.all_reduce_except(-1, 10);
  job.closes_when_done = true;
  // Rank 1 hears no last token from rank 3, and does not hear it leave either.
  job.is_cut = [&](int from, int to) { return from == 3 && to == 1 && job.data[3] != pattern(3, 10); };
  job.pass(100ms);
  ASSERT_FALSE(job.outcomes[1].time);
  job.closes_when_done = false;
  job.abort(1, "nobody is left");
  job.pass(1ms);
  job.expect_sums(10);
}

// Rank 1 sends rank 0 a signature, but no token.
TEST(Success, OfABarrierNeedsNoRankThatHasPassedIt) {
  for (const bool exits : {false, true}) {
    JoinedJob job(9);
    job.exits_when_done = exits;
    job.is_cut = [](int from, int to) { return from == 1 && to == 0; };
    job.barrier();
    job.pass(100ms);
    job.is_cut = [](int, int) { return false; };
    job.pass(exits ? kDeliverySilence : 1s);
    for (int rank = 0; rank < job.size(); ++rank) EXPECT_TRUE(job.has_succeeded(rank)) << job.error_of(rank);
    if (exits) continue;
    job.all_reduce_except(-1, 10);
    job.pass(1s);
    job.expect_sums(10);
  }
}

TEST(Attempts, MessagesWaitForALateRankToJoin) {
  SimulatedJob job(3);
  job.hosts[2].kill();
  job.send(10);
  job.pass(3s);
  EXPECT_FALSE(job.outcomes[0].time || job.outcomes[1].time);
  job.start(2);
  job.pass(1s);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1) && job.data[0] == job.data[1]);
}

TEST(Attempts, ShareNoNameOfAStream) {
  std::set<std::string> names;
  JoinedJob job(2);
  job.lingers = true;
  for (int attempt = 0; attempt < 4; ++attempt) {
    job.all_reduce_except(-1, 50'000);
    job.pass(1s);
    job.send(100'000);
    job.pass(1s);
    const Statistics statistics = job.transport->statistics();
    EXPECT_GE(statistics.receivers.size(), 3);
    for (const StreamStatus& stream : statistics.receivers)
      EXPECT_TRUE(names.insert(stream.name).second) << stream.name;
    for (const int rank : {0, 1}) job.close(rank);
    job.pass(1s);
    job.name_groups(job.options().name, 1);
    for (const int rank : {0, 1}) rank == attempt ? job.start(rank) : job.regroup(rank);
  }
}

TEST(News, ReachesTheLastTwoRanks) {
  for (const int event : {0, 1, 2}) {
    JoinedJob job(8);
    job.thin_out();
    job.receive_from(0, 3);
    event == 0 ? job.kill_visibly(3) : event == 1 ? job.abort(3, "no data") : job.close(3);
    job.pass(1s);
    EXPECT_THAT(job.error_of(0), HasSubstr(event == 0 ? "is dead" : event == 1 ? "no data" : "rank 3 has left"));
  }
}

TEST(News, OfARankThatClosedDuringACutComesAfterIt) {
  for (const bool aborts : {false, true}) {
    JoinedJob job(3);
    job.lingers = true;
    job.is_cut = [](int from, int to) { return from == 2 || to == 2; };
    job.receive_from(0, 2);
    if (aborts) job.abort(2, "corrupt");
    job.close(2);
    job.pass(2500ms);
    job.is_cut = [](int, int) { return false; };
    job.pass(400ms);
    EXPECT_THAT(job.error_of(0), HasSubstr(aborts ? "corrupt" : "rank 2 has left"));
  }
}

TEST(News, OfADeathFailsACollectiveThatNoOtherRankHasCalled) {
  JoinedJob job(4);
  job.kill_visibly(2);
  job.all_reduce(0, 100'000);
  job.pass(1s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 2 at"));
}

TEST(News, OfACutBetweenTwoRanksThatAreNoNeighboursNamesBoth) {
  for (const bool have_met : {false, true}) {
    JoinedJob job(8);
    for (int round = have_met ? 0 : 1; round < 2; ++round) {
      if (round == 1) job.cut(0, 3);
      job.send_to(0, 3);
      job.receive_from(3, 0);
      job.pass(round == 0 ? Duration(1s) : kDeliverySilence + 2s);
    }
    EXPECT_THAT(job.error_of(0), testing::AllOf(HasSubstr("rank 0"), HasSubstr("rank 3")));
    EXPECT_EQ(job.outcomes[0].error.value().code(), ErrorCode::peer_silent);
  }
}

TEST(HealthyJobs, OutliveARankThatExitedWithoutAGoodbye) {
  JoinedJob job(3);
  job.kill_visibly(2);
  job.receive_from_anybody(0);
  job.pass(2 * kDeliverySilence);
  job.send_to(1, 0);
  job.pass(1s);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1));
}

TEST(HealthyJobs, WaitLongerThanTheSilenceForARankThatIsOnlyBusy) {
  JoinedJob job(8);
  for (int round = 0; round < 2; ++round) {
    job.all_reduce_except(3, 20'000'000 / 4);
    job.pass(2 * kDeliverySilence);
    job.all_reduce(3, 20'000'000 / 4);
    job.pass(1s);
    job.expect_sums(20'000'000 / 4);
  }
}

TEST(HealthyJobs, SurviveAPauseBehindAFirewallThatRejects) {
  JoinedJob job(2);
  job.refuses = [](int rank) { return rank == 1; };
  job.hosts[1].pause();
  job.all_reduce_except(-1, 10);
  job.pass(2500ms);
  job.hosts[1].resume();
  job.pass(1s);
  job.expect_sums(10);
}

TEST(HealthyJobs, SurviveASuspensionThatReachesOneRankFirst) {
  for (const bool is_message : {false, true}) {
    JoinedJob job(2);
    job.hosts[0].pause();
    is_message ? job.send(10) : job.all_reduce_except(-1, 10);
    job.pass(1500ms);
    job.hosts[1].pause();
    job.pass(3 * kTimeout);
    job.hosts[1].resume();
    job.pass(100ms);
    job.hosts[0].resume();
    job.pass(1s);
    EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1)) << job.error_of(1);
  }
}

TEST(HeldCalls, TimeOutBehindACallbackThatNeverReturns) {
  JoinedJob job(2);
  job.keep_place(0);
  job.all_reduce(0, 10);
  job.pass(kTimeout + 1ms);
  EXPECT_THAT(job.error_of(0), HasSubstr("an earlier callback"));
}

}  // namespace
}  // namespace taketurns::collective
