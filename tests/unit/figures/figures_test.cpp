#include "audit/figures.h"

#include <gmock/gmock.h>

#include "audit/audit.h"
#include "scenario/ideal_routing.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Appends iterations that compute for `compute` and then send for `sending`, until none may start.
void add_iterations(Record& record, const Scenario& scenario, JobId job, Duration from, Duration sending,
                    Duration compute = 90ms) {
  for (Duration at = from; at + compute <= scenario.duration; at += compute + sending) {
    record.push_back({.job = job, .compute_start = at, .start = at + compute, .end = at + compute + sending});
  }
}

TEST(Figures, TwoJobsInLockstepTakeExactlyTheirFairShare) {
  const Scenario scenario = two_switches("10s", pair_jobs(2));
  Record record;
  for (const JobId job : {0, 1}) add_iterations(record, scenario, job, 0s, 20ms);
  const Figures figures = compute_figures(scenario, record);

  EXPECT_THAT(figures.record_faults, IsEmpty());
  const SteadyState steady_state = figures.rhythm.value_or(SteadyState{});
  EXPECT_NEAR(steady_state.slowdown, 1.1, 1e-9);
  EXPECT_NEAR(steady_state.p99_slowdown, 1.1, 1e-9);
  EXPECT_EQ(steady_state.steady_after, 0);
  EXPECT_NEAR(steady_state.collision_time, 1, 1e-9);
  EXPECT_EQ(steady_state.settled_after(), std::nullopt);
  EXPECT_EQ(steady_state.order_swaps, 0);
  EXPECT_EQ(figures.bursts[0].equal_share, 20ms);
  EXPECT_NEAR(to_seconds(figures.bursts[0].replay), 0.020, 2e-4);
  EXPECT_EQ(figures.bursts[0].took, 10ms) << "less one buffer time";
  EXPECT_EQ(figures.bounds.judged, record.size());
}

TEST(Figures, ABurstWithTheLinkToItselfIsHeldToItsReplay) {
  const Scenario scenario = two_switches("10s", pair_jobs(2));
  Record record;
  add_iterations(record, scenario, 0, 0s, 30ms);
  add_iterations(record, scenario, 1, 60ms, 30ms);
  const Bounds bounds = compute_figures(scenario, record).bounds;
  EXPECT_NEAR(bounds.worst_over_replay, 2, 0.03);
  EXPECT_NEAR(bounds.worst_over_equal_share, 1, 1e-6);
  EXPECT_EQ(bounds.over_replay_bound, record.size());
  EXPECT_EQ(bounds.over_equal_share_bound, 0);
}

TEST(Figures, SlowBurstsThatKeepApartHaveSettled) {
  const Scenario scenario = two_switches("10s", pair_jobs(2));
  const auto steady_state = [&](Duration apart) {
    Record record;
    add_iterations(record, scenario, 0, 0s, 30ms);
    add_iterations(record, scenario, 1, apart, 30ms);
    return compute_steady_state(scenario, record).value_or(SteadyState{});
  };
  EXPECT_EQ(steady_state(60ms).settled_after(), 0);
  EXPECT_EQ(steady_state(28ms).settled_after(), 0);
  EXPECT_NEAR(steady_state(25ms).collision_time, 0.5, 0.01);
  EXPECT_EQ(steady_state(25ms).settled_after(), std::nullopt);
}

TEST(Figures, BurstsThatFitSideBySideDoNotCollide) {
  const Scenario scenario = two_switches("10s", pair_jobs(2) + R"(nic = "400Mbit")");
  Record record;
  for (const JobId job : {0, 1}) add_iterations(record, scenario, job, 0s, 20ms);
  EXPECT_EQ(compute_steady_state(scenario, record).value_or(SteadyState{}).settled_after(), 0);
}

TEST(Figures, ALateHandOverCountsAgainstTheBurst) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms, 140ms);
  EXPECT_EQ(compute_figures(scenario, record).bursts[0].took, 30ms);
}

TEST(Figures, JobsOfDifferentPeriodsSwapPlaces) {
  const Scenario scenario = two_switches("100s", pair_jobs(2));
  Record record;
  add_iterations(record, scenario, 0, 0s, 20ms);
  add_iterations(record, scenario, 1, 1ms, 10ms);
  EXPECT_NEAR(compute_steady_state(scenario, record).value_or(SteadyState{}).order_swaps, 0.1, 0.005);
}

