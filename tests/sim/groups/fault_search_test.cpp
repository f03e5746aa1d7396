// Random programs under random faults, checked against what groups promise. GROUP_SEARCH_SEEDS sets how many of each
// kind run, and GROUP_SEARCH_FIRST the first seed.
#include <fmt/ranges.h>

#include <regex>

#include "collective/random_job.h"
#include "support/known_fault.h"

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
    const uint64_t first =
        setting("GROUP_SEARCH_FIRST", 0) + (GetParam() < kShards        ? 0
                                            : GetParam() == kShards     ? RandomJob::kFirstSeedWithSharedHosts
                                            : GetParam() < kShards + 3  ? RandomJob::kFirstSeedWithSites
                                            : GetParam() == kShards + 3 ? RandomJob::kFirstSeedWithRepeats
                                                                        : RandomJob::kFirstSeedWithEveryPlan);
    for (uint64_t seed = first + GetParam(); seed < first + setting("GROUP_SEARCH_SEEDS", 200); seed += kShards) {
      SCOPED_TRACE(testing::Message() << "seed " << seed);
      Random random = Random(seed).branch("faults");
      check(seed, random);
    }
  }

  static int draw_size(Random& random) {
    return random.chance(0.02) ? 20 : std::array{2, 3, 3, 4, 6, 8, 11}[random.below(7)];
  }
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

void repair(RandomJob& job) {
  job.is_cut = [](int, int) { return false; };
  job.wake_witnesses();
}

