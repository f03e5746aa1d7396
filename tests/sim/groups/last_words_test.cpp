// Calls that end without waiting for an acknowledgement, in virtual time.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

constexpr Duration kSilence = 3s;

/// Its first calls have opened the lines.
struct WarmJob : SimulatedJob {
  explicit WarmJob(int size, bool tcp_passes = true)
      : SimulatedJob(size, 1, {.timeout = kTimeout, .silence = kSilence}, tcp_passes) {
    for (int round = 0; round < 2; ++round) {
      all_reduce_except(-1, 10);
      pass(500ms);
      send(10);
      pass(500ms);
    }
  }

  void repair() {
    is_cut = [](int, int) { return false; };
    wake_witnesses();
  }
};

TEST(LastWords, LetARankBeKilledThoughNoneOfItsTokensHasArrived) {
  for (const int size : {2, 3, 4}) {
    WarmJob job(size);
    job.all_reduce_except(-1, 10);
    job.is_cut = [&](int from, int) { return from == 1 && job.data[1] != pattern(1, 10); };
    job.pass(1ms);
    ASSERT_TRUE(job.has_succeeded(1)) << size;
    job.kill_visibly(1);
    job.pass(1s);
    ASSERT_FALSE(job.outcomes[0].time);
    job.repair();
    job.pass(1ms);
    job.expect_sums(10);
  }
}

TEST(LastWords, AreAwaitedThoughOthersHaveReportedTheDeath) {
  for (const bool is_repaired : {true, false}) {
    WarmJob job(4);
    job.is_cut = [](int from, int to) { return from == 1 && to == 0; };
    job.barrier();
    job.pass(1ms);
    ASSERT_TRUE(job.has_succeeded(1));
    job.kill_visibly(1);
    job.pass(2s);
    ASSERT_EQ(job.process(0).deaths, std::set({1}));
    ASSERT_FALSE(job.outcomes[0].time);
    if (is_repaired) job.repair();
    job.pass(kSilence - 1s);
    EXPECT_TRUE(job.outcomes[0].time);
    EXPECT_EQ(job.has_succeeded(0), is_repaired);
  }
}

TEST(LastWords, DoNotVouchForARankThatWasKilledInTheCall) {
  WarmJob job(2);
  Numbers gathered(10);
  job.call(0, [&](const Planner& planner) { return planner.gather({}, {{}, bytes(gathered)}, 0); });
  job.pass(10ms);
  job.kill_visibly(0);
  job.call(1, [&](const Planner& planner) { return planner.gather(bytes(job.data[1]), {}, 0); });
  job.pass(1s);
  job.expect_others_name(0, "at");
}

TEST(LastWords, GiveWayToAcknowledgementsWhereNoTcpPasses) {
  WarmJob job(2, false);
  job.is_cut = [](int from, int) { return from == 1; };
  job.barrier();
  job.pass(1s);
  EXPECT_FALSE(job.outcomes[1].time);
  job.repair();
  job.pass(100ms);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1));
}

TEST(LastWords, TellWhichSendsARankHadReceivedBeforeItWent) {
  constexpr int kSends = 200;
  for (const bool is_killed : {true, false}) {
    WarmJob job(3);
    job.lingers = true;
    std::array<std::set<int>, 2> succeeded;
    int sends_ended = 0;
    const auto completion = [&](int rank, int tag) {
      const auto finish = [&, rank, tag](const std::optional<Error>& error, int) {
        if (!error) succeeded[rank].insert(tag);
        sends_ended += rank == 0 ? 1 : 0;
      };
      return Completion{kTimeout, finish, [] { return Attention(); }};
    };
    for (int tag = 0; tag < kSends; ++tag)
      job.hosts[0].run([&, tag] { job.process(0).communicator->send({}, 1, tag, {}, completion(0, tag)); });
    job.pass(20ms);
    job.is_cut = [](int from, int to) { return from == 1 && to == 0; };
    // More receives wait for their receipts than words have room for, unless a goodbye would end them all.
    for (int tag = kSends - 1; tag >= 0; tag -= is_killed ? 2 : 5)
      job.hosts[1].run([&, tag] { job.process(1).communicator->receive({}, 0, tag, {}, completion(1, tag)); });
    job.pass(20ms);
    EXPECT_GE(succeeded[1].size(), kSends / 5);
    is_killed ? job.kill_visibly(1) : job.close(1);
    job.pass(1800ms);
    EXPECT_EQ(sends_ended, 0);
    job.repair();
    job.pass(1ms);
    EXPECT_EQ(sends_ended, kSends);
    EXPECT_EQ(succeeded[0], succeeded[1]);
  }
}

/// Plays a barrier that all but one rank may enter, and returns the crossings after which each rank has passed it.
std::map<int, int> crossings_to_pass(const std::vector<Address>& members, int absent) {
  std::deque<BarrierPattern> patterns;
  std::vector<ClosingBarrier> barriers;
  barriers.reserve(members.size());
  for (int rank = 0; rank < std::ssize(members); ++rank)
    barriers.emplace_back(patterns.emplace_back(BarrierPattern::for_calls({rank, members})), rank, Signature());
  std::map<int, int> passed;
  for (int crossings = 0;; ++crossings) {
    std::vector<std::pair<int, int>> tokens;
    for (int rank = 0; rank < std::ssize(members); ++rank) {
      if (rank == absent) continue;
      while (const std::optional<int> peer = barriers[rank].next_to_tell()) tokens.emplace_back(rank, *peer);
      if (barriers[rank].is_passed()) passed.emplace(rank, crossings);
    }
    if (tokens.empty()) return passed;
    for (const auto& [from, to] : tokens) EXPECT_TRUE(barriers[to].take(from, {}));
  }
}

TEST(ClosingBarrier, NeedsEveryRankAndFewCrossings) {
  Random random(1);
  for (int size = 1; size <= 70; ++size) {
    for (const int hosts : {1, 3, size}) {
      SCOPED_TRACE(testing::Message() << size << " ranks on " << hosts << " hosts");
      std::vector<Address> members(size);
      for (int rank = 0; rank < size; ++rank) members[rank] = Address::ipv4(1 + rank % hosts, 1 + rank);
      const int most =
          static_cast<int>(std::bit_width<unsigned>(size - 1) + 1) / 2 + (size > 8 && hosts < size ? 2 : 0);
      const std::map<int, int> passed = crossings_to_pass(members, -1);
      EXPECT_EQ(std::ssize(passed), size);
      EXPECT_THAT(passed, testing::Each(testing::Pair(testing::_, testing::Le(most))));
      EXPECT_THAT(crossings_to_pass(members, static_cast<int>(random.below(size))), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace taketurns::collective