TEST(Figures, SettlingCountsTheSlowIterationsAtTheStart) {
  const Scenario scenario = two_switches("20s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 60ms);
  record.resize(7);
  add_iterations(record, scenario, 0, record.back().end, 10ms);
  const SteadyState steady_state = compute_steady_state(scenario, record).value_or(SteadyState{});
  EXPECT_EQ(steady_state.settled_after(), 7);
  EXPECT_NEAR(steady_state.slowdown, 1, 1e-9);
}

TEST(Figures, ADegradedLinkStretchesTheBoundsAndExcusesOnlyHeavyLoss) {
  const auto middle_burst = [](std::string_view keys) {
    const Scenario scenario =
        two_switches("3s", pair_jobs(1) + event("degrade", fmt::format("link = [\"a\", \"b\"]\n{}", keys), "1s", "1s"));
    Record record;
    add_iterations(record, scenario, 0, 0s, 20ms);
    return compute_figures(scenario, record).bursts[13];
  };
  EXPECT_EQ(middle_burst(R"(rate = "400Mbit")").equal_share, 20ms);
  EXPECT_NEAR(to_seconds(middle_burst(R"(rate = "400Mbit")").replay), 0.020, 2e-4);
  EXPECT_FALSE(middle_burst("loss = 0.04").excused);
  EXPECT_TRUE(middle_burst("loss = 0.04\ncorrupt = 0.02").excused);
}

/// Two racks and two spines, where each link carries 1 MB in 10 ms. Two of the job's flows leave their rack, and both
/// have spine0 on their fixed routes.
Scenario two_spines(std::string_view events = "") {
  return parse_scenario(fmt::format(R"(duration = "10s"
[fabric]
nic = "800Mbit"
routing = "ecmp"
leaf_spine = {{ racks = 2, spines = 2, uplink = "800Mbit" }}
[[job]]
name = "job"
workers = ["rack0", "rack0", "rack0", "rack1", "rack1", "rack0"]
pattern = "pairs"
compute = "90ms"
burst = "1MB"
{})",
                                    events),
                        "test.toml");
}

Figures figures_at_full_speed(const Scenario& scenario) {
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms);
  return compute_figures(scenario, record);
}

TEST(Ecmp, SoloTimeIsTheShorterAndEachFairShareTimeTheLonger) {
  const Scenario scenario = two_spines();
  EXPECT_EQ(scenario.jobs[0].steps[0].solo, 10ms);
  const Figures figures = figures_at_full_speed(scenario);
  EXPECT_EQ(figures.bursts[0].equal_share, 20ms);
  EXPECT_NEAR(to_seconds(figures.bursts[0].replay), 0.020, 2e-4);
  EXPECT_THAT(figures.record_faults, IsEmpty()) << "its fixed route alone could not carry this";
}

TEST(Ecmp, AnOutageExcusesAJobThroughoutOnItsFixedRouteAndElsewhereForASecond) {
  const auto excused = [](std::string_view spine) {
    const Figures figures =
        figures_at_full_speed(two_spines(event("kill", fmt::format("switches = ['{}']", spine), "2050ms", "4s")));
    EXPECT_THAT(figures.record_faults, IsEmpty()) << "it may go round";
    return figures.bounds.excused;
  };
  EXPECT_EQ(excused("spine0"), 41);
  EXPECT_EQ(excused("spine1"), 11);
}

TEST(Ecmp, NoBurstGetsThroughADeadRack) {
  EXPECT_THAT(figures_at_full_speed(two_spines(event("kill", "switches = ['rack1']", "2s", "4s"))).record_faults,
              testing::Contains(HasSubstr("during its outage")));
}

TEST(Ecmp, ASlowSpineOffTheFixedRouteStretchesTheBound) {
  const Scenario scenario = two_spines(event("degrade", "link = ['rack0', 'spine1']\nrate = '200Mbit'", "2s", "1s"));
  const Figures figures = figures_at_full_speed(scenario);
  EXPECT_EQ(figures.bursts[25].equal_share, 40ms);
  EXPECT_NEAR(to_seconds(figures.bursts[25].replay), 0.040, 2e-4);
  EXPECT_EQ(figures.bursts[35].equal_share, 20ms);
}

TEST(Ecmp, AFlowIsSpreadEvenlyOverPathsNotOverNextHops) {
  std::string links;
  for (const char* cable : {"ab", "ac", "bd", "be", "ce", "dz", "ez"}) {
    links += fmt::format("{{ between = ['{}', '{}'], rate = '1Gbit' }},", cable[0], cable[1]);
  }
  const Scenario scenario = parse_scenario(
      fmt::format("duration = '1s'\n[fabric]\nnic = '1Gbit'\nrouting = 'ecmp'\nlinks = [{}]\n[[job]]\nname = 'j'\n"
                  "workers = ['a', 'z']\npattern = 'pairs'\ncompute = '1ms'\nburst = '1MB'\n{}",
                  links, event("cut", "link = ['z', 'd']", "0s")),
      "test.toml");
  const auto part_on_a_b = [&](const EventList& avoided) {
    const FlowLinks way = IdealRouting(scenario).of(scenario.jobs[0].flows[0], Balancing::spread, avoided);
    EXPECT_EQ(scenario.link_name(way[1].link), "a>b");
    return way[1].part;
  };
  EXPECT_DOUBLE_EQ(part_on_a_b({}), 2.0 / 3);
  EXPECT_DOUBLE_EQ(part_on_a_b({scenario.events.data()}), 0.5);
}

