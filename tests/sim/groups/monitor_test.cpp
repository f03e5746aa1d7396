// What the endpoints' monitors tell a whole job, in virtual time. MONITOR_SEARCH_SEEDS sets how many random jobs run.
#include <fmt/format.h>

#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kMonitorSilence = 2s;

struct LoggingJob : SimulatedJob {
  explicit LoggingJob(int size, uint64_t seed = 1, bool tcp_passes = true, Duration silence = kMonitorSilence)
      : SimulatedJob(size, seed, {.timeout = 120s, .silence = silence}, tcp_passes), losses(size) {
    lingers = true;
    for (int rank = 0; rank < size; ++rank) {
      const auto hook = [this, rank](const LogEvent& event) {
        if (event.kind == EventKind::peer) losses[rank].insert(std::stoi(event.message.substr(5)));
      };
      hosts[rank].run([=, this] { process(rank).environment.transport.start_events({hook, LogLevel::warning}); });
    }
    pass(300ms);
  }

  /// From now on, the calls of these ranks go to a new group of theirs.
  void open_subgroup(const std::string& name, const std::vector<int>& ranks, Duration silence = kMonitorSilence) {
    GroupOptions options{.name = name, .silence = silence, .job_ranks = ranks};
    for (const int rank : ranks) options.members.push_back(hosts[rank].address());
    for (const int rank : ranks) {
      hosts[rank].run([=, this] { process(rank).open(options); });
      ++options.rank;
    }
    pass(100ms);
  }

  int64_t packets_in(Duration time) {
    int64_t packets = 0;
    const auto before = std::exchange(passes, [&](const sim::Datagram&) { return ++packets > 0; });
    pass(time);
    passes = before;
    return packets;
  }

  std::vector<std::multiset<int>> losses;  // The ranks that each has logged.
};

TEST(Monitors, TellADeathToRanksThatShareNoGroupWithTheDeadOne) {
  LoggingJob job(9);
  for (int rank = 0; rank < job.size(); ++rank) job.close(rank);
  job.pass(5s);
  for (const int row : {0, 3, 6}) job.open_subgroup("row", {row, row + 1, row + 2});
  for (const int column : {0, 1, 2}) job.open_subgroup("column", {column, column + 3, column + 6});
  job.kill_visibly(8);
  job.pass(1s);
  for (int rank = 0; rank < 8; ++rank) EXPECT_THAT(job.losses[rank], ElementsAre(8)) << rank;

  job.pass(5 * kMonitorSilence);
  job.send_to(0, 1);
  job.receive_from(3, 0);
  job.pass(1s);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(3)) << job.error_of(0);

  job.receive_from(0, 1);
  job.receive_from(1, 1);
  job.receive_from(2, 2);
  job.close(3);
  job.abort(4, "my row has failed");
  job.pass(100ms);
  const std::string cause = "; the first cause is that rank 8 at 10.0.0.9:7000 has ended without a goodbye";
  EXPECT_EQ(job.error_of(0), "rank 3 has left the group, so rank 0 cannot receive from it" + cause);
  EXPECT_EQ(job.error_of(1), "rank 4 aborted the group: my row has failed" + cause);
  EXPECT_THAT(job.error_of(2), testing::EndsWith("its port is closed"));
  EXPECT_TRUE(job.outcomes[0].error.value().failed_ranks().empty());
  EXPECT_TRUE(std::ranges::equal(job.outcomes[2].error.value().failed_ranks(), std::array{2}));
  for (int rank = 0; rank < 8; ++rank) EXPECT_THAT(job.losses[rank], ElementsAre(8)) << rank;
}

TEST(Monitors, BlameNoEarlierDeathInAGroupOfTheSurvivors) {
  LoggingJob job(3);
  job.kill_visibly(2);
  job.pass(1s);
  job.open_subgroup("survivors", {0, 1});
  job.receive_from(0, 1);
  job.abort(1, "enough");
  job.pass(100ms);
  EXPECT_EQ(job.error_of(0), "rank 1 aborted the group: enough");
}

TEST(Monitors, JudgeEachGroupByItsOwnSilence) {
  LoggingJob job(4);
  job.open_subgroup("patient", {0, 1, 2, 3}, 60s);
  job.hosts[1].pause();
  job.pass(4 * kMonitorSilence);
  EXPECT_THAT(job.losses[0], ElementsAre(1));
  job.hosts[1].resume();
  job.all_reduce_except(-1, 10);
  job.pass(1s);
  job.expect_sums(10);
}

TEST(Monitors, LogNothingOfRanksThatLeaveAndExit) {
  for (const bool tcp_passes : {true, false}) {
    LoggingJob job(24, 1, tcp_passes);
    job.lingers = false;
    job.refuses = [](int) { return true; };
    for (int rank = 2; rank < job.size(); ++rank) job.after(rank * 37 % 11 * 30ms, [&job, rank] { job.close(rank); });
    for (int look = 0; look < 100; ++look) {
      job.pass(kMonitorSilence / 20);
      job.wake_witnesses();
    }
    EXPECT_THAT(job.losses, testing::Each(IsEmpty()));
  }
}

