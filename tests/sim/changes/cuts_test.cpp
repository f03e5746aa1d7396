// Who is blamed and who is dropped, if ranks that are alive cannot work together.
#include "membership/cuts.h"

#include "changes/expectations.h"

namespace taketurns::collective {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Shrink, ARankThatIsDeafOrMuteTakesNoOtherWithIt) {
  for (const int victim : {0, 2}) {
    for (const bool is_deaf : {true, false}) {
      ElasticJob job(5);
      job.pass(1s);
      job.is_cut = [=](int from, int to) { return (is_deaf ? to : from) == victim; };
      job.pass(8s);
      expect_one_group(job, all_but(5, {victim}));
      EXPECT_TRUE(job.career(victim).error);
    }
  }
}

TEST(Shrink, OfTwoRanksThatCannotReachEachOtherOneIsLeftOut) {
  ElasticJob job(5);
  job.pass(1s);
  job.cut(1, 2);
  job.pass(12s);
  expect_one_group(job, all_but(5, {job.career(1).error ? 1 : 2}));
}

void expect_blame(const ElasticJob& job, int victim) {
  for (const int host : all_but(job.size(), {victim})) {
    const std::span<const int> ranks = job.career(host).stays.at(0).failure.value().failed_ranks();
    EXPECT_THAT(std::vector(ranks.begin(), ranks.end()), ElementsAre(victim))
        << host << ": " << job.career(host).stays[0].failure->what();
  }
}

// TCP connections time out before the default silence, so such a rank has none by then.
TEST(Shrink, NobodyBelievesTheDeathsThatADeafRankReports) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    ElasticJob job(4, seed, 5s, false);
    job.pass(1s);
    job.is_cut = [](int, int to) { return to == 3; };
    job.pass(10s);
    expect_one_group(job, {0, 1, 2});
    expect_blame(job, 3);
  }
}

TEST(Shrink, KeepsEveryRankIfTheCutHasBeenMended) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    ElasticJob job(4, seed, 5s, seed % 2 == 0);
    job.delay = [](int) { return 3s; };
    job.pass(1s);
    job.separate({3});
    job.pass(6500ms);
    job.separate({});
    job.pass(5s);
    expect_one_group(job, {0, 1, 2, 3});
    expect_blame(job, 3);
  }
}

using MendedCut = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(RanksOnEachHost, MendedCut, testing::Values(1, 2, 3), testing::PrintToStringParamName());

// The link comes back at each moment of the change's probes.
TEST_P(MendedCut, CostsNoRankOfAnotherHost) {
  constexpr Duration kSilence = 4s;
  const int each = GetParam();
  for (int step = 0; step < 90; ++step) {
    const int faulty = step % 3;
    const Duration length = kSilence + 40ms * step;
    SCOPED_TRACE(fmt::format("host {} is cut off for {}", faulty, to_string(length)));
    ElasticJob job(3 * each, 1 + step, kSilence, step % 2 == 0, {.ranks_per_name = each});
    Random random(step);
    if (step % 4 > 1) job.delay = [&](int) { return random.up_to(step % 5 * 400ms); };
    job.pass(1s);
    std::set<int> side;
    for (int place = 0; place < each; ++place) side.insert(faulty * each + place);
    job.separate(side);
    job.pass(length);
    job.separate({});
    job.pass(15s);
    EXPECT_EQ(check_record(job.careers), "");
    EXPECT_THAT(job.working(), testing::IsSupersetOf(all_but(job.size(), side)));
  }
}

// The others answer it one by one, as its probes fall due.
TEST(Shrink, ALeaderThatComesBackAtTheSilenceAwaitsTheLastOfTheOthers) {
  for (int step = 0; step < 200; ++step) {
    SCOPED_TRACE(step);
    Random random(step);
    ElasticJob job(6, 1 + step, 4s, step % 2 == 0, {.ranks_per_name = 2});
    job.pass(1s + random.up_to(1s));
    job.separate({0, 1});
    job.pass(3900ms + 3ms * step);
    job.separate({});
    job.pass(4s);
    EXPECT_THAT(job.working(), testing::IsSupersetOf({2, 3, 4, 5}));
  }
}

// Without TCP it counts as dead, and may hear of that first from the streams that the others have closed.
TEST(Shrink, ARankThatComesBackAtTheSilenceIsToldOfItsOwnLoss) {
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    Random random(step);
    ElasticJob job(4, 1 + step, 4s, false);
    job.pause = step % 3 == 0 ? 100ms : 10s;
    job.pass(1s + random.up_to(1s));
    job.separate({3}, step % 2 == 0);
    job.pass(3800ms + random.up_to(1s));
    job.separate({});
    job.pass(8s);
    for (int host = 0; host < job.size(); ++host) {
      const std::optional<Error>& failure = job.career(host).stays.at(0).failure;
      if (!failure) continue;
      EXPECT_EQ(failure->code(), ErrorCode::peer_silent) << host << ": " << failure->what();
      EXPECT_FALSE(failure->failed_ranks().empty()) << host << ": " << failure->what();
    }
  }
}

