// Workers with several NICs.
#include <gmock/gmock.h>

#include "scenario/scenario.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

Scenario with_job(const std::string& keys) {
  return parse_scenario(R"(duration = "1s"
[fabric]
nic = "8Gbit"
links = [{ between = ["a0", "a1"], rate = "80Gbit" }, { between = ["b0", "b1"], rate = "80Gbit" }]
[[job]]
name = "j"
pattern = "pairs"
compute = "1ms"
burst = "12MB"
)" + keys,
                        "test.toml");
}

TEST(ScenarioNics, GiveTheSoloTimeOfAllThatConnect) {
  for (const auto& [keys, milliseconds] : std::vector<std::pair<std::string, double>>{
           {"workers = ['a0', 'a1']\nnics = 4", 3},
           {"workers = ['a0', 'a1']\nnic = ['16Gbit', '8Gbit']", 4},
           {"workers = [['a0', 'b0'], ['a1', 'b1']]", 6},
           {"workers = [['a0', 'b0'], ['b1', 'a1']]\nnic = ['16Gbit', '8Gbit']", 6},
           {"workers = [['a0', 'b0'], 'b1']", 12},
           {"workers = ['a0', ['a1', 'a1']]\nnics = 3", 6}}) {
    EXPECT_NEAR(to_seconds(with_job(keys).jobs[0].steps[0].solo) * 1000, milliseconds, 0.001) << keys;
  }
}

TEST(ScenarioNics, AreNamedInEventsByTheirNumber) {
  const Scenario scenario =
      with_job("workers = ['a0', 'a1']\nnics = 2\n[[event]]\nat = '0s'\ndo = 'cut'\nlink = ['a1', 'j/1']\nnic = 1");
  EXPECT_EQ(scenario.link_name(scenario.events[0].links[0]), "a1>j/1:1");
}

TEST(ScenarioNics, AreRefusedWithTheCause) {
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {"workers = [[], 'a1']", "from 1 to 16 NICs"},
           {"workers = ['a0', 'a1']\nnic = []", "from 1 to 16 rates"},
           {"workers = ['a0', 'a1']\nnics = 3\nnic = ['1Gbit', '2Gbit']", "one for each"},
           {"workers = [['a0', 'a1'], 'b1']", "unreachable"},
           {"workers = ['a0', 'a1']\nnics = 2\n[[event]]\nat = '0s'\ndo = 'cut'\nlink = ['j/0', 'a0']", "say which"}}) {
    EXPECT_THAT([&keys = keys] { with_job(keys); }, testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace taketurns
