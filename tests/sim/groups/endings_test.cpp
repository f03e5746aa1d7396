// Ranks that end without a goodbye, and the processes and groups that come after them, in virtual time.
#include "collective/simulated_job.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

constexpr Duration kSilence = 4s;

struct EndingJob : SimulatedJob {
  explicit EndingJob(int size, bool tcp_passes = true)
      : SimulatedJob(size, 1, {.timeout = kTimeout, .silence = kSilence}, tcp_passes) {
    pass(1s);
  }

  void expect_a_message_to_pass() {
    send(10);
    pass(500ms);
    EXPECT_TRUE(has_succeeded(0) && has_succeeded(1)) << error_of(0);
  }

  void expect_to_sum() {
    all_reduce_except(-1, 10);
    pass(1500ms);
    expect_sums(10);
  }

  /// The ranks close and exit in a scattered order.
  void close_all_but(const std::set<int>& survivors, Duration spread) {
    for (int rank = 0; rank < size(); ++rank) {
      if (!survivors.contains(rank)) after(spread * (rank * rank * 37 % 101) / 101, [this, rank] { close(rank); });
    }
  }

  int64_t running() const { return std::ranges::count_if(hosts, &sim::Host::is_alive); }

  void kill_all_but(int survivor) {
    for (int rank = 0; rank < size(); ++rank) {
      if (rank != survivor) kill_visibly(rank);
    }
  }
};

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

TEST(FrozenRanks, FailAnIdleGroupAtTheSilenceOrWithoutTcpWhenTheyWake) {
  for (const bool tcp_passes : {true, false}) {
    EndingJob job(3, tcp_passes);
    job.hosts[2].pause();
    job.pass(kSilence + 200ms);
    if (!tcp_passes) job.hosts[2].resume();
    job.pass(500ms);
    job.send(10);
    EXPECT_THAT(job.error_of(0), HasSubstr("rank 2 at"));
  }
}

// The join of a later group asks this one which ranks are lost.
TEST(FrozenRanks, AreAllNamedThoughTheFirstHasFailedTheGroup) {
  for (const bool was_aborted : {false, true}) {
    EndingJob job(4);
    if (was_aborted) job.abort(3, "enough");
    job.pass(1s);
    for (const int rank : {0, 1}) job.hosts[rank].pause();
    job.pass(kSilence + 1s);
    for (const int rank : {2, 3}) EXPECT_EQ(job.process(rank).deaths, std::set({0, 1})) << was_aborted;
  }
}

TEST(FrozenRanks, AreNamedBeyondTheirNeighboursAfterAnAbort) {
  for (const int size : {6, 40}) {
    EndingJob job(size);
    job.abort(3, "enough");
    job.pass(1s);
    job.hosts[3].pause();
    job.pass(kSilence + 1s);
    for (const int neighbour : {2, 4}) EXPECT_EQ(job.process(neighbour).deaths, std::set({3})) << size;
    job.pass(kSilence);
    for (int rank = 0; rank < size; ++rank) {
      if (rank == 3) continue;
      EXPECT_EQ(job.process(rank).deaths, std::set({3})) << rank << " of " << size;
    }
  }
}

TEST(FrozenRanks, AreLostToAllRanksOrToNone) {
  for (const bool was_paused : {false, true}) {
    EndingJob job(12);
    job.abort(3, "enough");
    job.pass(1s);
    for (int denials = 0; denials < 2; ++denials) {
      job.is_cut = [=](int from, int to) { return !was_paused && std::min(from, to) == 1 && std::max(from, to) == 2; };
      if (was_paused) job.hosts[2].pause();
      job.pass(kSilence + 1s);
      job.is_cut = [](int, int) { return false; };
      if (was_paused) job.hosts[2].resume();
      job.pass(2 * kSilence);
      for (int rank = 3; rank < job.size(); ++rank)
        EXPECT_EQ(job.process(rank).deaths, was_paused ? std::set({2}) : std::set<int>()) << rank;
    }
    job.hosts[2].pause();
    job.pass(2 * kSilence + 1s);
    for (int rank = 3; rank < job.size(); ++rank)
      EXPECT_EQ(job.process(rank).deaths, std::set({2})) << rank << " " << was_paused;
  }
}

