#include "launch/core_plan.h"

#include <gtest/gtest.h>

#include "launch/core_balancer.h"
#include "launch/demand.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

TEST(CorePlan, GivesCoresEqualWorkSpreadsEachJobAndKeepsMostWorkersWithTheirSwitch) {
  const Scenario scenario = shipped_scenario("larchmont");
  const CpuDemand demand = cpu_demand_within_host(scenario);
  const Placement placement = place(scenario, 1, 8);
  for (const size_t cores : {17, 32, 48, 64}) {
    const CorePlan plan = plan_cores(scenario, placement, 0, cores).value();
    std::vector<double> loads(cores);
    std::vector<std::vector<size_t>> members(scenario.jobs.size(), std::vector<size_t>(cores));
    size_t with_switch = 0;
    for (LinkId link = 0; link < scenario.links.size(); ++link) {
      loads.at(plan.parts[placement.owners[link]]) += demand.ports[link];
    }
    for (WorkerId id = 0; id < scenario.workers.size(); ++id) {
      const size_t core = plan.workers[id];
      loads.at(core) += demand.workers[id];
      with_switch += core == plan.parts[placement.owners[scenario.workers[id].uplink]] ? 1 : 0;
      EXPECT_LE(++members[scenario.workers[id].job][core], 50 / cores + 2) << cores;
    }
    for (const double load : loads) EXPECT_NEAR(load * static_cast<double>(cores) / demand.total(), 1, 0.03) << cores;
    EXPECT_GT(with_switch, scenario.workers.size() / 2) << cores;
  }
}

TEST(CorePlan, LeavesProcessesFreeOnASmallMachineOrWithFewWorkers) {
  for (const auto& [name, cores] : {std::pair("larchmont", 16), std::pair("rack-scale", 32)}) {
    const Scenario scenario = shipped_scenario(name);
    EXPECT_FALSE(plan_cores(scenario, place(scenario, 1, 8), 0, cores)) << name;
  }
}

TEST(CoreBalancer, EvensOutCoresThatAreSlowOrHaveOtherWorkAndThenLeavesThemAlone) {
  constexpr size_t kCores = 32;
  const Scenario scenario = shipped_scenario("larchmont");
  const Placement placement = place(scenario, 1, 8);
  CoreBalancer keeper(scenario, placement, 0, plan_cores(scenario, placement, 0, kCores).value(), 8);
  const auto measure = [&] {
    std::vector<double> busy(kCores, 0.25);
    for (WorkerId id = 0; id < scenario.workers.size(); ++id) busy.at(keeper.core_of(id)) += 0.005;
    busy[3] += 0.25;
    busy[7] *= 1.3;
    return busy;
  };
  for (int round = 0; round < 10; ++round) keeper.rebalance(measure());
  const std::vector<double> settled = measure();
  const auto [least, most] = std::minmax_element(settled.begin(), settled.end());
  EXPECT_LT(*most - *least, 0.03);
  keeper.rebalance(settled);
  EXPECT_EQ(measure(), settled);
}

}  // namespace
}  // namespace taketurns
