// Anyone may put files into a shared status folder.
#include <gmock/gmock.h>

#include <fstream>

#include "modelled_job.h"
#include "status/folder.h"
#include "support/temporary_folder.h"
#include "support/throws_error.h"

namespace taketurns::status {
namespace {

constexpr uint32_t kOtherUser = 4321;

std::string repeated(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST(ForeignFiles, NeitherJoinNorReplaceAnotherUsersRanks) {
  for (const bool has_ended : {false, true}) {
    std::vector<Snapshot> files = ModelledJob().files();
    for (Snapshot& file : files) file.has_ended = has_ended;
    for (Snapshot copy : ModelledJob().files()) {
      copy.user = kOtherUser;
      copy.started = kNow + 1h;
      copy.has_ended = true;
      files.insert(files.begin(), copy);
    }
    const std::vector<Job> jobs = find_jobs(files, kNow);
    ASSERT_EQ(jobs.size(), 2);
    EXPECT_EQ(jobs[0].name, "job");
    EXPECT_EQ(jobs[0].user(), 0);
    EXPECT_EQ(jobs[0].ranks.size(), 4);
    EXPECT_EQ(jobs[0].is_running(), !has_ended);
  }
}

TEST(ForeignFiles, MayClaimBurstsThatTookNoTime) {
  std::vector<Snapshot> files = ModelledJob().files();
  files[0].endpoints[0].waiting.clear();
  for (Time start = kSampled - 10s; start < kSampled; start += 1s)
    files[0].endpoints[0].sending.push_back({.start = start, .end = start + 100ms, .delivered = Bytes(1'000'000)});
  EXPECT_EQ(to_text(read(files), {}), "job: running, 4 processes\n  No rank holds it up.\n");
}

/// All files show a long wait in a collective. Those of the absent ranks are another user's.
std::vector<Snapshot> hung_without(const std::vector<int>& absent) {
  std::vector<Snapshot> files = ModelledJob{.stopped_for = 20s}.files();
  for (Snapshot& file : files) {
    ++file.endpoints[0].groups[0].called;
    file.endpoints[0].groups[0].collective_wait = 20s;
    if (std::ranges::count(absent, file.process.rank) > 0) file.user = kOtherUser;
  }
  return files;
}

Finding hang_of_the_first_user(const std::vector<Snapshot>& files) {
  const std::vector<Job> jobs = find_jobs(files, kNow);
  return find_stall(*std::ranges::find(jobs, 0u, &Job::user)).hang.value();
}

TEST(ForeignFiles, AreNotNeededToNameTheOnlyAbsentRank) {
  for (const bool is_silent : {false, true}) {
    std::vector<Snapshot> files = hung_without({1});  // Its file, which says that it has called, is not believed.
    files[0].endpoints[0].peers[0].is_silent = is_silent;
    const Finding hang = hang_of_the_first_user(files);
    EXPECT_EQ(hang.kind, is_silent ? Finding::Kind::silent : Finding::Kind::stuck);
    EXPECT_THAT(hang.text, testing::HasSubstr("waiting for rank 1 at 10.0.0.1:1"));
    files.erase(files.begin() + 1);
    EXPECT_EQ(hang_of_the_first_user(files).text, hang.text);
    EXPECT_THAT(to_json(analyze(files, kNow)), testing::HasSubstr(R"("rank": 1)"));
  }
}

TEST(ForeignFiles, LeaveTheBlameOpenBetweenTwoAbsentRanks) {
  EXPECT_EQ(hang_of_the_first_user(hung_without({0, 1})).kind, Finding::Kind::stalled);
  EXPECT_EQ(hang_of_the_first_user(hung_without({1, 3})).kind, Finding::Kind::stalled);
}

TEST(ForeignFiles, BelongToTheirOwnerAndAreNoLinks) {
  const TemporaryFolder folder;
  std::ofstream(folder / "taketurns-a.json") << telemetry::to_json(ModelledJob().files()[0]);
  const uint32_t owner = ::chown((folder / "taketurns-a.json").c_str(), kOtherUser, 0) == 0 ? kOtherUser : ::geteuid();
  std::filesystem::create_symlink("taketurns-a.json", folder / "taketurns-link.json");
  const Folder found = read_folder(folder.path());
  EXPECT_THAT(found.snapshots, testing::ElementsAre(testing::Field(&Snapshot::user, owner)));
  EXPECT_THAT(found.skipped, testing::ElementsAre(testing::HasSubstr("taketurns-link.json")));
}

TEST(ForeignFiles, AreRefusedPastEachLimit) {
  const auto parse = [](const std::string& endpoints) {
    return
        [endpoints] { return telemetry::parse_snapshot(R"({"taketurns_status":1,"endpoints":[)" + endpoints + "]}"); };
  };
  const auto refusal = [](const char* text) { return throws_error(ErrorCode::invalid_argument, text); };
  EXPECT_EQ(parse(repeated("{},", 1023) + "{}")().endpoints.size(), 1024);
  EXPECT_THAT(parse(repeated("{},", 1024) + "{}"), refusal("over 1,024 endpoints"));
  EXPECT_THAT(parse(repeated("[", 400'000)), refusal("over 400,000 lists"));
  EXPECT_THAT(parse(repeated("0,", 2'000'000)), refusal("over 2,000,000 values"));
}

}  // namespace
}  // namespace taketurns::status
