#include "launch/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "launch/demand.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

void expect_sound(const Scenario& scenario, const Placement& placement, size_t hosts) {
  std::set<SwitchId> needs_own;
  for (const Worker& worker : scenario.workers) needs_own.insert(worker.attached_to);
  for (const Event& event : scenario.events) needs_own.insert(event.switches.begin(), event.switches.end());
  for (LinkId id = 0; id < scenario.links.size(); ++id) {
    const Node from = scenario.links[id].from;
    const Part& part = placement.parts.at(placement.owners[id]);
    const SwitchId own = from.is_worker ? scenario.workers[from.id].attached_to : from.id;
    ASSERT_TRUE(part.of_switch == own || !(needs_own.contains(own) || needs_own.contains(part.of_switch)));
  }
  for (WorkerId id = 0; id < scenario.workers.size(); ++id) {
    const Worker& worker = scenario.workers[id];
    ASSERT_EQ(placement.owners[worker.uplink], placement.owners[worker.downlink]);
    ASSERT_EQ(placement.parts[placement.owners[worker.uplink]].host, placement.hosts[id]);
  }
  std::vector<uint32_t> parts_on(hosts);
  for (const Part& part : placement.parts) ASSERT_EQ(part.number_on_host, parts_on.at(part.host)++);
}

TEST(Placement, EveryPortHasAPartOfItsSwitchAndEveryWorkerSharesItsHost) {
  for (const char* name : {"two-jobs", "mixed-cluster", "mesh-200", "larchmont", "larchmont-ecmp", "spine-failures"}) {
    const Scenario scenario = shipped_scenario(name);
    for (const size_t hosts : {1, 2, 7, 64, 1000, 5000}) {
      SCOPED_TRACE(fmt::format("{} on {}", name, hosts));
      expect_sound(scenario, place(scenario, hosts, 1), hosts);
    }
  }
}

TEST(Placement, ALightSwitchIsOneProcess) {
  const Scenario scenario = shipped_scenario("rack-scale");
  EXPECT_EQ(place(scenario, 1, 4).parts.size(), scenario.switches.size());
}

TEST(Placement, SpinesShareAProcessUnlessAnEventKillsThem) {
  EXPECT_EQ(place(shipped_scenario("rack-ecmp"), 1, 20).parts.size(), 8 + 1);
  EXPECT_EQ(place(shipped_scenario("spine-failures"), 1, 20).parts.size(), 8 + 2);
  for (const size_t hosts : {50, 64, 256}) {
    const Placement placement = place(shipped_scenario("larchmont-ecmp"), hosts, 16);
    for (const Part& part : placement.parts) ASSERT_LT(part.number_on_host, 3) << hosts;  // Two racks and the spines.
  }
}

TEST(Placement, NoProcessCarriesAWholeSpine) {
  const Scenario scenario = shipped_scenario("larchmont");
  const CpuDemand demand = cpu_demand(scenario);
  const Placement placement = place(scenario, 1, 2);
  std::vector<double> work(placement.parts.size());
  for (LinkId link = 0; link < scenario.links.size(); ++link) work[placement.owners[link]] += demand.ports[link] / 2;
  EXPECT_LT(*std::max_element(work.begin(), work.end()), kUsableCpuShare);
}

TEST(Placement, HostsGetEqualWorkAndTalkToFewOthers) {
  const Scenario scenario = shipped_scenario("larchmont");
  for (const size_t hosts : {8, 64, 256, 1000}) {
    const Placement placement = place(scenario, hosts, 1);
    std::vector<size_t> workers(hosts);
    for (const HostIndex host : placement.hosts) ++workers[host];
    // With hosts to spare, each of the 100 trunk ports gets one to itself.
    const size_t with_workers = hosts > 200 ? hosts - 100 : hosts;
    EXPECT_LE(*std::max_element(workers.begin(), workers.end()), 1 + 1.1 * 3000 / with_workers) << hosts;

    std::vector<std::set<HostIndex>> targets(hosts);
    for (const Job& job : scenario.jobs) {
      for (const Flow& flow : job.flows) {
        const auto host_of = [&](size_t hop) { return placement.parts[placement.owners[flow.route[hop]]].host; };
        for (size_t hop = 1; hop < flow.route.size(); ++hop) targets[host_of(hop - 1)].insert(host_of(hop));
      }
    }
    for (const auto& own : targets) ASSERT_LE(own.size(), 3 + hosts / 50) << hosts;  // One rack's hosts at most.
  }
}

// A host that relays a ring's link twice is the first whose network falls behind.
TEST(Placement, NoHostCarriesMoreThanOneLinkOfARingEachWay) {
  const Scenario scenario = shipped_scenario("larchmont");
  for (const size_t hosts : {2, 8, 50, 57, 64, 128, 256, 1000}) {
    const Placement placement = place(scenario, hosts, 8);
    std::vector<size_t> sent(hosts);
    std::vector<size_t> received(hosts);
    for (const Job& job : scenario.jobs) {
      for (const Flow& flow : job.flows) {
        const auto host_of = [&](size_t hop) { return placement.parts[placement.owners[flow.route[hop]]].host; };
        for (size_t hop = 1; hop < flow.route.size(); ++hop) {
          if (host_of(hop - 1) == host_of(hop)) continue;
          ++sent[host_of(hop - 1)];
          ++received[host_of(hop)];
        }
      }
    }
    EXPECT_LE(*std::max_element(sent.begin(), sent.end()), scenario.jobs.size()) << hosts;
    EXPECT_LE(*std::max_element(received.begin(), received.end()), scenario.jobs.size()) << hosts;
    std::set<HostIndex> used;
    for (const Part& part : placement.parts) used.insert(part.host);
    EXPECT_EQ(used.size(), hosts);
  }
}

TEST(Demand, ASmallerMachineNeedsMoreSlowMotion) {
  const Scenario scenario = shipped_scenario("larchmont");
  const Bytes plenty(int64_t{1} << 40);
  const Estimate large = estimate_run(scenario, {32, plenty});
  EXPECT_GT(large.processes, 3050);
  EXPECT_NEAR(estimate_run(scenario, {2, plenty}).min_slow, 16 * large.min_slow, 16);
  EXPECT_THAT(describe_fit(scenario, {32, plenty}), HasSubstr(fmt::format("--slow {}", large.min_slow)));
  EXPECT_THAT(describe_fit(scenario, {32, Bytes(1 << 30)}), HasSubstr("too little memory"));
  EXPECT_THAT(describe_fit(shipped_scenario("two-jobs"), {32, plenty}), HasSubstr("real time"));
}

}  // namespace
}  // namespace taketurns