TEST(CutOffRanks, MakeNoOtherCountAsLostInAFailedGroup) {
  const std::map<std::string, std::function<bool(int, int)>> cuts{
      {"both ways", [](int from, int to) { return (from < 2) != (to < 2); }},
      {"deaf", [](int from, int to) { return from >= 2 && to < 2; }},
      {"one pair", [](int from, int to) { return std::min(from, to) == 1 && std::max(from, to) == 2; }}};
  for (const auto& [name, cut] : cuts) {
    for (Duration length = kSilence - 500ms; length < 3 * kSilence; length += length < kSilence + 1s ? 250ms : 3s) {
      SCOPED_TRACE(name + " for " + to_string(length));
      EndingJob job(12);
      job.abort(3, "enough");
      job.pass(1s);
      job.is_cut = cut;
      job.pass(length);
      job.is_cut = [](int, int) { return false; };
      job.pass(2 * kSilence);
      const bool must_be_known = name == "both ways" && length > 2 * kSilence + 1s;
      for (int rank = 2; rank < job.size(); ++rank) {
        EXPECT_THAT(job.process(rank).deaths, testing::Each(testing::Lt(2))) << rank;
        EXPECT_TRUE(!must_be_known || job.process(rank).deaths == std::set({0, 1})) << rank;
      }
    }
  }
}

TEST(CutOffRanks, CountAsLostToThemselvesToo) {
  for (const bool was_aborted : {false, true}) {
    EndingJob job(8);
    if (was_aborted) job.abort(3, "enough");
    job.pass(1s);
    job.is_cut = [](int from, int to) { return from == 2 || to == 2; };
    job.pass(kSilence + 1s);
    EXPECT_THAT(job.process(2).deaths, testing::Contains(2)) << was_aborted;
    EXPECT_EQ(job.process(3).deaths, std::set({2})) << was_aborted;
  }
}

TEST(ReusedNames, WaitForAGoodbyeThatACutHasHeldUp) {
  EndingJob job(3);
  job.lingers = true;
  job.is_cut = [](int from, int to) { return from == 2 || to == 2; };
  job.close(2);
  job.pass(2100ms);
  job.regroup(2);
  job.is_cut = [](int, int) { return false; };
  job.pass(1s);
  job.expect_a_message_to_pass();
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(100ms);
  for (const int rank : {0, 1}) job.regroup(rank);
  job.expect_to_sum();
}

/// Each rank makes a group of one name for every round, and closes it if its sum is slow. Some are late for a round.
/// A sum's size is its round's number, so groups of different rounds that meet show as calls that differ.
struct SkippingJob : SimulatedJob {
  static constexpr int kRounds = 6;

  SkippingJob(int size, uint64_t seed) : SimulatedJob(size, seed, {.timeout = 120s}), random(seed) {
    lingers = true;
    pass(1s);
    for (int rank = 0; rank < size; ++rank) end_round(rank, 0);
  }

  void play(int rank, int round) {
    regroup(rank);
    all_reduce(rank, round);
    if (round < kRounds) await(rank, round, now() + (random.chance(0.2) ? 0s : random.up_to(1500ms)));
  }

  void await(int rank, int round, Time limit) {
    after(1ms,
          [=, this] { outcomes[rank].time || now() >= limit ? end_round(rank, round) : await(rank, round, limit); });
  }

  void end_round(int rank, int round) {
    if (const std::optional<Error>& error = outcomes[rank].error) {
      EXPECT_THAT(error->what(), HasSubstr(" left the group")) << "round " << round;
    }
    const Duration delay = random.chance(0.8 / size()) ? random.up_to(7s) : 0s;
    hosts[rank].run(
        [=, this] { process(rank).close([=, this] { after(delay, [=, this] { play(rank, round + 1); }); }); });
  }

  Random random;
};

TEST(ReusedNames, MeetInTheirOrderThoughSomeAreClosedBeforeTheyHaveJoined) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    SkippingJob job(std::array{2, 2, 3, 4, 7, 12}[seed % 6], seed);
    job.loss = seed / 6 % 2 == 0 ? 0 : 0.1;
    if (seed / 12 % 2 == 1) {
      job.after(job.random.up_to(3s), [&] {
        job.is_cut = [](int from, int to) { return from == 1 || to == 1; };
        job.after(job.random.up_to(7s), [&] { job.is_cut = [](int, int) { return false; }; });
      });
    }
    job.pass(70s);
    job.expect_sums(SkippingJob::kRounds);
  }
}

