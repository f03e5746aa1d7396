// Random programs under random faults, checked against what groups promise. GROUP_SEARCH_SEEDS sets how many of each
// kind run, and GROUP_SEARCH_FIRST the first seed.
#include <fmt/ranges.h>

#include "collective/random_job.h"

namespace taketurns::collective {
namespace {

using Record = RandomJob::Record;
using Step = RandomJob::Step;

constexpr int kShards = 4;

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : otherwise;
}

class FaultSearch : public testing::TestWithParam<int> {
 protected:
  static void for_each_seed(const std::function<void(uint64_t seed, Random& random)>& check) {
    const uint64_t first = setting("GROUP_SEARCH_FIRST", 0);
    for (uint64_t seed = first + GetParam(); seed < first + setting("GROUP_SEARCH_SEEDS", 200); seed += kShards) {
      SCOPED_TRACE(testing::Message() << "seed " << seed);
      Random random = Random(seed).branch("faults");
      check(seed, random);
    }
  }

  static int draw_size(Random& random) { return std::array{2, 3, 3, 4, 6, 8, 11}[random.below(7)]; }
};

/// Cuts a rank off from one other or from all, in one direction or both.
void cut(RandomJob& job, int rank) {
  const int other = job.random.chance(0.5) ? (rank + 1 + job.any_rank() % (job.size() - 1)) % job.size() : -1;
  const uint64_t ways = 1 + job.random.below(3);
  job.is_cut = [=](int from, int to) {
    return ((ways & 1) != 0 && from == rank && (other < 0 || to == other)) ||
           ((ways & 2) != 0 && to == rank && (other < 0 || from == other));
  };
}

/// Pauses and cuts that are well within the silence, with time to recover between them.
void disturb_now_and_then(RandomJob& job) {
  const Duration length = job.random.up_to(RandomJob::kSilence / 2);
  const int rank = job.any_rank();
  job.random.chance(0.5) ? job.hosts[rank].pause() : cut(job, rank);
  job.after(length, [&job, rank] {
    job.hosts[rank].resume();
    job.is_cut = [](int, int) { return false; };
    job.wake_witnesses();
  });
  job.after(length + 1500ms + job.random.up_to(3s), [&job] { disturb_now_and_then(job); });
}

/// What succeeded is right, and a collective that succeeded anywhere has left its result on every rank.
void expect_right_results(const RandomJob& job) {
  std::map<std::pair<size_t, size_t>, std::vector<const Record*>> by_step;
  for (const Record& record : job.records) by_step[{record.stage, record.step}].push_back(&record);
  for (const auto& [step, records] : by_step) {
    const auto has_succeeded = [](const Record* record) { return record->outcome.time && !record->outcome.error; };
    if (std::ranges::none_of(records, has_succeeded)) continue;
    EXPECT_EQ(records.size(), job.step_of(*records[0]).is_collective() ? job.size() : 2) << job.describe(*records[0]);
    for (const Record* record : records) EXPECT_TRUE(job.is_right(*record)) << job.describe(*record);
  }
}

TEST_P(FaultSearch, HealthyJobsEndWell) {
  for_each_seed([](uint64_t seed, Random& random) {
    const int size = draw_size(random);
    const bool tcp_passes = random.chance(0.6);
    RandomJob job(seed, size, tcp_passes, 1 + random.below(4));
    job.loss = std::array{0.0, 0.02, 0.1}[random.below(3)];
    if (random.chance(0.6)) job.after(random.up_to(random.chance(0.5) ? 5ms : 2s), [&] { disturb_now_and_then(job); });
    job.run(5 * RandomJob::kLongTimeout);
    expect_right_results(job);
    for (const Record& record : job.records) ASSERT_TRUE(record.outcome.time && !record.outcome.error) << job.history();
    EXPECT_THAT(job.is_over, testing::Each(true));
  });
}

enum class Fault : uint8_t { kill, kill_many, freeze, cut, abort, restart };

/// Returns the ranks that it strikes.
std::set<int> strike(RandomJob& job, Fault fault) {
  std::set<int> victims{job.any_rank()};
  for (int more = 0; fault == Fault::kill_many && more < job.size(); ++more) victims.insert(job.any_rank());
  for (const int rank : victims) {
    if (job.is_over[rank]) continue;
    if (fault == Fault::abort) {
      job.abort(rank, "enough");
    } else if (fault == Fault::cut) {
      cut(job, rank);
    } else {
      job.is_over[rank] = true;
      fault == Fault::freeze ? job.hosts[rank].pause() : job.exit(rank);
      if (fault == Fault::restart) job.start(rank);
    }
  }
  return victims;
}

// A rank learns of a fault through others only once those make a call, so the bound holds for the operations that need
// a victim themselves. All others must end long before their timeout.
TEST_P(FaultSearch, EveryFaultShowsInTimeAndNamesItsRank) {
  for_each_seed([](uint64_t seed, Random& random) {
    const int size = draw_size(random);
    const bool tcp_passes = random.chance(0.6);
    RandomJob job(seed, size, tcp_passes, 1);
    job.loss = random.chance(0.5) ? 0 : 0.02;
    const auto has_joined = [&] {
      return std::ranges::any_of(job.records, [](const Record& each) { return each.outcome.time.has_value(); });
    };
    while (!has_joined()) job.pass(1ms);
    job.pass(random.up_to(random.chance(0.5) ? 5ms : 3s));
    const auto fault = static_cast<Fault>(random.below(6));
    const Time struck = job.now();
    const std::set<int> victims = strike(job, fault);
    job.run(RandomJob::kLongTimeout * 2 / 3);
    SCOPED_TRACE(fmt::format("fault {} of ranks {} at {}", static_cast<int>(fault), victims,
                             to_string(struck.time_since_epoch())));
    SCOPED_TRACE(job.history());
    expect_right_results(job);
    const bool is_prompt = fault == Fault::abort || fault == Fault::restart ||
                           (tcp_passes && (fault == Fault::kill || fault == Fault::kill_many));
    const Duration bound = is_prompt ? 2s : RandomJob::kSilence + 3s;
    for (const Record& record : job.records) {
      if (victims.contains(record.rank) && fault != Fault::abort && fault != Fault::cut) continue;
      const auto& [time, error] = record.outcome;
      ASSERT_TRUE(time) << job.describe(record);
      if (!error) continue;
      if (fault == Fault::cut) continue;
      const auto is_named = [&](int rank) {
        return testing::Value(record.outcome.error->what(),
                              testing::ContainsRegex(fmt::format("rank {}[ ,]| more ended", rank)));
      };
      // Survivors that the deaths have parted find each other only after the silence, and one may have exited by then.
      const bool may_be_parted = fault == Fault::kill_many && !tcp_passes;
      EXPECT_TRUE(may_be_parted || std::ranges::any_of(victims, is_named)) << job.describe(record);
      const Step& step = job.step_of(record);
      const bool needs_victim = step.is_collective() || victims.contains(record.rank == step.from           ? step.to
                                                                         : step.kind == Step::Kind::message ? step.from
                                                                                                            : -1);
      EXPECT_TRUE(!needs_victim || *time - std::max(record.began, struck) <= bound) << job.describe(record);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Shards, FaultSearch, testing::Range(0, kShards));

}  // namespace
}  // namespace taketurns::collective
