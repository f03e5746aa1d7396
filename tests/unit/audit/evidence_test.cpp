// What the audit makes of outages that it must piece together, of clocks, and of the faults of a run's own machines.
#include <gmock/gmock.h>

#include "audit/audit.h"
#include "audit/outages.h"
#include "sim/player.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Outcome = Verdict::Outcome;

Audit audit_of(const taketurns::Run& run) { return audit(run, compute_figures(run)); }

bool is_stall(const LogEntry& entry) {
  return entry.kind == LogKind::sender_stalled || entry.kind == LogKind::receiver_stalled;
}

Scenario two_spines(const std::string& events) {
  return parse_scenario(R"(duration = "5s"
[fabric]
nic = "80Mbit"
routing = "ecmp"
leaf_spine = { racks = 2, spines = 2, uplink = "80Mbit" }
[[job]]
name = "job0"
pattern = "pairs"
workers = ["rack0", "rack1"]
compute = "90ms"
burst = "100KB"
)" + events,
                        "test.toml");
}

std::string both_spines() {
  return event("kill", R"(switches = ["spine0"])", "500ms", "3500ms") +
         event("cut", R"(link = ["spine1", "rack1"])", "1s", "3s");
}

TEST(Outages, ARunWithoutOneDoesNotTestThatTheyShow) {
  const Audit verdicts = audit_of(sim::play(two_switches("2s", pair_jobs(1))).run);
  EXPECT_EQ(verdicts.promises[1].outcome, Outcome::untested);
  EXPECT_FALSE(verdicts.has_unjudged_miss());
}

TEST(Outages, ShowLaterByTheDelayThatAnEventAdds) {
  const std::string events = event("degrade", "link = [\"a\", \"b\"]\ndelay = \"800ms\"", "0s", "1h") +
                             event("kill", R"(workers = ["job0/0"])", "8s", "4s");
  EXPECT_EQ(audit_of(sim::play(two_switches("14s", pair_jobs(1) + events)).run).promises[1].outcome, Outcome::kept);
}

TEST(Outages, NeedNotShowInAJobOnTcp) {
  taketurns::Run run =
      sim::play(two_switches("5s", pair_jobs(2) + event("cut", R"(link = ["a", "b"])", "1s", "3s"))).run;
  for (const WorkerId worker : {2, 3}) std::erase_if(run.logs[worker], is_stall);
  EXPECT_EQ(audit_of(run).promises[1].outcome, Outcome::broken);
  run.scenario.jobs[1].policy = LabPolicy::tcp_cubic;
  EXPECT_EQ(audit_of(run).promises[1].outcome, Outcome::kept);
}

TEST(Outages, ALateBurstOnAVeryLossyLinkIsNeitherKeptNorBroken) {
  const std::string loss = event("degrade", "link = [\"a\", \"b\"]\nloss = 0.5", "1s", "1h");
  const Audit verdicts = audit_of(sim::play(two_switches("5s", pair_jobs(1) + loss)).run);
  EXPECT_EQ(verdicts.promises[2].outcome, Outcome::untested);
  EXPECT_TRUE(verdicts.has_unjudged_miss());
}

TEST(HiddenOutage, IsFoundAtEitherEndWhateverTookThePaths) {
  const auto on_link = [](const char* action, const std::string& keys, const char* length = "3s") {
    return two_switches("5s", pair_jobs(1) + event(action, keys, "1s", length));
  };
  for (const Scenario& scenario :
       {on_link("cut", "link = [\"a\", \"b\"]\none_way = true"),
        on_link("cut", "link = [\"b\", \"a\"]\none_way = true"), on_link("degrade", "link = [\"a\", \"b\"]\nloss = 1"),
        on_link("degrade", "link = [\"a\", \"b\"]\ncorrupt = 1"), on_link("cut", R"(link = ["a", "b"])", "1h"),
        two_spines(both_spines())}) {
    SCOPED_TRACE(scenario.text);
    const taketurns::Run sound = sim::play(scenario).run;
    EXPECT_THAT(audit_of(sound).promises[1].breaches, IsEmpty());
    for (const WorkerId worker : {0, 1}) {
      taketurns::Run run = sound;
      std::erase_if(run.logs[worker], is_stall);
      EXPECT_THAT(audit_of(run).promises[1].breaches, Contains(HasSubstr("still showed a flowing stream"))) << worker;
    }
  }
}

