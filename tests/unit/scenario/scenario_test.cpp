#include "scenario/scenario.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <set>

#include "scenario/description.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kPlain = R"(seed = 1
duration = "30s"
scale = 200
[fabric]
nic = "200Gbit"
links = [{ between = ["left", "right"], rate = "100Gbit" }]
[[job]]
name = "gpt"
count = 4
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "1.5GB"
)";

std::string changed(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

Scenario parse(const std::string& text, const Overrides& overrides = {}) {
  return parse_scenario(text, "some/file.toml", overrides);
}

std::string complaint(const std::string& text) {
  try {
    parse(text);
  } catch (const Error& error) {
    return error.what();
  }
  return "accepted";
}

std::string path(const Scenario& scenario, const Route& route) {
  std::string text = scenario.name_of(scenario.links[route.front()].from);
  for (const LinkId link : route) text += ' ' + scenario.name_of(scenario.links[link].to);
  return text;
}

std::string leaf_spine(std::string_view workers, std::string_view pattern) {
  const std::string text = changed(kPlain, R"(links = [{ between = ["left", "right"], rate = "100Gbit" }])",
                                   R"(leaf_spine = { racks = 4, spines = 12, uplink = "100Gbit" })");
  return changed(changed(text, R"("left", "right")", workers), "pairs", pattern);
}

TEST(Scenario, ScalesSizesAndRatesButNotTimes) {
  const Scenario scenario = parse(kPlain);
  EXPECT_EQ(scenario.name, "file");
  EXPECT_EQ(scenario.workers[7].name, "gpt3/1");
  EXPECT_EQ(scenario.settings(0).nic_rate, parse_rate("1Gbit"));
  const Step& step = scenario.jobs[0].steps[0];
  EXPECT_EQ(step.burst, Bytes(7'500'000));
  EXPECT_EQ(step.solo, 120ms);
  EXPECT_EQ(step.equal_share, 480ms);
  EXPECT_THAT(describe(scenario), HasSubstr("730ms"));
}

TEST(Scenario, ObeysOverridesExceptAJobsOwnPolicy) {
  const std::string guest = changed(changed(kPlain.substr(kPlain.find("[[job]]")), "gpt", "guest"), "count = 4", "");
  const Overrides overrides{.policy = LabPolicy::mltcp, .seed = 9, .scale = 100, .random_starts = true};
  const Scenario scenario = parse(kPlain + guest + "policy = \"fair\"", overrides);
  EXPECT_EQ(scenario.seed, 9U);
  EXPECT_EQ(scenario.nic, parse_rate("2Gbit"));
  EXPECT_EQ(scenario.settings(0).policy, Policy::mltcp);
  EXPECT_EQ(scenario.settings(8).policy, Policy::fair);
  EXPECT_EQ(scenario.jobs[4].name, "guest");
  EXPECT_NE(scenario.jobs[0].start, scenario.jobs[1].start);
  for (const Job& job : scenario.jobs) EXPECT_LT(job.start, 320ms);
}

TEST(Scenario, ReadsAFileAsPeopleSaveIt) {
  std::string saved = "\xEF\xBB\xBF";
  for (const char letter : kPlain) saved += letter == '\n' ? "\r\n" : std::string(1, letter);
  saved = changed(changed(changed(saved, "[fabric]", "[Fabric]"), "pairs", "Pairs"), "1.5GB", "1.5 gb");
  saved = changed(saved, R"(workers = ["left")", R"(WORKERS = ["Left")");
  EXPECT_EQ(describe(parse(saved)), describe(parse(kPlain)));
}

TEST(Scenario, ItsDescriptionSaysWhatNeverHappens) {
  EXPECT_THAT(describe(parse(kPlain)), testing::Not(HasSubstr("before its first burst")));
  const std::string text = describe(parse(kPlain + "start = '1min'\n[[event]]\nat = '1h'\ndo = 'kill'\njobs = 'gpt0'"));
  EXPECT_THAT(text, HasSubstr("Job gpt0 stops at 30s, before its first burst, like 3 more."));
  EXPECT_THAT(text, HasSubstr("The kill at 3600s comes after the duration."));
}

TEST(Scenario, ComplaintsNameFileLineAndCause) {
  const std::array<std::array<std::string_view, 3>, 17> cases{{
      {"count", "copies", "some/file.toml:9: unknown key \"copies\""},
      {"1.5GB", "1.5Gbit", ":13: burst: \"1.5Gbit\" is not a size"},
      {"\"200ms\"", "200", ":12: compute: it must be text in quotes"},
      {"\"200ms\"", R"(["1ms", "2ms"])", ":13: burst: it needs as many values as compute"},
      {R"(s = ["left", "right"])", R"(s = ["left", "rihgt"])", ":10: workers: worker 1 of gpt is unreachable"},
      {R"(s = ["left", "right"])", R"(s = ["left"])", ":10: workers: a job needs at least two"},
      {R"(s = ["left", "right"])", "s = 8", ":10: workers: it must list each worker's switch"},
      {"pairs", "tree", ":11: pattern: \"tree\" is not one of pairs, ring"},
      {"pattern = \"pairs\"", "", ":7: job: the key \"pattern\" is missing"},
      {"\"30s\"", "\"30s", "file.toml:2: "},
      {"scale = 200", "scale = 0", ":3: scale: it must be a number"},
      {"100Gbit", "0Gbit", ":6: rate: divided by the scale of 200"},
      {"\"gpt\"", "\"../gpt\"", ":8: name: a job's name cannot"},
      {"count = 4", "count = 1000000000", ":9: count: it must be a whole number from 1 to 100000"},
      {"seed = 1", "seed = 1\nSeed = 2", "two spellings"},
      {"[fabric]", "[fabric]\nbuffer = \"11s\"", ":5: buffer: it must be from 1us to 10s"},
      {"seed = 1", R"(event = [{ at = "1s", do = "degrade", link = ["left", "right"], rate = "101Gbit" }])",
       ":1: rate: a degrade cannot raise the link's rate of 100Gbit"},
  }};
  for (const auto& [from, to, expected] : cases) EXPECT_THAT(complaint(changed(kPlain, from, to)), HasSubstr(expected));
}

TEST(Scenario, RefusesWhatIsTooLargeBeforeBuildingIt) {
  const std::vector<std::string> many(5000, "\"rack0\"");
  EXPECT_THAT(complaint(leaf_spine(fmt::to_string(fmt::join(many, ",")), "all-to-all")), HasSubstr("1000000 flows"));
  EXPECT_THAT(complaint(changed(leaf_spine("", "ring"), "4, spines = 12", "2000, spines = 2000")),
              HasSubstr("65536 links"));
  EXPECT_THAT(complaint(fmt::format("{} = 1", fmt::join(std::vector(200'000, 'a'), "."))), HasSubstr("dots"));
  EXPECT_THROW(load_scenario("/dev/zero"), Error);
}

TEST(Scenario, SoloTimesFollowThePattern) {
  const auto solo = [](std::string_view pattern) {
    return parse(leaf_spine(R"("rack0", "rack0", "rack0", "rack0")", pattern)).jobs[0].steps[0].solo;
  };
  EXPECT_EQ(solo("pairs"), 60ms);
  EXPECT_EQ(solo("ring"), 60ms);
  EXPECT_EQ(solo("all-to-all"), 60ms);
  EXPECT_EQ(solo("incast"), 180ms);
}

TEST(Routes, FlowsHashOverPathsInOrderOfName) {
  // crc32("gpt0/0>1") % 12 is 2, and crc32("gpt1/0>1") % 12 is 10. By name, spine10 and spine11 come before spine2.
  const Scenario scenario = parse(leaf_spine(R"("rack0", "rack1")", "pairs"));
  EXPECT_EQ(path(scenario, scenario.route(0, 1)), "gpt0/0 rack0 spine10 rack1 gpt0/1");
  EXPECT_EQ(path(scenario, scenario.route(2, 3)), "gpt1/0 rack0 spine8 rack1 gpt1/1");
  EXPECT_EQ(path(scenario, scenario.route(1, 0)), "gpt0/1 rack1 spine10 rack0 gpt0/0");
}

TEST(Routes, OtherTrafficKeepsToTheJobsCables) {
  const Scenario scenario = parse(leaf_spine(R"("rack0", "rack1", "rack2", "rack3")", "ring"));
  std::set<LinkId> cables;
  for (const Flow& flow : scenario.jobs[0].flows) {
    for (const LinkId link : flow.route) cables.insert(link / 2);
  }
  for (const auto& [from, to] : {std::pair(0, 2), {2, 0}, {1, 3}, {3, 1}}) {
    for (const LinkId link : scenario.route(from, to)) EXPECT_TRUE(cables.contains(link / 2));
  }
}

TEST(Routes, ExponentiallyManyPathsAreNotListed) {
  std::string links;
  for (int stage = 0; stage < 200; ++stage) {
    for (const char side : {'a', 'b'}) {
      for (const int end : {stage, stage + 1}) {
        links += fmt::format(R"({{ between = ["{}{}", "j{}"], rate = "1Gbit" }},)", side, stage, end);
      }
    }
  }
  const std::string text = changed(kPlain, R"({ between = ["left", "right"], rate = "100Gbit" })", links);
  EXPECT_EQ(parse(changed(text, R"("left", "right")", R"("j0", "j200")")).route(0, 1).size(), 402U);
}

TEST(Events, ThoseThatOverlapDoNotUndoEachOther) {
  const Scenario scenario = parse("event = [" + std::string(R"(
    { at = "1s", do = "kill", jobs = ["gpt0"], for = "3s" },
    { at = "2s", do = "wipe", workers = ["gpt0/1"], for = "1s" },
    { at = "1s", do = "cut", link = ["right", "left"], one_way = true, for = "1s" },
    { at = "1s", do = "degrade", link = ["left", "right"], rate = "50Gbit", loss = 0.5 },
    { at = "2s", do = "degrade", link = ["left", "right"], loss = 0.5 },
    { at = "2s", do = "pause", switches = ["left"] }]
  )") + kPlain);
  EXPECT_THAT(scenario.events[0].workers, ElementsAre(0, 1));
  EXPECT_TRUE(scenario.is_dead({true, 1}, 3500ms));
  EXPECT_FALSE(scenario.is_dead({true, 1}, 4s));
  EXPECT_TRUE(scenario.is_paused({false, 0}, 1h));
  EXPECT_FALSE(scenario.impairment(0, 1s).cut);
  EXPECT_TRUE(scenario.impairment(1, 1s).cut);
  EXPECT_EQ(scenario.impairment(1, 2s), (Impairment{.rate = parse_rate("250Mbit"), .loss = 0.75}));
  EXPECT_EQ(scenario.changes().size(), 9U);
}

TEST(Events, ComplaintsNameTheCause) {
  const std::array<std::array<std::string_view, 2>, 7> cases{{
      {"do = 'kill'\njobs = ['gpt']", ":17: jobs: there is no job \"gpt\""},
      {"do = 'kill'", "it must name jobs, workers or switches"},
      {"do = 'wipe'\nswitches = ['left']", "switches: it has no place in a wipe"},
      {"do = 'cut'\nlink = ['left', 'gpt0/1']", "no link joins"},
      {"do = 'cut'\nlink = ['left', 'right']\nloss = 0.1", "loss: it has no place in a cut"},
      {"do = 'degrade'\nlink = ['left', 'right']\nloss = 5", "loss: it must be a number from 0 to 1"},
      {"do = 'degrade'\nlink = ['left', 'right']", "a degrade needs"},
  }};
  for (const auto& [event, expected] : cases) {
    EXPECT_THAT(complaint(fmt::format("{}[[event]]\nat = '1s'\n{}", kPlain, event)), HasSubstr(expected));
  }
}

TEST(Scenario, AllThoseShippedAreValid) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(TAKETURNS_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_FALSE(load_scenario(entry.path()).jobs.empty()) << entry.path();
  }
}

}  // namespace
}  // namespace taketurns
