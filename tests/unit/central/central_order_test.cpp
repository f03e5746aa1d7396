#include "central/central_order.h"

#include <gmock/gmock.h>

#include "support/scenarios.h"
#include "wire/packet.h"

namespace taketurns::central {
namespace {

using namespace std::chrono_literals;

/// The seconds that 1 MB takes on the link of two_switches(), with its headers.
constexpr double kMegabyte = 0.01 * 1500 / (1500 - kIpUdpHeaderSize - kDataOverhead);

double seconds_of(const Burst& burst) { return to_seconds(burst.end - burst.start); }

std::string job(std::string_view name, std::string_view compute, std::string_view burst) {
  return fmt::format("\n[[job]]\nname = '{}'\nworkers = ['a', 'b']\npattern = 'pairs'\ncompute = '{}'\nburst = '{}'\n",
                     name, compute, burst);
}

TEST(CentralOrder, EqualJobsThatFitLoseOnlyTheirHeaders) {
  const Reference reference = best_order(two_switches("5s", pair_jobs(6)));
  EXPECT_NEAR(reference.whole_run.all.slowdown().value_or(0), (0.09 + kMegabyte) / 0.1, 0.005);
}

TEST(CentralOrder, RefusesAScenarioThatItCouldOnlyPlayInStepsAsLongAsItsIterations) {
  EXPECT_THROW(best_order(two_switches("24h", pair_jobs(4))), Error);
}

TEST(CentralOrder, TheShorterBurstGoesFirstAndTheLinkNeverIdles) {
  const Scenario scenario = two_switches("100ms", job("long", "90ms", "3MB") + job("short", "90ms", "2MB"));
  const Record record = play(scenario, Order::least_time_left);
  ASSERT_EQ(record.size(), 2U);
  EXPECT_NEAR(seconds_of(record[1]), 2 * kMegabyte, 1e-5);
  EXPECT_NEAR(seconds_of(record[0]), 5 * kMegabyte, 5e-4);
}

TEST(CentralOrder, WithoutAnOrderBurstsShareEquallyAndNeverPart) {
  const Scenario scenario = two_switches("100ms", job("long", "90ms", "3MB") + job("short", "90ms", "2MB"));
  const Record record = play(scenario, Order::none);
  ASSERT_EQ(record.size(), 2U);
  EXPECT_NEAR(seconds_of(record[1]), 4 * kMegabyte, 1e-4);
  EXPECT_NEAR(seconds_of(record[0]), 5 * kMegabyte, 5e-4);
  const Reference equal =
      figures_of(two_switches("5s", job("one", "90ms", "1MB") + job("two", "90ms", "1MB")), Order::none);
  EXPECT_NEAR(equal.whole_run.all.slowdown().value_or(0), (0.09 + 2 * kMegabyte) / 0.1, 0.005);
}

TEST(CentralOrder, ShortBurstsThatNeverPauseDoNotStarveALongOne) {
  const Scenario scenario = two_switches("3s", job("long", "50ms", "10MB") + job("restless", "0ms", "1MB"));
  for (const Order order : {Order::least_time_left, Order::least_time_left_by_period}) {
    const Record record = play(scenario, order);
    EXPECT_GT(bursts_of(record, 0).size(), 3U) << "by the order alone, its first would outlast the run";
  }
}

TEST(CentralOrder, ItsRecordsPassTheAuditsChecks) {
  for (const std::string_view name : {"three-bottlenecks", "overload", "rack-ecmp", "relaunch", "mixed-cluster"}) {
    const Scenario scenario = shipped_scenario(name);
    const Figures figures = compute_figures(scenario, play(scenario, Order::least_time_left));
    EXPECT_THAT(figures.record_faults, testing::IsEmpty()) << name;
    EXPECT_EQ(figures.bounds.failed_without_cause, 0U) << name;
  }
}

TEST(CentralOrder, AJobWaitsOutItsOutageAndFeelsASlowedLink) {
  const std::string events = event("kill", "jobs = ['job0']", "195ms", "1s") +
                             event("degrade", "link = ['a', 'b']\nrate = '400Mbit'", "2s") +
                             event("cut", "link = ['a', 'b']", "3s");
  const Record record = play(two_switches("4s", pair_jobs(1) + events), Order::least_time_left);
  EXPECT_FALSE(record[1].ok);
  EXPECT_EQ(record[2].start, 1285ms);
  EXPECT_NEAR(seconds_of(record[2]), kMegabyte, 1e-5);
  EXPECT_NEAR(seconds_of(record[record.size() - 2]), 2 * kMegabyte, 1e-5);
  EXPECT_LT(record.back().start, 3s);
}

}  // namespace
}  // namespace taketurns::central