TEST(Shrink, DropsARankWhoseLinkPassesProbesButNoData) {
  for (const int victim : {0, 3}) {
    for (const bool is_both_ways : {false, true}) {
      ElasticJob job(4);
      job.count = 100'000;
      job.pass(1s);
      job.passes = [=](const sim::Datagram& datagram) {
        const bool is_hit =
            std::cmp_equal(datagram.to, victim) || (is_both_ways && std::cmp_equal(datagram.from, victim));
        return !is_hit || datagram.bytes.size() < 450;
      };
      job.pass(10s);
      expect_one_group(job, all_but(4, {victim}));
    }
  }
}

TEST(Shrink, ARankWhoseOwnDataDoesNotLeaveCostsNoOther) {
  for (const int size : {3, 5, 12}) {
    for (const int victim : {0, 2}) {
      ElasticJob job(size);
      job.count = 100'000;
      job.pass(1s);
      job.passes = [=](const sim::Datagram& datagram) {
        return std::cmp_not_equal(datagram.from, victim) || datagram.bytes.size() < 450;
      };
      job.pass(10s);
      expect_one_group(job, all_but(size, {victim}));
      expect_error(job, victim, ErrorCode::excluded, "has been excluded");
    }
  }
}

TEST(Shrink, KeepsEveryRankIfDataPassesAgainButNotIfThatKeepsHappening) {
  for (const bool recurs : {false, true}) {
    ElasticJob job(4);
    job.count = 100'000;
    job.pass(1s);
    bool is_blocked = true;
    job.passes = [&](const sim::Datagram& datagram) {
      return !is_blocked || datagram.to != 3 || datagram.bytes.size() < 450;
    };
    job.delay = [&](int) {
      is_blocked = false;
      return 1s;
    };
    job.wish = [&](int, const Stay& stay) {
      is_blocked |= recurs && stay.succeeded > 0;
      return std::nullopt;
    };
    job.pass(20s);
    EXPECT_GT(job.career(0).stays.size(), 1);
    expect_one_group(job, all_but(4, {recurs ? 3 : -1}));
    job.passes = [](const sim::Datagram&) { return true; };
  }
}

TEST(Shrink, OfTwoHostsThatCannotReachEachOtherOneKeepsAllItsRanks) {
  for (uint64_t seed = 1; seed <= 18; ++seed) {
    SCOPED_TRACE(seed);
    const int each = 2 + static_cast<int>(seed % 2);
    const int other = 1 + static_cast<int>(seed % 3);
    ElasticJob job(4 * each, seed, ElasticJob::kSilence, seed % 4 < 2, {.ranks_per_name = each});
    job.pause = seed % 5 < 2 ? 100ms : 900ms;
    job.pass(1s + 7ms * seed);
    job.is_cut = [=](int from, int to) { return std::min(from, to) / each == 0 && std::max(from, to) / each == other; };
    // Both hosts may give up at once, and then each rank keeps whichever error it hears first.
    for (int place = 0; seed > 6 && place < 2 * each; ++place) {
      const int rank = place < each ? place : other * each + place - each;
      const int blamed = (place < each) == (place % each == 0) ? other * each : 0;
      job.hosts[rank].run([&] { job.process(rank).communicator->fail({ErrorCode::peer_silent, "cut", {blamed}}); });
    }
    job.pass(20s);
    const int dropped = job.career(0).error ? 0 : other;
    std::vector<int> rest = all_but(job.size(), {});
    std::erase_if(rest, [&](int host) { return host / each == dropped; });
    expect_one_group(job, rest);
  }
}

TEST(Shrink, NobodyBelievesTheRanksOfADeafHost) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedJob job(12, seed, {.timeout = kTimeout, .silence = 3s});
    std::vector<Numbers> received(12, Numbers(12));
    const auto exchange = [&] {
      for (int rank = 0; rank < 12; ++rank) {
        job.data[rank].resize(12);
        job.call(rank, [&](const Planner& planner) {
          return planner.all_to_all(split_evenly(Input(bytes(job.data[rank])), 12),
                                    split_evenly(bytes(received[rank]), 12));
        });
      }
    };
    exchange();
    job.pass(1s + 5ms * seed);
    job.is_cut = [](int from, int to) { return to >= 10 && from < 10; };
    exchange();
    // They count their silences only while they run, so the deaf ranks give up first.
    for (int rank = 0; rank < 10; ++rank) job.hosts[rank].pause();
    job.pass(30ms * seed);
    for (int rank = 0; rank < 10; ++rank) job.hosts[rank].resume();
    job.pass(6s);
    for (int rank = 0; rank < 10; ++rank)
      ASSERT_GE(job.outcomes[rank].error.value().failed_ranks().front(), 10) << seed << job.error_of(rank);
  }
}