/// One burst of two flows that share a link, of which the first is handed over 15 ms before the second.
class RaggedBurst : public testing::Test {
 protected:
  const Scenario scenario_ = two_switches("100ms", R"(
[[job]]
name = "job"
workers = ["a", "a", "b", "b"]
pattern = "pairs"
compute = "75ms"
burst = "1MB"
)");
  const Record record_{{.start = 90ms, .end = 101ms}};
  FlowRecord flows_{{0, 0, 75ms, 86ms}, {0, 1, 90ms, 101ms}};
};

TEST_F(RaggedBurst, IsReplayedFlowByFlowFromItsFirstHandOver) {
  const Figures figures = compute_figures(scenario_, record_, flows_);
  EXPECT_THAT(figures.record_faults, IsEmpty());
  EXPECT_NEAR(to_seconds(figures.bursts[0].replay), 0.025, 2e-4);
  EXPECT_NEAR(figures.bursts[0].over_replay(), (26.0 - 10) / 25, 0.01);
  EXPECT_NEAR(to_seconds(compute_figures(scenario_, record_).bursts[0].replay), 0.020, 2e-4) << "both start together";
}

TEST_F(RaggedBurst, NeedsARowForEachFlow) {
  flows_[0].flow = 1;
  EXPECT_THAT(compute_figures(scenario_, record_, flows_).record_faults, ElementsAre(HasSubstr("flows disagree")));
}

TEST(Verdicts, ALateBurstBreaksNoPromiseButOneOverItsEqualShareDoes) {
  const auto verdict = [](Duration sending) {
    taketurns::Run run{.scenario = two_switches("10s", pair_jobs(2)), .logs = Logs(4)};
    add_iterations(run.bursts, run.scenario, 0, 0s, sending);
    add_iterations(run.bursts, run.scenario, 1, 60ms, sending);
    return audit(run, compute_figures(run)).promises[2];
  };
  EXPECT_EQ(verdict(39ms).outcome, Verdict::Outcome::kept);
  EXPECT_THAT(verdict(39ms).notes, testing::Contains(HasSubstr("was late")));
  EXPECT_EQ(verdict(41ms).outcome, Verdict::Outcome::broken);
}

std::vector<std::string> faults_of(const Scenario& scenario, const Record& record) {
  return compute_figures(scenario, record).record_faults;
}

TEST(RecordFaults, FindsMissingRows) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms);
  record.erase(record.begin() + 20);
  record.resize(80);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("nothing from 2.001"), HasSubstr("to 10.000")));
}

TEST(RecordFaults, FindsShortenedCompute) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  Record record;
  add_iterations(record, scenario, 0, 0s, 10ms, 85ms);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("computes for less time")));
}

TEST(RecordFaults, FindsALinkOverItsRate) {
  const Scenario scenario = two_switches("10s", pair_jobs(4));
  Record record;
  for (const JobId job : {0, 1, 2, 3}) add_iterations(record, scenario, job, 0s, 10ms);
  EXPECT_THAT(faults_of(scenario, record), ElementsAre(HasSubstr("a>b carries more")));
}

// A barrier's release can reach one worker late, so that the others send for a long time before the recorded start.
TEST(RecordFaults, CountsALinksTimeFromTheFirstHandOver) {
  const Scenario scenario = two_switches("1s", R"([[job]]
name = "job"
workers = ["b", "a", "a", "a", "a", "a"]
pattern = "incast"
compute = "90ms"
burst = "10MB"
)");
  const uint32_t last = scenario.jobs[0].flows.size() - 1;
  const Duration sending = scenario.jobs[0].steps[0].equal_share;
  const auto faults_if_others_begin = [&](Duration ahead) {
    const Duration end = 90ms + sending;
    const Duration start = end - sending / 4;
    FlowRecord flows;
    for (uint32_t flow = 0; flow <= last; ++flow) flows.push_back({0, flow, flow == last ? start : start - ahead, end});
    return compute_figures(scenario, {{.start = start, .end = end}}, flows).record_faults;
  };
  const auto overload = testing::Contains(HasSubstr("carries more"));
  EXPECT_THAT(faults_if_others_begin(sending * 3 / 4), testing::Not(overload));
  EXPECT_THAT(faults_if_others_begin(sending / 4), overload);
}

TEST(RecordFaults, GivesAJobFiveSecondsAfterARepair) {
  const Scenario scenario = two_switches("20s", pair_jobs(1) + event("cut", R"(link = ["a", "b"])", "1s", "2s"));
  const auto resumed_at = [&](Duration time) {
    Record record;
    add_iterations(record, scenario, 0, 0s, 10ms);
    record.resize(11);
    record.back().end = time;
    add_iterations(record, scenario, 0, time, 10ms);
    return faults_of(scenario, record);
  };
  EXPECT_THAT(resumed_at(7900ms), IsEmpty());
  EXPECT_THAT(resumed_at(8200ms), ElementsAre(HasSubstr("slow to recover")));
  EXPECT_THAT(resumed_at(1100ms), testing::Contains(HasSubstr("during its outage")));
}

}  // namespace
}  // namespace taketurns
