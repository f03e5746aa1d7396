// Ranks that are frozen or cut off, in virtual time.
#include "groups/ending_job.h"

namespace taketurns::collective {
namespace {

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

}  // namespace
}  // namespace taketurns::collective