// The rank that was cut off has heard nothing for long enough, so it is the first to find the death.
TEST(Shrink, BlamesADeathOnTheDeadThoughItsFinderWasBrieflyCutOff) {
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    const int size = step == 5 ? 66 : 4 + step % 3;
    ElasticJob job(size, 1 + step, 60s);
    job.pass(1s);
    job.separate({1});
    job.pass(1500ms + 7ms * step);
    job.kill(3);
    job.pass(10ms * step);
    job.separate({});
    job.pass(6s);
    expect_one_group(job, all_but(size, {3}));
    expect_blame(job, 3);
  }
}

TEST(Shrink, BlamesASilenceOnTheFrozenThoughAnotherWasBrieflyCutOff) {
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    ElasticJob job(4 + step % 3, 1 + step, 10s);
    job.pass(1s);
    job.hosts[3].pause();
    job.pass(8s + 15ms * step);
    job.separate({1}, step % 2 == 0);
    job.pass(1500ms);
    job.separate({});
    job.pass(8s);
    expect_one_group(job, all_but(job.size(), {3}));
    expect_blame(job, 3);
  }
}

TEST(Shrink, NobodyBelievesADeafRankAboutOneThatIsBrieflyPaused) {
  for (int step = 0; step < 30; ++step) {
    SCOPED_TRACE(step);
    ElasticJob job(4, 1 + step, 10s, step % 2 == 0);
    job.pass(1s);
    job.is_cut = [](int, int to) { return to == 3; };
    job.pass(8500ms + 20ms * step);
    job.hosts[step % 3].pause();
    job.pass(2s);
    job.hosts[step % 3].resume();
    job.pass(8s);
    expect_one_group(job, {0, 1, 2});
    expect_blame(job, 3);
  }
}

TEST(Cuts, CostAHostThatFailsWithSeveralOthersHoweverManyRanksItHas) {
  for (const uint32_t large : {3, 6}) {
    Standing standing;
    std::vector<Cut> cuts;
    for (uint32_t rank = 0; rank < large + 3; ++rank) {
      standing.hosts.push_back(Address::ipv4(rank < large ? 0 : rank, 0));
      if (rank < large) cuts.insert(cuts.end(), {{rank, large}, {rank, large + rank % 3}});
    }
    EXPECT_THAT(ranks_in(without_cuts(first_ranks(large + 3), cuts, standing)),
                ElementsAre(large, large + 1, large + 2));
  }
}

TEST(Cuts, CostNothingOnceEitherEndHasFoundThemMendedUnlessTheyRecur) {
  using enum Cut::Kind;
  Standing standing;
  for (uint32_t rank = 0; rank < 6; ++rank) standing.hosts.push_back(Address::ipv4(rank / 2, 0));
  const auto dropped = [&](const std::vector<Cut>& cuts) {
    return ranks_in(first_ranks(6) & ~without_cuts(first_ranks(6), cuts, standing));
  };
  EXPECT_THAT(dropped({{0, 2}, {1, 2}, {2, 0, mended}}), IsEmpty());
  EXPECT_THAT(dropped({{0, 2}, {0, 3, mended}}), IsEmpty());
  EXPECT_THAT(dropped({{0, 2}, {3, 0, mended}, {2, 4, mended}}), ElementsAre(2));
  EXPECT_THAT(dropped({{0, 2, recurring}, {2, 0, mended}}), ElementsAre(2));
}

TEST(Cuts, CostTheFewestRanksAndANewcomerBeforeAMember) {
  const RankSet all = first_ranks(5);
  const auto dropped = [&](const std::vector<Cut>& cuts, RankSet newcomers, const std::vector<uint64_t>& admitted) {
    return ranks_in(all & ~without_cuts(all, cuts, {.newcomers = newcomers, .admitted = admitted}));
  };
  EXPECT_THAT(dropped({{3, 0}}, {}, {}), ElementsAre(0));
  EXPECT_THAT(dropped({{5, 0}}, {}, {}), IsEmpty());
  EXPECT_THAT(dropped({{3, 0}, {3, 1}}, {}, {}), ElementsAre(3));
  EXPECT_THAT(dropped({{0, 2}, {0, 3}, {1, 2}, {3, 1}}, {}, {}), ElementsAre(2, 3));
  EXPECT_THAT(dropped({{4, 0}}, {}, {0, 0, 0, 0, 2}), ElementsAre(4));
  EXPECT_THAT(dropped({{3, 0}, {4, 0}}, 0b11000, {}), ElementsAre(3, 4));
  EXPECT_THAT(dropped({{0, 1}, {0, 2}, {0, 4}}, 0b10000, {}), ElementsAre(0));
}

}  // namespace
}  // namespace taketurns::collective