TEST(HiddenOutage, IsFoundWhenAStreamFlowsAgainInItsMiddle) {
  taketurns::Run run =
      sim::play(two_switches("5s", pair_jobs(1) + event("cut", R"(link = ["a", "b"])", "1s", "3s"))).run;
  WorkerLog& log = run.logs[0];
  LogEntry again = *std::ranges::find(log, LogKind::sender_stalled, &LogEntry::kind);
  again.kind = LogKind::sender_flowing;
  again.time = 3s;
  log.insert(std::ranges::upper_bound(log, again.time, {}, &LogEntry::time), again);
  EXPECT_THAT(audit_of(run).promises[1].breaches, Contains(HasSubstr("2s into a cut")));
}

TEST(Outages, ThatTogetherTakeEveryPathCutTheJobOff) {
  const Scenario scenario = two_spines(both_spines());
  IdealRouting routing(scenario);
  EXPECT_THAT(outages_of(scenario, routing, scenario.jobs[0]),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&Outage::cuts_off, true))));
}

/// Each of the job's two flows stays within a rack.
Scenario barrier_between_racks(const std::string& fabric, const std::string& events) {
  return parse_scenario("duration = \"9s\"\n[fabric]\nnic = \"80Mbit\"\n" + fabric + R"(
[[job]]
name = "job0"
pattern = "pairs"
workers = ["rack0", "rack1", "rack0", "rack1"]
compute = "90ms"
burst = "100KB"
)" + events,
                        "test.toml");
}

constexpr const char* kSpines = R"(routing = "ecmp"
leaf_spine = { racks = 2, spines = 2, uplink = "80Mbit" })";

TEST(Outages, OfEveryPathOfTheBarrierExcuseTheJobWhileTheyLast) {
  const std::string both = event("kill", R"(switches = ["spine0", "spine1"])", "2s", "3s");
  const std::string one_by_one = event("kill", R"(switches = ["spine0"])", "500ms", "4500ms") +
                                 event("cut", R"(link = ["spine1", "rack1"])", "2s", "6s");
  for (const std::string& events : {both, one_by_one}) {
    const taketurns::Run run = sim::play(barrier_between_racks(kSpines, events)).run;
    EXPECT_THAT(audit_of(run).promises[2].breaches, IsEmpty()) << events;
    IdealRouting routing(run.scenario);
    EXPECT_EQ(outages_of(run.scenario, routing, run.scenario.jobs[0]).at(events == both ? 0 : 1).until, 5s);
  }
}

TEST(Outages, OfTheBarriersFixedRouteCountOnlyWithoutABypass) {
  const Scenario scenario = barrier_between_racks(R"(links = [{ between = ["rack0", "rack1"], rate = "80Mbit" }])",
                                                  event("cut", R"(link = ["rack0", "rack1"])", "2s", "3s"));
  IdealRouting routing(scenario);
  EXPECT_THAT(outages_of(scenario, routing, scenario.jobs[0], Bypass::present), IsEmpty());
  EXPECT_THAT(outages_of(scenario, routing, scenario.jobs[0], Bypass::absent),
              testing::ElementsAre(testing::Field(&Outage::until, 5s)));
}

TEST(PathDelay, IsNotBlamedOnTheTransportButExcusesNothingElse) {
  const std::string job = R"([[job]]
name = "small"
pattern = "pairs"
workers = ["a", "b"]
compute = "90ms"
burst = "1KB"
)";
  const std::string keys = "link = [\"a\", \"b\"]\none_way = true\ndelay = \"30ms\"";
  taketurns::Run run = sim::play(two_switches("4s", job + event("degrade", keys, "1s", "2s"))).run;
  EXPECT_GT(compute_figures(run).bounds.over_equal_share_bound, 10U);
  EXPECT_THAT(audit_of(run).promises[2].breaches, IsEmpty());
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::untested);

  Event& degrade = run.scenario.events.front();
  degrade.links.front() ^= 1;
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::broken);
  degrade.links.front() ^= 1;
  degrade.impairment.delay = run.scenario.buffer / 2;
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::broken);
}