TEST(Monitors, SendFewPacketsWhileIdleHoweverManyGroupsThereAre) {
  LoggingJob job(2, 1, true, 60s);
  job.pass(2s);
  const int64_t with_one = job.packets_in(10s);
  for (int group = 0; group < 7; ++group) job.open_subgroup(std::to_string(group), {0, 1}, 60s);
  job.pass(2s);
  EXPECT_LT(with_one / 10 / job.size(), 8);
  EXPECT_LT(job.packets_in(10s), with_one * 3 / 2);
}

TEST(Monitors, NameEveryFailedRankInAnError) {
  LoggingJob job(12);
  for (const int rank : {9, 4}) job.kill_visibly(rank);
  job.pass(1500ms);
  job.barrier();
  job.pass(100ms);
  for (const int rank : {0, 5, 11})
    EXPECT_TRUE(std::ranges::equal(job.outcomes[rank].error.value().failed_ranks(), std::array{4, 9})) << rank;
}

TEST(Monitors, TellADeathToALargeJobWithinASecond) {
  const char* ranks = std::getenv("MONITOR_RANKS");  // NOLINT(concurrency-mt-unsafe)
  LoggingJob job(ranks != nullptr ? std::stoi(ranks) : 130, 1, true, 60s);
  job.pass(1s);
  const int64_t idle = job.packets_in(1s) / job.size();
  job.all_reduce_except(77, 1);
  job.kill_visibly(77);
  const int64_t busy = job.packets_in(1s) / job.size();
  job.expect_others_name(77, "at");
  EXPECT_EQ(std::ranges::count(job.losses, std::multiset{77}), job.size() - 1);
  EXPECT_LT(idle, 4 * std::bit_width<unsigned>(job.size()));
  EXPECT_LT(busy, 64 * std::bit_width<unsigned>(job.size()));
  RecordProperty("packets", fmt::format("{} when idle, and {} in the second of a death", idle, busy));
}

class MonitorSearch : public testing::TestWithParam<int> {
 public:
  static constexpr int kShards = 4;

 protected:
  /// Many ranks at once are held up, as on a busy host, or are parted from the others, for less than the silence.
  static void disturb(LoggingJob& job, Random& random) {
    std::set<int> ranks;
    for (uint64_t left = 1 + random.below(job.size()); left > 0; --left)
      ranks.insert(static_cast<int>(random.below(job.size())));
    const Duration longest = kMonitorSilence * 2 / 3;
    if (random.chance(0.3)) {
      job.is_cut = [ranks](int from, int to) { return ranks.contains(from) != ranks.contains(to); };
      job.after(random.up_to(longest), [&job] { job.is_cut = [](int, int) { return false; }; });
    } else {
      for (const int rank : ranks) {
        job.hosts[rank].pause();
        job.after(random.up_to(longest), [&job, rank] { job.hosts[rank].resume(); });
      }
    }
    job.pass(longest + 500ms + random.up_to(500ms));
  }

  /// Returns the time within which all other ranks must know.
  static Duration strike(LoggingJob& job, const std::multiset<int>& victims, uint64_t fault) {
    for (const int rank : victims) {
      if (fault == 0) job.kill_visibly(rank);
      if (fault == 1) job.hosts[rank].kill();
      if (fault == 2) job.hosts[rank].pause();
    }
    if (fault == 3) job.is_cut = [victims](int from, int to) { return victims.contains(from) != victims.contains(to); };
    return fault == 0 && job.tcp.passes ? Duration(1s) : kMonitorSilence + 500ms;
  }
};

TEST_P(MonitorSearch, EveryRankLogsEachLossOnceAndInTimeAndNoOther) {
  const char* seeds = std::getenv("MONITOR_SEARCH_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (uint64_t seed = GetParam(); seed < (seeds != nullptr ? std::stoull(seeds) : 160); seed += kShards) {
    Random random = Random(seed).branch("faults");
    LoggingJob job(std::array{3, 4, 5, 6, 8, 11, 17}[random.below(7)], seed, seed % 3 != 0);
    job.loss = random.chance(0.5) ? 0 : 0.02;
    for (int round = 0; round < 3; ++round) disturb(job, random);
    job.all_reduce_except(-1, 10);
    job.pass(1s);
    const uint64_t fault = random.below(4);
    std::set<int> drawn;
    for (uint64_t left = 1 + random.below(job.size() / 3); left > 0; --left)
      drawn.insert(static_cast<int>(random.below(job.size())));
    const std::multiset victims(drawn.begin(), drawn.end());
    SCOPED_TRACE(fmt::format("seed {}, {} ranks, fault {}", seed, job.size(), fault));
    job.expect_sums(10);
    ASSERT_THAT(job.losses, testing::Each(IsEmpty()));

    for (const Duration time : {strike(job, victims, fault), 2 * kMonitorSilence}) {
      job.pass(time);
      for (int rank = 0; rank < job.size(); ++rank)
        ASSERT_EQ(victims.contains(rank) ? victims : job.losses[rank], victims) << rank << " " << to_string(time);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, MonitorSearch, testing::Range(0, MonitorSearch::kShards));

}  // namespace
}  // namespace taketurns::collective
