// Figures, verdicts and reports of made-up records.
#include "trial/report.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "made_up_record.h"

namespace taketurns::trial {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(TrialFigures, HoldAContenderThatIsSlowAloneToTheFastest) {
  Record record = record_with({{1.25}, {1.1}});
  record.rounds[0][0].alone = run_with(1, 0.2);
  const Scores scores = score(record);
  EXPECT_NEAR(scores.ideal_iteration, 0.4, 1e-9);
  EXPECT_NEAR(scores.bound, 0.46, 1e-9);
  EXPECT_NEAR(scores.contenders[0].alone, 0.2, 1e-9);
  EXPECT_NEAR(scores.contenders[0].slowdown, 1.25, 1e-9);
  EXPECT_NEAR(scores.contenders[1].slowdown, 1.1, 1e-9);
}

TEST(TrialFigures, CountAStarvedJobInFull) {
  Record record = record_with({{1}, {1}});
  record.rounds[0][0].shared.jobs[2] = job_with([](double began) { return began < kLength ? 3.7 : kSolo; });
  const Figures figures = score(record).contenders[0];
  EXPECT_NEAR(figures.slowdown, (1 + 1 + 10) / 3.0, 1e-9);
  EXPECT_NEAR(figures.slowest, 10, 1e-9);
  EXPECT_EQ(figures.late, 6);
}

TEST(TrialFigures, CountAJobThatEndedOnlyOneBurstInTime) {
  Record record = record_with({{1}, {1}});
  record.rounds[0][0].shared.jobs[2] = job_with([](double began) { return began < kLength ? 39.7 : kSolo; });
  EXPECT_NEAR(score(record).contenders[0].slowdown, (1 + 1 + 100) / 3.0, 1e-9);
}

TEST(TrialFigures, LeaveTheFirstThirdOutOfTheSlowdownButNotOutOfTheLateBursts) {
  Record record = record_with({{1}, {1}});
  record.rounds[0][0].shared.jobs[0] = job_with([](double began) { return began < 6.5 ? 0.7 : kSolo; });
  const Figures figures = score(record).contenders[0];
  EXPECT_NEAR(figures.slowdown, 1, 1e-9);
  EXPECT_NEAR(figures.slowest, 1, 1e-9);
  EXPECT_EQ(figures.late, 7);
  EXPECT_NEAR(figures.longest, 0.7, 1e-9);
}

TEST(TrialVerdict, NamesAWinnerOnlyIfEveryRoundAgrees) {
  const auto sentence = [](const std::vector<std::vector<double>>& all) {
    return verdict_on(record_with(all)).sentence;
  };
  EXPECT_EQ(sentence({{1.04, 1.06}, {1.38, 1.42}}), "Taketurns won: iterations took 25% less time than on tcp-cubic.");
  EXPECT_EQ(sentence({{1.48, 1.52}, {1.2, 1.2}}),
            "TCP won: iterations took 25% more time on Taketurns than on tcp-cubic.");
  EXPECT_EQ(sentence({{1.0, 1.0, 1.35}, {1.3, 1.5, 1.5}}),
            "The runs differ too much to tell: Taketurns had 1.00 to 1.35, and tcp-cubic had 1.30 to 1.50.");
  EXPECT_THAT(sentence({{1.0, 1.0}, {1.01, 1.01}}), HasSubstr("Neither won"));
  EXPECT_THAT(sentence({{1.0, 1.4}, {1.2, 1.2}}), HasSubstr("differ too much"));
  EXPECT_THAT(sentence({{1.0}, {1.5}}), HasSubstr("One round cannot tell"));
}

TEST(TrialVerdict, AsksFewRoundsForAWiderLead) {
  const auto outcome = [](const std::vector<std::vector<double>>& all) { return verdict_on(record_with(all)).outcome; };
  EXPECT_EQ(outcome({{1.0, 1.1}, {1.3, 1.5}}), Outcome::unclear);
  EXPECT_EQ(outcome({{1.3, 1.7}, {1.2, 1.2}}), Outcome::unclear);
  EXPECT_EQ(outcome({{1.0, 1.1, 1.0}, {1.2, 1.5, 1.4}}), Outcome::unclear);
  EXPECT_EQ(outcome({{1.0, 1.1, 1.0}, {1.3, 1.45, 1.4}}), Outcome::taketurns_won);
  EXPECT_EQ(outcome({{1.0, 1.1, 1.0, 1.0}, {1.2, 1.5, 1.4, 1.3}}), Outcome::taketurns_won);
}

TEST(TrialVerdict, StatesTheMarginThatEveryRoundBearsOut) {
  EXPECT_EQ(verdict_on(record_with({{1, 1, 1, 1}, {1.12, 1.12, 9, 1.12}})).sentence,
            "Taketurns won: iterations took 11% less time than on tcp-cubic.");
  EXPECT_EQ(verdict_on(record_with({{1, 1, 1, 1}, {1.12, 2, 2, 2}})).sentence,
            "Taketurns won: iterations took at least 10% less time than on tcp-cubic, and typically 50%.");
}

TEST(TrialVerdict, LeavesOutARoundInWhichAHostWasPaused) {
  Record record = record_with({{3.0, 1.07, 1.07}, {1, 1, 1}});
  record.rounds[0][0].shared.hosts[1].paused = 8;
  const Verdict verdict = verdict_on(record);
  EXPECT_EQ(verdict.sentence, "TCP won: iterations took 7% more time on Taketurns than on tcp-cubic.");
  EXPECT_THAT(verdict.notes,
              ElementsAre("Round 1 does not count, since gpu2 was paused for 8s while taketurns played."));
  EXPECT_NEAR(score(record).contenders[0].slowest, 1.07, 1e-9);
  for (const size_t round : {1, 2}) {
    record.rounds[1][round].alone.hosts[0].paused = 1;
    EXPECT_THAT(verdict_on(record).sentence, HasSubstr(fmt::format("disturbed {} of 3 rounds", round + 1)));
  }
}

TEST(TrialVerdict, LeavesOutARoundInWhichThePathWasSlow) {
  Record record = record_with({{1, 1, 1}, {1, 1.4, 1}});
  record.rounds[1][1].alone = run_with(1, 2.5 * kSolo);
  const Verdict verdict = verdict_on(record);
  EXPECT_EQ(verdict.outcome, Outcome::tie);
  EXPECT_THAT(verdict.notes, ElementsAre(HasSubstr("Round 2 does not count, since a lone burst was 150% slower")));
}

TEST(TrialVerdict, TakesTheBestTcpAsTheRival) {
  for (const size_t best : {1, 2}) {
    std::vector<std::vector<double>> slowdowns{{1.2, 1.2}, {1.5, 1.5}, {1.5, 1.5}};
    slowdowns[best] = {1.1, 1.1};
    const Verdict verdict = verdict_on(record_with(slowdowns));
    EXPECT_EQ(std::tuple(verdict.outcome, verdict.rival), std::tuple(Outcome::tcp_won, best));
    EXPECT_THAT(verdict.notes, IsEmpty());
  }
}

/// Changes the second host of Taketurns' runs.
Verdict verdict_with(const std::function<void(Usage&)>& change) {
  Record record = record_with({{1, 1}, {1.2, 1.2}});
  for (Round& round : record.rounds[0]) change(round.shared.hosts[1]);
  return verdict_on(record);
}

TEST(TrialVerdict, SaysWhenTheCoresWereTheLimit) {
  const Verdict full = verdict_with([](Usage& usage) { usage.system = 30, usage.busy = 70; });
  EXPECT_TRUE(full.is_limited_by_cores);
  EXPECT_THAT(full.sentence, HasSubstr("but the hosts' cores, not the network, limited taketurns (on gpu2)."));
  EXPECT_TRUE(verdict_with([](Usage& usage) { usage.quota = 0.5, usage.user = usage.busy = 9; }).is_limited_by_cores);
  EXPECT_TRUE(verdict_with([](Usage& usage) { usage.user = usage.checking = usage.busy = 60; }).is_limited_by_cores);
  EXPECT_TRUE(verdict_with([](Usage& usage) { usage.busy += usage.stolen = 25; }).is_limited_by_cores);
  EXPECT_FALSE(verdict_with([](Usage& usage) { usage.user = usage.busy = 40; }).is_limited_by_cores);
}

TEST(TrialVerdict, NotesOtherLoadAndStolenTime) {
  const Verdict busy = verdict_with([](Usage& usage) { usage.busy = 73; });
  EXPECT_FALSE(busy.is_limited_by_cores);
  EXPECT_THAT(busy.notes, ElementsAre("Other processes took 75% of the cores of gpu2 while taketurns played."));
  EXPECT_THAT(verdict_with([](Usage& usage) { usage.busy += usage.stolen = 9.6; }).notes,
              ElementsAre(HasSubstr("The hypervisor took 10%")));
}

TEST(TrialVerdict, NoticesJobsThatOverlapAtNoCost) {
  Record record = record_with({{1, 1}, {1.2, 1.2}});
  for (Round& round : record.rounds[0]) round.shared.jobs.assign(3, round.alone.jobs.front());
  EXPECT_THAT(verdict_on(record).notes, ElementsAre(HasSubstr("One job on taketurns does not fill the path")));
  EXPECT_FALSE(verdict_on(record).is_limited_by_cores);
  for (Round& round : record.rounds[0]) round.alone.hosts[0].user = 6;
  EXPECT_TRUE(verdict_on(record).is_limited_by_cores);
}

TEST(TrialReport, DrawsTurnsAndCollisionsAndGivesTheSameAsJson) {
  const Record record = record_with({{1, 1}, {1.5, 1.5}});
  const std::string text = to_text(record, {});
  const nlohmann::json json = nlohmann::json::parse(to_json(record));
  EXPECT_THAT(text, testing::EndsWith(json["verdict"].get<std::string>() + "\n"));
  EXPECT_THAT(text, testing::ContainsRegex("tcp-cubic +1.50 +1.50 +0 of [0-9]+ +100ms +300ms +1.50 1.50\n"));
  EXPECT_EQ(json["outcome"], "taketurns");
  EXPECT_NEAR(json["contenders"][1]["slowdown"].get<double>(), 1.5, 1e-9);
  for (const nlohmann::json& contender : json["contenders"]) {
    const std::string drawing = contender["drawing"];
    EXPECT_THAT(text, HasSubstr(drawing));
    EXPECT_EQ(drawing.find('x') == std::string::npos, contender["name"] == "taketurns") << drawing;
  }
}

}  // namespace
}  // namespace taketurns::trial