/// A lone job whose bursts take 60 ms, and whose link is cut for 4 s.
Scenario cut_with(std::string_view fabric) {
  return like_jobs(1, "10s", fabric, event("cut", R"(link = ["a", "b"])", "3s", "4s"), {.scale = 10});
}

TEST(HostNoise, ThatNoTransportCouldBearIsNotBlamedOnIt) {
  for (const char* fabric :
       {R"(longest_absence = "100ms")", R"(longest_absence = "1s")", R"(longest_absence = "3s")",
        R"(timer_lateness = "500ms")", R"(delay_jitter = "50ms")", R"(delay_jitter = "500ms")", R"(delay = "100ms")"}) {
    const Audit verdicts = audit_of(sim::play(cut_with(fabric)).run);
    EXPECT_THAT(verdicts.promises[1].breaches, IsEmpty()) << fabric;
    EXPECT_THAT(verdicts.promises[2].breaches, IsEmpty()) << fabric;
    EXPECT_EQ(verdicts.promises[2].outcome, Outcome::untested) << fabric;
  }
}

TEST(PathDelay, ThatBeginsLaterDoesNotExcuseABurstThatWasAlreadyStuck) {
  const std::string events = event("pause", R"(workers = ["job0/1"])", "1s", "1500ms") +
                             event("degrade", "link = [\"a\", \"b\"]\nloss = 0.1\ndelay = \"100ms\"", "2400ms", "1s");
  taketurns::Run run = sim::play(two_switches("6s", pair_jobs(1) + events, {.scale = 10})).run;
  EXPECT_THAT(compute_figures(run).record_faults, IsEmpty());
  run.scenario.events.erase(run.scenario.events.begin());
  EXPECT_THAT(compute_figures(run).record_faults, Contains(HasSubstr("already late")));
}

TEST(HostNoise, OfABusyHostExcusesNothing) {
  taketurns::Run run = sim::play(cut_with(R"(longest_absence = "1s")")).run;
  EXPECT_EQ(audit_of(run).promises[1].outcome, Outcome::untested);
  run.scenario.noise.longest_absence = 6ms;
  EXPECT_EQ(audit_of(run).promises[1].outcome, Outcome::broken);
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::broken);
}

TEST(OwnPolicy, ExemptsAJobFromTheBoundUnlessItIsTaketurns) {
  for (const auto& [policy, outcome] :
       {std::pair("taketurns", Outcome::broken), std::pair("fair", Outcome::untested)}) {
    const std::string job = fmt::format("{}policy = \"{}\"\n", pair_jobs(1), policy);
    taketurns::Run run = sim::play(two_switches("2s", job)).run;
    run.scenario.jobs.front().steps.front().equal_share /= 2;
    run.scenario.buffer = 1ms;
    const Figures figures = compute_figures(run);
    EXPECT_EQ(figures.bounds.over_equal_share_bound > 0, outcome == Outcome::broken) << policy;
    EXPECT_EQ(audit(run, figures).promises[2].outcome, outcome) << policy;
  }
}

TEST(EndOfTheRun, IsBlamedOnTheTransportOnlyForABurstThatIsOverItsBound) {
  const std::string job = R"([[job]]
name = "checkpoint"
pattern = "pairs"
workers = ["a", "b"]
compute = "90ms"
burst = "1500MB"
)";
  taketurns::Run run = sim::play(two_switches("1s", job, {.scale = 100})).run;
  ASSERT_FALSE(run.bursts.back().ok);
  EXPECT_THAT(audit_of(run).promises[2].breaches, IsEmpty());
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::untested);
  run.scenario.jobs.front().steps.front().equal_share /= 4;
  EXPECT_THAT(audit_of(run).promises[2].breaches, Contains(HasSubstr("failed without cause")));
}