/// Pauses and cuts that are well within the silence, with time to recover between them.
void disturb_now_and_then(RandomJob& job) {
  const Duration length = job.random.up_to(RandomJob::kSilence / 2);
  const int rank = job.any_rank();
  job.random.chance(0.5) ? job.hosts[rank].pause() : cut(job, rank);
  job.after(length, [&job, rank] {
    job.hosts[rank].resume();
    repair(job);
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

void expect_collectives_to_end_in_order(const RandomJob& job) {
  std::map<int, uint64_t> last;
  for (const Record& record : job.records) {
    if (!record.outcome.time || !job.step_of(record).is_collective()) continue;
    EXPECT_LT(std::exchange(last[record.rank], record.ended_as), record.ended_as) << job.describe(record);
  }
}

void expect_success_from_stage(const RandomJob& job, size_t first) {
  expect_right_results(job);
  expect_collectives_to_end_in_order(job);
  for (const Record& record : job.records)
    ASSERT_TRUE(record.stage < first || (record.outcome.time && !record.outcome.error)) << job.describe(record);
  EXPECT_THAT(job.is_over, testing::Each(true));
}

TEST_P(FaultSearch, HealthyJobsEndWell) {
  for_each_seed([](uint64_t seed, Random& random) {
    const int size = draw_size(random);
    const bool tcp_passes = random.chance(0.6);
    RandomJob job(seed, size, tcp_passes, 1 + random.below(4));
    job.loss = std::array{0.0, 0.02, 0.1}[random.below(3)];
    if (random.chance(0.6)) job.after(random.up_to(random.chance(0.5) ? 5ms : 2s), [&] { disturb_now_and_then(job); });
    job.run(5 * RandomJob::kLongTimeout);
    SCOPED_TRACE(job.history());
    expect_success_from_stage(job, 0);
  });
}

enum class Fault : uint8_t { kill, kill_many, freeze, cut, abort, leave, restart };

/// Long enough for any fault to show.
constexpr Duration kOutage = 5 * RandomJob::kSilence;

/// Returns the ranks that it strikes. After the outage, they go on to the next stage.
std::set<int> strike(RandomJob& job, Fault fault) {
  std::set<int> victims{job.any_rank()};
  for (int more = 0; fault == Fault::kill_many && more < job.size(); ++more) victims.insert(job.any_rank());
  std::erase_if(victims, [&](int rank) { return job.stage_of(rank) > 0; });
  for (const int rank : victims) {
    switch (fault) {
      case Fault::kill:
      case Fault::kill_many:
        job.exit(rank);
        job.after(kOutage, [&job, rank] { job.replace(rank); });
        break;
      case Fault::freeze:
        job.hosts[rank].pause();
        job.after(kOutage, [&job, rank] { job.hosts[rank].resume(); });
        break;
      case Fault::cut:
        cut(job, rank);
        job.after(kOutage, [&job] { repair(job); });
        break;
      case Fault::abort:
        job.abort(rank, "enough");
        break;
      case Fault::leave:
        job.give_up(rank);
        break;
      case Fault::restart:
        job.replace(rank);
    }
  }
  return victims;
}

Duration time_to_show(Fault fault, bool tcp_passes) {
  const bool is_killed = fault == Fault::kill || fault == Fault::kill_many;
  if (fault == Fault::restart && !tcp_passes) return 2500ms;  // The new process takes up to 1.5 s to start.
  return fault == Fault::freeze || (is_killed && !tcp_passes) ? RandomJob::kSilence + 3s : 2s;
}

bool needs(const RandomJob& job, const Record& record, const std::set<int>& ranks) {
  const Step& step = job.step_of(record);
  if (step.is_collective() || record.rank == step.from) return step.is_collective() || ranks.contains(step.to);
  return step.kind == Step::Kind::message && ranks.contains(step.from);
}

bool names_any(const Error& error, const std::set<int>& ranks) {
  static const std::regex kList("ranks? ([-0-9, ]+)");
  static const std::regex kRun("([0-9]+)(-([0-9]+))?");
  const std::string text = error.what();
  for (std::sregex_iterator list(text.begin(), text.end(), kList), end; list != end; ++list) {
    for (std::sregex_iterator run((*list)[1].first, (*list)[1].second, kRun); run != end; ++run) {
      const auto rank = ranks.lower_bound(std::stoi(run->str(1)));
      if (rank != ranks.end() && *rank <= std::stoi(run->str((*run)[3].matched ? 3 : 1))) return true;
    }
  }
  return false;
}

/// A receive from any source cannot know that it needs a victim, so it waits for its whole timeout, and then names it.
/// Returns when the first such receive ended.
std::optional<Time> end_of_wait_for_a_victim(const RandomJob& job, const std::set<int>& victims) {
  std::optional<Time> first;
  for (const Record& record : job.records) {
    const Step& step = job.step_of(record);
    const auto& [time, error] = record.outcome;
    if (step.kind == Step::Kind::message_from_anybody && record.rank == step.to && victims.contains(step.from) &&
        time && error && error->code() == ErrorCode::deadline && *time <= record.began + RandomJob::kLongTimeout &&
        names_any(*error, victims)) {
      first = std::min(first.value_or(kNever), *time);
    }
  }
  return first;
}

// A rank learns of a fault through others only once those make a call, so the bound holds for the operations that need
// a victim themselves. All others must end long before their timeout. The job then goes on in a group with a new name.
TEST_P(FaultSearch, EveryFaultShowsInTimeAndNamesItsRank) {
  for_each_seed([](uint64_t seed, Random& random) {
    const int size = draw_size(random);
    const bool tcp_passes = random.chance(0.6);
    RandomJob job(seed, size, tcp_passes, 2);
    job.stages[1].name = "again";
    job.loss = random.chance(0.5) ? 0 : 0.02;
    const auto fault = static_cast<Fault>(random.below(7));
    while (std::ranges::none_of(job.records, [](const Record& each) { return each.ended_as > 0; })) job.pass(100us);
    job.pass(random.up_to(random.chance(0.5) ? 5ms : 3s));
    const Time struck = job.now();
    const std::set<int> victims = strike(job, fault);
    job.run(3 * RandomJob::kLongTimeout);
    SCOPED_TRACE(fmt::format("fault {} of ranks {} at {}\n{}", static_cast<int>(fault), victims,
                             to_string(struck.time_since_epoch()), job.history()));
    const std::optional<Time> timed_out = end_of_wait_for_a_victim(job, victims);
    expect_known_fault(timed_out.has_value(), "a receive from any source waited for its timeout", Shows::by_chance);
    const Time limit = timed_out ? *timed_out + 2s : struck + RandomJob::kLongTimeout;
    expect_success_from_stage(job, fault == Fault::cut || timed_out ? 2 : 1);  // Either may outlast the first stage.
    for (const Record& record : job.records) {
      if (record.stage > 0 || (victims.contains(record.rank) && fault != Fault::abort && fault != Fault::cut)) continue;
      const auto& [time, error] = record.outcome;
      ASSERT_TRUE(time && *time < limit) << job.describe(record);
      if (!error || error->code() == ErrorCode::cancelled || fault == Fault::cut) continue;
      // Survivors that the deaths have parted find each other only after the silence, and one may have exited by then.
      const bool may_be_parted = fault == Fault::kill_many && !tcp_passes;
      EXPECT_TRUE(may_be_parted || names_any(*error, victims)) << job.describe(record);
      const Duration waited = *time - std::max(record.began, struck);
      EXPECT_TRUE(!needs(job, record, victims) || waited <= time_to_show(fault, tcp_passes)) << job.describe(record);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Shards, FaultSearch, testing::Range(0, kShards));
INSTANTIATE_TEST_SUITE_P(SharedHosts, FaultSearch, testing::Values(kShards));
INSTANTIATE_TEST_SUITE_P(Sites, FaultSearch, testing::Values(kShards + 1, kShards + 2));
INSTANTIATE_TEST_SUITE_P(Repeats, FaultSearch, testing::Values(kShards + 3));
INSTANTIATE_TEST_SUITE_P(EveryPlan, FaultSearch, testing::Values(kShards + 4));

}  // namespace
}  // namespace taketurns::collective
