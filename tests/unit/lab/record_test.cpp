#include "workload/record.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/scenarios.h"
#include "support/temporary_folder.h"
#include "workload/files.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// A ring of two, whose logs the tests write by hand.
class RecordTest : public testing::Test {
 protected:
  void log(Duration time, uint32_t rank, LogKind kind, uint64_t iteration = 0, uint64_t generation = 0) {
    logs_[rank].push_back(
        {.time = time, .kind = kind, .peer = 1 - rank, .generation = generation, .iteration = iteration});
  }
  void log_burst(Duration start, uint64_t iteration, uint64_t generation = 0) {
    log(start - 1ms, 0, LogKind::sent, iteration, generation);
    log(start, 1, LogKind::sent, iteration, generation);
    log(start + 9ms, 1, LogKind::held, iteration, generation);
    log(start + 10ms, 0, LogKind::held, iteration, generation);
  }
  Record record() const { return make_record(scenario_, logs_); }

  const Scenario scenario_ = two_switches("1s", R"(
[[job]]
name = 'a "b", c'
workers = ["a", "b"]
pattern = "ring"
compute = ["90ms", "50ms"]
burst = ["1MB", "2MB"]
)");
  Logs logs_{2};
  TemporaryFolder folder_;
};

TEST_F(RecordTest, ARowRunsFromTheLastSenderToTheLastReceiver) {
  log_burst(90ms, 0);
  log_burst(150ms, 1);
  EXPECT_THAT(record(), ElementsAre(FieldsAre(0, 0, 0, 0ms, 90ms, 100ms, true, 0),
                                    FieldsAre(0, 1, 1, 100ms, 150ms, 160ms, true, 0)));
}