/// The verdict on two skewed jobs that do no better than under fair sharing. The first runs from "a" to "b".
Outcome gain_with(std::string_view second, std::string_view burst) {
  const auto job = [burst](std::string_view name, std::string_view workers) {
    return fmt::format(
        "[[job]]\nname = '{}'\npattern = 'pairs'\nworkers = [{}]\ncompute = '90ms'\nburst = '{}'\nskew = '20ms'\n",
        name, workers, burst);
  };
  const std::string jobs = job("first", "'a', 'b'") + job("second", second);
  const taketurns::Run run = sim::play(two_switches("20s", jobs, {.policy = LabPolicy::fair, .scale = 20})).run;
  const Figures figures = compute_figures(run);
  return audit(run, figures, &figures).promises[3].outcome;
}

TEST(Gain, IsNotDueFromJobsThatShareNoLink) {
  EXPECT_EQ(gain_with("'a', 'a'", "8MB"), Outcome::untested);
  EXPECT_EQ(gain_with("'a', 'b'", "8MB"), Outcome::broken);
}

TEST(Gain, IsNotDueFromJobsThatLoseTimeOnlyToTheirSkew) {
  EXPECT_EQ(gain_with("'a', 'b'", "500KB"), Outcome::untested);
}

TEST(Recovery, IsNotBlamedForABurstThatWasAlreadyLate) {
  const std::string events =
      event("pause", R"(workers = ["job0/1"])", "1s", "1s") + event("cut", R"(link = ["a", "b"])", "1900ms", "200ms");
  taketurns::Run run = sim::play(two_switches("4s", pair_jobs(1) + events, {.scale = 10})).run;
  run.scenario.events.erase(run.scenario.events.begin());
  EXPECT_THAT(compute_figures(run).record_faults, testing::ElementsAre(HasSubstr("already late when an outage began")));
}

std::vector<std::string> faults_on_a_long_path(const std::string& events) {
  const std::string text = R"(duration = "9s"
[fabric]
nic = "100Mbit"
links = [{ between = ["a", "b"], rate = "20Mbit" }]
buffer = "2ms"
delay = "100ms"
[[job]]
name = "job"
workers = ["a", "a", "a", "a", "a", "a", "a", "a", "b", "b", "b", "b", "b", "b", "b", "b"]
pattern = "pairs"
compute = "100ms"
burst = "40KB"
)";
  return compute_figures(sim::play(parse_scenario(text + events, "test.toml")).run).record_faults;
}

TEST(PathDelay, OpenBugAFirstBurstOfManyRoundTripsPassesForASlowRecovery) {
  EXPECT_THAT(faults_on_a_long_path(""), IsEmpty());
  const std::vector<std::string> faults = faults_on_a_long_path(event("cut", R"(link = ["a", "b"])", "353ms", "1us"));
  expect_known_fault(!faults.empty(), testing::PrintToString(faults), Shows::by_chance);
}

TEST(Duplicates, ThatHalveALinkAreNotBlamedOnTheTransport) {
  const std::string job = R"([[job]]
name = "large"
pattern = "pairs"
workers = ["a", "b"]
compute = "90ms"
burst = "2MB"
)";
  taketurns::Run run =
      sim::play(two_switches("4s", job + event("degrade", "link = [\"a\", \"b\"]\nduplicate = 1", "1s", "2s"))).run;
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::untested);
  run.scenario.events.front().impairment.duplicate = 0.2;
  EXPECT_EQ(audit_of(run).promises[2].outcome, Outcome::broken);
}

/// A sound simulation, which can pass for a real run with one worker on each of two hosts.
class TwoHosts : public testing::Test {
 protected:
  void make_real(const HostPart& receivers = {}) {
    run_.parts = {{.clock_error = 0ms}, receivers};
    run_.part_indices = {0, 1};
  }
  void acknowledge_early(Duration by) {
    const auto find = [&](WorkerId worker, LogKind kind) {
      return std::ranges::find(run_.logs[worker], kind, &LogEntry::kind);
    };
    find(0, LogKind::acknowledged)->time = find(1, LogKind::held)->time - by;
  }
  Outcome outcome(size_t promise) const { return audit_of(run_).promises.at(promise - 1).outcome; }

  taketurns::Run run_ = sim::play(two_switches("3s", pair_jobs(1))).run;
};

