// Simulated TCP with several connections for each flow.
#include <gmock/gmock.h>

#include "audit/figures.h"
#include "sim/player.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns::sim {
namespace {

using namespace std::chrono_literals;

Overrides connections(int count) { return {.policy = LabPolicy::tcp_cubic, .paths = count}; }

TEST(TcpConnections, CarryEveryByteOfAnyBurst) {
  for (const char* burst : {"2B", "1000B", "600001B"}) {
    const Scenario scenario = with_text(two_switches("500ms", pair_jobs(1), connections(3)), "1MB", burst);
    const Playback played = play(scenario, {.payloads = Payloads::real});
    EXPECT_EQ(played.run.bursts.size(), 5U) << burst;
    EXPECT_EQ(std::ranges::count(played.run.logs[1], LogKind::held, &LogEntry::kind), 5) << burst;
    EXPECT_EQ(std::ranges::count(played.run.logs[1], LogKind::corrupt, &LogEntry::kind), 0) << burst;
  }
}

TEST(TcpConnections, FillTheNicAndDoNotOverflowIt) {
  const Playback played = play(with_text(two_switches("1s", pair_jobs(1), connections(8)), "1MB", "10MB"));
  EXPECT_EQ(played.ports[played.run.scenario.workers[0].uplink].overflowed, 0U);
  EXPECT_LT(played.run.bursts.back().end - played.run.bursts.back().start, 110ms);
}

TEST(SimulatedCubic, OpenBugFourConnectionsOnOneLinkDoBetterThanTheKernels) {
  constexpr double kLeastOfTheKernels = 1.34;  // From journal/earlier-results.md.
  const Scenario scenario = with_text(shipped_scenario("four-jobs", connections(4)), "25s", "15s");
  const double slowdown = compute_figures(play(scenario).run).whole_run.all.slowdown().value_or(0);
  EXPECT_GT(slowdown, 1);
  expect_known_fault(slowdown < kLeastOfTheKernels, fmt::format("a slowdown of {:.3f}", slowdown));
}

TEST(TcpConnections, AreHashedOneByOneAndCarryEqualParts) {
  const Scenario scenario = parse_scenario(R"(duration = "500ms"
[fabric]
nic = "800Mbit"
routing = "ecmp"
leaf_spine = { racks = 2, spines = 8, uplink = "800Mbit" }
[[job]]
name = "job"
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "90ms"
burst = "4MB"
)",
                                           "spines.toml", connections(5));
  const Playback played = play(scenario);
  const Worker& sender = scenario.workers[0];
  const auto packets_on = [&](LinkId link) { return static_cast<double>(played.ports[link].packets); };
  int used = 0;
  for (LinkId link = 0; link < scenario.trunk_count(); ++link) {
    if (scenario.links[link].from != scenario.links[sender.uplink].to) continue;
    const double carried = 5 * packets_on(link) / packets_on(sender.uplink);
    EXPECT_NEAR(carried, std::round(carried), 0.1);
    used += carried > 0.5 ? 1 : 0;
  }
  EXPECT_GT(used, 1);
}

TEST(TcpConnections, GoOnAfterEveryFault) {
  for (const char* action : {"kill", "pause", "wipe"}) {
    for (const char* worker : {"workers = ['job0/0']", "workers = ['job0/1']"}) {
      const Playback played =
          play(two_switches("5s", pair_jobs(2) + event(action, worker, "95ms", "500ms"), connections(4)));
      EXPECT_GT(bursts_of(played.run.bursts, 0).size(), 25U) << action << worker;
      EXPECT_THAT(compute_figures(played.run).record_faults, testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace taketurns::sim
