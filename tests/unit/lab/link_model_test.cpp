#include "kernel/link_model.h"

#include <gmock/gmock.h>

#include <map>

#include "kernel/core_shares.h"

namespace taketurns::kernel {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// A packet of 1,000 bytes takes 1 us on every link.
Scenario two_jobs(const std::string& fabric = "", const std::string& more = "") {
  return parse_scenario(R"(duration = "1s"
[fabric]
nic = "8Gbit"
links = [{ between = ["left", "right"], rate = "8Gbit" }]
buffer = "95us"
delay = "10us"
mtu = 1000
)" + fabric + R"(
[[job]]
name = "job"
count = 2
workers = ["left", "right"]
pattern = "pairs"
compute = "10ms"
burst = "1MB"
)" + more,
                        "case.toml");
}

constexpr Bytes kBatch{10'000};

std::map<uint64_t, Duration> arrivals(LinkModel& model) {
  std::map<uint64_t, Duration> times;
  while (const auto outcome = model.next(Time(1s))) {
    if (outcome->has_arrived) times[outcome->id] = outcome->time.time_since_epoch();
  }
  return times;
}

TEST(LinkModel, ABatchCrossesItsLinksAsItsPacketsWould) {
  const Scenario scenario = two_jobs();
  const Route route = scenario.route(0, 1);
  LinkModel model(scenario);
  model.add({1, &route, kBatch}, Time());
  EXPECT_FALSE(model.next(Time(41us)));
  EXPECT_EQ(arrivals(model).at(1), 10us + 2 * 1us + 3 * 10us);
}

TEST(LinkModel, QueuesInTheOrderOfSendingAndDropsWhatOverflows) {
  const Scenario scenario = two_jobs();
  const Route route = scenario.route(0, 1);
  LinkModel model(scenario);
  for (uint64_t id = 20; id > 0; --id) model.add({id, &route, kBatch}, Time(Duration(id)));
  const auto times = arrivals(model);
  ASSERT_EQ(times.size(), 10);
  for (uint64_t id = 2; id <= 10; ++id) EXPECT_EQ(times.at(id) - times.at(id - 1), 10us);
}

TEST(LinkModel, ClassesShareALinkByTheirWeights) {
  const Scenario scenario = two_jobs("class_weights = [1, 3]");
  const std::array routes{scenario.route(0, 1), scenario.route(2, 3)};
  LinkModel model(scenario);
  for (uint64_t id = 0; id < 8000; ++id) {
    model.add({id, &routes[id % 2], kBatch, id % 2 == 0 ? 0 : 34}, Time(10us * static_cast<int>(id / 2)));
  }
  std::array<int, 2> counts{};
  for (const auto& [id, time] : arrivals(model)) ++counts[id % 2];
  EXPECT_NEAR(counts[0], 1000, 15);
  EXPECT_NEAR(counts[1], 3000, 15);
}

TEST(LinkModel, ADeadSwitchDropsEverythingUntilItIsBack) {
  const Scenario scenario =
      two_jobs("", "[[event]]\nat = \"1ms\"\nfor = \"1ms\"\ndo = \"kill\"\nswitches = [\"right\"]");
  const Route route = scenario.route(0, 1);
  LinkModel model(scenario);
  for (const int id : {500, 1500, 2500}) model.add({static_cast<uint64_t>(id), &route, kBatch}, Time(id * 1us));
  EXPECT_THAT(arrivals(model), ElementsAre(testing::Key(500), testing::Key(2500)));
}

TEST(CoreShares, KeepAJobsWorkersApartAndOffThePollersCore) {
  const Scenario scenario = two_jobs("", "lanes = 4");
  const CoreShares shares(scenario, {7, 1, 2, 3, 4, 5, 6}, 1);
  EXPECT_THAT(shares.of_poller(0), ElementsAre(7));
  EXPECT_THAT(shares.of_worker(2), ElementsAre(1, 2, 3));
  EXPECT_THAT(shares.of_worker(3), ElementsAre(4, 5, 6));
  EXPECT_THAT(CoreShares(scenario, {0, 1, 2}, 1).of_worker(3), ElementsAre(1, 2));
  EXPECT_THAT(CoreShares(scenario, {0}, 1).of_worker(3), ElementsAre(0));
}

}  // namespace
}  // namespace taketurns::kernel