TEST_F(TwoHosts, OneClockExcusesNoEarlyAcknowledgement) {
  acknowledge_early(1ns);
  EXPECT_EQ(outcome(1), Outcome::broken);
  make_real({.clock_error = 2ms});
  run_.part_indices = {1, 1};
  EXPECT_EQ(outcome(1), Outcome::broken);
}

TEST_F(TwoHosts, TwoClocksExcuseOnlyTheirError) {
  make_real({.clock_error = 2ms});
  acknowledge_early(2ms);
  EXPECT_EQ(outcome(1), Outcome::kept);
  acknowledge_early(2001us);
  EXPECT_EQ(outcome(1), Outcome::broken);
}

TEST_F(TwoHosts, TheEndOfALostHostsLogBreaksNoPromise) {
  std::erase_if(run_.logs[1], [](const LogEntry& entry) { return entry.time > 1s; });
  run_.bursts = make_record(run_.scenario, run_.logs);
  make_real();
  EXPECT_THAT((std::array{outcome(1), outcome(2), outcome(3)}), testing::Each(Outcome::broken));
  make_real({.ending = HostPart::Ending::lost});
  EXPECT_TRUE(audit_of(run_).all_kept());
  EXPECT_EQ(outcome(3), Outcome::untested);
}

TEST_F(TwoHosts, AKilledRunsLateBurstsAreInDoubt) {
  run_.scenario.jobs[0].steps[0].equal_share = 1us;
  run_.scenario.buffer = run_.scenario.delay = {};
  run_.part_indices = {0, 0};
  run_.parts = {{.ending = HostPart::Ending::stopped, .until = 2s}};
  EXPECT_EQ(outcome(3), Outcome::broken);
  run_.parts.front().ending = HostPart::Ending::lost;
  EXPECT_EQ(outcome(3), Outcome::untested);
  run_.parts = {{.has_rejoined = true}};
  EXPECT_EQ(outcome(3), Outcome::untested);
  EXPECT_TRUE(audit_of(run_).has_unjudged_miss());
}

TEST_F(TwoHosts, ALapseExcusesALateStallOnlyUntilItIsDueAgain) {
  run_ = sim::play(two_switches("9s", pair_jobs(1) + event("cut", R"(link = ["a", "b"])", "3s", "5s"))).run;
  run_.scenario.events.front().at = 1s;  // So it was played 2 s late.
  make_real();
  EXPECT_EQ(outcome(2), Outcome::broken);
  make_real({.lapses = {{500ms, 3s}}});
  EXPECT_EQ(outcome(2), Outcome::kept);
  EXPECT_THAT(compute_figures(run_).doubts, Contains(HasSubstr("suspended or held up from 0.500 s to 3.000 s")));
  std::erase_if(run_.logs[0], is_stall);
  EXPECT_EQ(outcome(2), Outcome::broken);
}

TEST_F(TwoHosts, AWipeThatALapsePutOffStillExplainsALostDisk) {
  run_ = sim::play(two_switches("6s", pair_jobs(1) + event("wipe", R"(workers = ["job0/0"])", "3s", "100ms"))).run;
  run_.scenario.events.front().at = 1s;
  run_.scenario.events.front().until = 1100ms;
  run_.parts = {{}};
  run_.part_indices = {0, 0};
  EXPECT_EQ(outcome(1), Outcome::broken);
  run_.parts.front().lapses = {{500ms, 3s}};
  EXPECT_EQ(outcome(1), Outcome::kept);
}

TEST_F(TwoHosts, ABusyMachineNeitherKeepsNorBreaksTheFourthPromise) {
  const Figures sound = compute_figures(run_);
  make_real({.is_trusted = false});
  const Figures busy = compute_figures(run_);
  for (const auto& [ours, fair] : {std::pair(sound, busy), std::pair(busy, sound)}) {
    for (const double factor : {0.5, 2.0}) {
      Figures baseline = fair;
      baseline.rhythm->slowdown *= factor;
      const Verdict verdict = audit(run_, ours, &baseline).promises[3];
      EXPECT_EQ(verdict.outcome, Outcome::untested);
      EXPECT_THAT(verdict.explanation(), HasSubstr("too busy"));
    }
  }
}

}  // namespace
}  // namespace taketurns