TEST(ReusedNames, MeetNoRankThatWasLaterThanTheTimeout) {
  EndingJob job(2);
  job.lingers = true;
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(1s);
  job.regroup(0);
  job.close(0);
  job.pass(kTimeout / 2);
  job.regroup(0);
  job.all_reduce(0, 10);
  job.pass(kTimeout / 2 + 1s);
  job.regroup(1);
  job.all_reduce(1, 10);
  job.pass(kTimeout + 1s);
  EXPECT_THAT(job.error_of(0), HasSubstr("has made fewer groups of this name"));
  EXPECT_THAT(job.error_of(1), HasSubstr("rank 0 left the group"));
  for (const int rank : {0, 1, 1}) {
    EXPECT_TRUE(job.outcomes[rank].error);
    job.close(rank);
    job.pass(2100ms);
    job.regroup(rank);
    job.all_reduce(rank, 10);
    job.pass(500ms);
  }
  job.expect_sums(10);
}

TEST(ReusedNames, MeetNoLateRankThatAFailedJoinHasMissed) {
  for (const ErrorCode code : {ErrorCode::deadline, ErrorCode::peer_silent, ErrorCode::peer_restarted}) {
    for (const int size : {2, 6}) {
      SCOPED_TRACE(testing::Message() << to_string(code) << " of " << size);
      EndingJob job(size);
      job.lingers = true;
      for (int rank = 0; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      for (int rank = 1; rank < size; ++rank) job.regroup(rank);
      job.pass(1s);
      code == ErrorCode::deadline ? job.pass(kTimeout) : job.fail_locally(1, Error(code, "a fault"));
      job.pass(1s);
      for (int rank = 1; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      for (int rank = 0; rank < size; ++rank) job.regroup(rank);
      job.all_reduce_except(-1, 10);
      job.pass(kTimeout + 1s);
      EXPECT_THAT(job.error_of(1), HasSubstr("has made fewer groups of this name"));
      for (const Outcome& outcome : job.outcomes) EXPECT_TRUE(outcome.error);

      for (int rank = 0; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      job.name_groups("another");
      for (int rank = 0; rank < size; ++rank) job.regroup(rank);
      job.expect_to_sum();
    }
  }
}

TEST(ReusedNames, MeetNoLateRankThatAGroupInBetweenLeftOut) {
  EndingJob job(3);
  job.lingers = true;
  const std::vector<Address> all{job.hosts[0].address(), job.hosts[1].address(), job.hosts[2].address()};
  job.close(2);
  for (const std::vector<Address>& members : {all, {all[0], all[1]}, all}) {
    for (const int rank : {0, 1}) job.close(rank);
    job.pass(2100ms);
    job.list_all(members);
    for (const int rank : {0, 1}) job.regroup(rank);
    job.pass(100ms);
  }
  job.regroup(2);
  job.all_reduce_except(-1, 10);
  job.pass(2s);
  EXPECT_THAT(job.error_of(2), HasSubstr("left the group"));
  for (const int rank : {0, 1}) EXPECT_FALSE(job.outcomes[rank].time) << job.error_of(rank);
  job.close(2);
  job.pass(100ms);
  job.regroup(2);
  job.all_reduce(2, 10);
  job.pass(500ms);
  job.expect_sums(10);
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

TEST(CutOffRanks, AreGivenUpAfterOneSilenceThoughStrangersSuspectThemFirst) {
  constexpr Duration kLongSilence = 60s;
  for (const int size : {6, 8, 12, 20}) {
    for (const int cut_off : {1, 2, 3}) {
      SimulatedJob job(size, 1, {.timeout = 5 * kLongSilence, .silence = kLongSilence});
      job.barrier();
      job.pass(20s);
      job.is_cut = [cut_off](int from, int to) { return (from < cut_off) != (to < cut_off); };
      job.all_reduce_except(-1, 3000);
      job.pass(kLongSilence + 2s);
      for (int rank = cut_off; rank < size; ++rank) EXPECT_EQ(job.process(rank).deaths.size(), cut_off) << size;
    }
  }
}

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

}  // namespace
}  // namespace taketurns::collective