TEST_F(RecordTest, AHandOverThatAnotherHostsClockPutsTooEarlyStillBelongsToItsOwnBurst) {
  log_burst(90ms, 0);
  log_burst(100'900us, 1);
  EXPECT_THAT(make_flow_record(scenario_, logs_, record()),
              ElementsAre(FieldsAre(0, 0, 89ms, 99ms), FieldsAre(0, 0, 100ms, 109'900us), FieldsAre(0, 1, 90ms, 100ms),
                          FieldsAre(0, 1, 100'900us, 110'900us)));
}

TEST_F(RecordTest, OneWorkersRepeatOfAnOldBurstMakesNoRow) {
  log_burst(90ms, 0);
  log(300ms, 1, LogKind::started);
  log(310ms, 1, LogKind::held, 0);
  log_burst(400ms, 1);
  EXPECT_THAT(record(), ElementsAre(testing::_, FieldsAre(0, 1, 1, 100ms, 400ms, 410ms, true, 0)));
}

TEST_F(RecordTest, ABurstIsNotOverWhileARestartedReceiverLacksWhatItHadHeld) {
  log(90ms, 0, LogKind::sent, 0);
  log(90ms, 1, LogKind::sent, 0);
  log(99ms, 1, LogKind::held, 0);
  log(300ms, 1, LogKind::receiver_opened, 0);
  log(310ms, 0, LogKind::held, 0);
  log(400ms, 1, LogKind::held, 0);
  EXPECT_THAT(record(), ElementsAre(FieldsAre(0, 0, 0, 0ms, 90ms, 400ms, true, 0)));
}

TEST_F(RecordTest, AReceiverThatRestartsTwoBurstsBackLacksBoth) {
  log(90ms, 0, LogKind::sent, 0);
  log(90ms, 1, LogKind::sent, 0);
  log(99ms, 0, LogKind::held, 0);
  log(100ms, 1, LogKind::held, 0);
  log(190ms, 0, LogKind::sent, 1);
  log(190ms, 1, LogKind::sent, 1);
  log(199ms, 1, LogKind::held, 1);
  log(300ms, 1, LogKind::receiver_opened, 0);
  log(310ms, 0, LogKind::held, 1);
  log(400ms, 1, LogKind::held, 1);
  EXPECT_THAT(record(), ElementsAre(testing::_, FieldsAre(0, 1, 1, 100ms, 190ms, 400ms, true, 0)));
}

TEST_F(RecordTest, ABurstThatSomeWorkerNeverBeganMakesNoRow) {
  log(999ms, 0, LogKind::sent, 0);
  EXPECT_THAT(record(), testing::IsEmpty());
}

TEST_F(RecordTest, ABurstStillUnderWayAfterTheGracePeriodHasFailed) {
  log(90ms, 0, LogKind::sent, 0);
  log(91ms, 1, LogKind::sent, 0);
  EXPECT_THAT(record(), ElementsAre(FieldsAre(0, 0, 0, 0ms, 91ms, 11s, false, 0)));
}

TEST_F(RecordTest, TheRepeatOfPartOfAnOldBurstBelongsToTheFailedRow) {
  log_burst(90ms, 0);
  log_burst(150ms, 1);
  log(250ms, 0, LogKind::sent, 2);
  log(250ms, 1, LogKind::sent, 2);
  log(500ms, 0, LogKind::resumed, 0);
  log(590ms, 0, LogKind::sent, 0);
  log(600ms, 1, LogKind::held, 0);
  log_burst(650ms, 1);
  EXPECT_THAT(record(), ElementsAre(testing::_, testing::_, FieldsAre(0, 2, 0, 160ms, 250ms, 600ms, false, 0),
                                    FieldsAre(0, 3, 1, 600ms, 650ms, 660ms, true, 1)));
}

TEST_F(RecordTest, ANewGenerationGivesUpTheBurstUnderWay) {
  log(90ms, 0, LogKind::sent, 0);
  log(90ms, 1, LogKind::sent, 0);
  log(500ms, 0, LogKind::resumed, 4, 4);
  log_burst(591ms, 4, 4);
  EXPECT_THAT(record(), ElementsAre(FieldsAre(0, 0, 0, 0ms, 90ms, 500ms, false, 0),
                                    FieldsAre(0, 1, 0, 500ms, 591ms, 601ms, true, 1)));
}

TEST_F(RecordTest, AJobThatStartsOverWithNoEndThatRemembersIsANewGenerationToo) {
  for (const int iteration : {0, 1, 2}) log_burst(100ms * (iteration + 1), iteration);
  log_burst(900ms, 0);
  EXPECT_THAT(record().back(), FieldsAre(0, 3, 0, 310ms, 900ms, 910ms, true, 1));
}

TEST_F(RecordTest, HostsFoldersMergeWithTheirClocksCorrected) {
  log_burst(500ms, 0);
  const std::vector<std::filesystem::path> folders = {folder_.path() / "0", folder_.path() / "1"};
  for (const uint32_t host : {0, 1}) {
    begin_run_folder(folders[host], scenario_, "software");
    Logs own(2);
    own[host] = logs_[host];
    write_logs(folders[host], own);
  }
  write_file(folders[1] / "host.json", R"({"clock_drift": 0.002})");
  EXPECT_THAT(load_run(folders).bursts, ElementsAre(FieldsAre(0, 0, 0, 0ms, 501ms, 510018us, true, 0)));

  const std::vector<std::filesystem::path> twice = {folders[0], folders[0]};
  EXPECT_THAT([&] { load_run(twice); }, ThrowsMessage<Error>(HasSubstr("second log")));
  EXPECT_THAT([&] { load_whole_run({folders.data(), 1}); }, ThrowsMessage<Error>(HasSubstr("name all their folders")));
}

TEST_F(RecordTest, AJobsNameStaysOneField) {
  log_burst(90ms, 0);
  begin_run_folder(folder_.path(), scenario_, "sim");
  write_record(folder_.path(), {.scenario = scenario_, .logs = logs_, .bursts = record()});
  EXPECT_THAT(read_file(folder_.path() / "bursts.csv"), HasSubstr(R"("a ""b"", c",0,0,0.000000000,0.090000000,)"));
}

TEST_F(RecordTest, ARunReplacesAnEarlierRunButNoOtherFile) {
  log_burst(90ms, 0);
  begin_run_folder(folder_.path(), scenario_, "sim");
  write_logs(folder_.path(), logs_);
  begin_run_folder(folder_.path(), scenario_, "sim");
  EXPECT_THAT(read_log(folder_.path(), 0), testing::IsEmpty());

  write_file(folder_.path() / "mine" / "scenario.toml", "precious");
  EXPECT_THAT([&] { begin_run_folder(folder_.path() / "mine", scenario_, "sim"); },
              ThrowsMessage<Error>(HasSubstr("would be overwritten")));
  EXPECT_EQ(read_file(folder_.path() / "mine" / "scenario.toml"), "precious");
}

TEST_F(RecordTest, ARunKeepsTheUsersLogsAndDrafts) {
  const std::filesystem::path log = folder_.path() / "logs" / "worker-17.csv";
  const std::filesystem::path draft = folder_.path() / "run.json.new";
  write_file(draft, "precious");
  for (int earlier_runs = 0; earlier_runs < 2; ++earlier_runs) {
    write_file(log, "step,loss\n");
    EXPECT_THAT([&] { begin_run_folder(folder_.path(), scenario_, "sim"); },
                ThrowsMessage<Error>(HasSubstr("worker-17.csv is not from an earlier run")));
    EXPECT_EQ(read_file(log), "step,loss\n");
    std::filesystem::remove(log);
    begin_run_folder(folder_.path(), scenario_, "sim");
  }
  EXPECT_EQ(read_file(draft), "precious");
}

TEST_F(RecordTest, ARunReplacesOnlyAScenarioThatARunWrote) {
  Scenario edited = scenario_;
  edited.text += "# changed\n";
  const std::filesystem::path file = folder_.path() / "scenario.toml";
  begin_run_folder(folder_.path(), edited, "sim");
  begin_run_folder(folder_.path(), scenario_, "sim");
  EXPECT_EQ(read_file(file), scenario_.text);

  write_file(file, edited.text);
  for (int plays_of_the_users_file = 0; plays_of_the_users_file < 3; ++plays_of_the_users_file) {
    EXPECT_THAT([&] { begin_run_folder(folder_.path(), scenario_, "sim"); },
                ThrowsMessage<Error>(HasSubstr("would be overwritten")));
    EXPECT_EQ(read_file(file), edited.text);
    begin_run_folder(folder_.path(), edited, "sim");
  }
}

TEST_F(RecordTest, ARunKeepsTheScenarioOfAnEarlierRelease) {
  write_file(folder_.path() / "run.json", R"({"scenario": "scenario", "mode": "sim", "random_starts": false})");
  write_file(folder_.path() / "scenario.toml", "precious");
  Scenario replayed = scenario_;
  replayed.text = "precious";
  begin_run_folder(folder_.path(), replayed, "sim");
  begin_run_folder(folder_.path(), scenario_, "sim");
  EXPECT_EQ(read_file(folder_.path() / "scenario.toml"), scenario_.text);
  EXPECT_EQ(read_file(folder_.path() / "earlier-scenario.toml"), "precious");
}

TEST_F(RecordTest, ALogGoesOnAfterATornLine) {
  const LogEntry entry{.kind = LogKind::held, .peer = 3, .iteration = 7, .offset = 9, .digest = UINT64_MAX};
  FileLog(folder_.path(), 0, [] { return -5ms; }).append(entry);
  std::ofstream(folder_.path() / "logs" / "worker-0.csv", std::ios::app) << "1,0,held,0,3,0,8,10,ffff";
  FileLog(folder_.path(), 0, [] { return 2s; }).append(entry);
  EXPECT_THAT(read_log(folder_.path(), 0), ElementsAre(FieldsAre(-5ms, 0, LogKind::held, 0, 3, 0, 7, 9, UINT64_MAX),
                                                       FieldsAre(2s, 1, LogKind::held, 0, 3, 0, 7, 9, UINT64_MAX)));
}

}  // namespace
}  // namespace taketurns
