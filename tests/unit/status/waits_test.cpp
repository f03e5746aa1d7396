// Each fault, and none, in jobs of each size and with each kind of harmless activity beside their work.
#include <gmock/gmock.h>

#include "modelled_job.h"
#include "support/known_fault.h"

namespace taketurns::status {
namespace {

using testing::HasSubstr;

constexpr Duration kStill = 40s;
constexpr uint64_t kSideGroup = 5;
constexpr uint64_t kPair = 6;

GroupActivity& only_group(Snapshot& file) { return file.endpoints[0].groups[0]; }

enum class Beside : uint8_t { nothing, heartbeats, spare_receive, spare_named_receives, spare_group };

class Waits : public testing::TestWithParam<std::tuple<int, Beside>> {
 protected:
  /// The job has made a thousand steps, of which the last was so long ago.
  void work_until(Duration ago) {
    files = ModelledJob{.size = size, .history = 60s, .stopped_for = ago}.files();
    for (int rank = 0; rank < size; ++rank) {
      GroupActivity& main = only_group(files[rank]);
      main.successes = 1000;
      main.since_success = ago;
      main.carried = Bytes(1'000'000'000);
      if (beside == Beside::spare_receive && rank == 0) main.message_waits = {{-1, 400s}};
      if (beside == Beside::spare_named_receives) main.message_waits = {{(rank + 1) % size, 400s}};
      GroupActivity side{.id = kSideGroup, .rank = rank, .size = size, .called = 1, .finished = 1};
      if (beside == Beside::heartbeats) std::tie(side.successes, side.since_success) = std::pair(5000, 100ms);
      if (beside == Beside::spare_group) side.message_waits = {{-1, 400s}};
      files[rank].endpoints[0].groups.push_back(side);
    }
  }
  void call_on_all_but(int absent) {
    for (int rank = 0; rank < size; ++rank) {
      if (rank == absent) continue;
      ++only_group(files[rank]).called;
      only_group(files[rank]).collective_wait = kStill;
    }
  }
  void fail_on_all_but(int absent) {
    for (int rank = 0; rank < size; ++rank) {
      if (rank == absent) continue;
      EndpointActivity& endpoint = files[rank].endpoints[0];
      endpoint.groups[0].failed_collective = ++endpoint.groups[0].called;
      endpoint.failure = "the cause";
      endpoint.failed = kSampled - 1s;
      endpoint.has_failed_call = files[rank].has_ended = true;
    }
  }
  std::string state() { return to_text(read(files), {}); }
  static std::string named(std::string_view kind, int rank) { return fmt::format("{0}: rank {1} on h{1}", kind, rank); }
  /// The ranks for which the rule TaketurnsRankHung holds.
  std::vector<int> alerted() const {
    const auto gauge = [this](int rank, std::string_view name) {
      const std::string text = telemetry::to_textfile(files[rank]);
      return std::stod(text.substr(text.find("} ", text.find(fmt::format("taketurns_rank_{}_seconds{{", name))) + 2));
    };
    std::vector<int> ranks;
    bool is_held_up = false;
    for (int rank = 0; rank < size; ++rank) {
      is_held_up |= gauge(rank, "current_wait") > kHungAfter;
      if (gauge(rank, "current_wait") == 0 && gauge(rank, "inactive") > kHungAfter) ranks.push_back(rank);
    }
    return is_held_up ? ranks : std::vector<int>();
  }

  const int size = get<0>(GetParam());
  const Beside beside = get<1>(GetParam());
  std::vector<Snapshot> files;
};

INSTANTIATE_TEST_SUITE_P(Recorded, Waits,
                         testing::Combine(testing::Values(2, 3, 7),
                                          testing::Values(Beside::nothing, Beside::heartbeats, Beside::spare_receive,
                                                          Beside::spare_named_receives, Beside::spare_group)));

TEST_P(Waits, AJobThatWorksOrComputesRuns) {
  for (const Duration ago : {Duration(100ms), kStill}) {
    work_until(ago);
    EXPECT_EQ(verdict(files), "");
    EXPECT_THAT(alerted(), testing::IsEmpty());
  }
}

TEST_P(Waits, OpenBugASpareThreadsFirstWaitPassesForAHang) {
  work_until(kStill);
  for (int rank = 0; rank < size; ++rank)
    only_group(files[rank]).message_waits.push_back({(rank + 1) % size, kStill - 1s});
  expect_known_fault(!verdict(files).empty(), verdict(files));
}

TEST_P(Waits, ALongCollectiveIsAHangOnlyIfNoDataMoves) {
  work_until(kStill);
  call_on_all_but(-1);
  EXPECT_THAT(verdict(files), testing::StartsWith("stalled"));
  files[0].endpoints[0].peers[0].is_delivering = true;
  EXPECT_EQ(verdict(files), "");
  EXPECT_THAT(alerted(), testing::IsEmpty());
}

TEST_P(Waits, ALongMessageIsNoHangNorAreTheWaitsBehindIt) {
  work_until(kStill);
  for (int rank = 0; rank < size; ++rank)
    only_group(files[rank]).message_waits.push_back({rank == 0 ? 1 : rank - 1, kStill});
  EXPECT_EQ(verdict(files), "deadlock: ranks 0 and 1 on h0 and h1");
  files[0].endpoints[0].peers[0].is_delivering = true;
  EXPECT_EQ(verdict(files), "");
}

TEST_P(Waits, ARankMayWaitForOneThatWorks) {
  work_until(100ms);
  only_group(files[1]).since_success = kStill;
  only_group(files[1]).message_waits.push_back({0, kStill});
  EXPECT_EQ(verdict(files), "");
  EXPECT_THAT(alerted(), testing::IsEmpty());
}

TEST_P(Waits, TheRankThatHasNotCalledIsStuck) {
  for (int stuck = 0; stuck < size; ++stuck) {
    work_until(kStill);
    call_on_all_but(stuck);
    EXPECT_EQ(verdict(files), named("stuck", stuck));
    EXPECT_EQ(alerted(), std::vector{stuck});
  }
}

TEST_P(Waits, AChainLeadsThroughAReceiveFromAnySource) {
  for (int stuck = 1; stuck < size; ++stuck) {
    work_until(kStill);
    for (int rank = 0; rank < size; ++rank) {
      if (rank != stuck) only_group(files[rank]).message_waits.push_back({rank == 0 ? -1 : 0, kStill});
    }
    EXPECT_EQ(verdict(files), named("stuck", stuck));
    EXPECT_EQ(alerted(), std::vector{stuck});
  }
}

TEST_P(Waits, ASubgroupsNumbersAreItsOwn) {
  work_until(kStill);
  files[size - 1].endpoints[0].groups.push_back({.id = kPair, .rank = 0, .size = 2});
  files[size - 2].endpoints[0].groups.push_back({.id = kPair, .rank = 1, .size = 2, .message_waits = {{0, kStill}}});
  EXPECT_EQ(verdict(files), named("stuck", size - 1));
}

TEST_P(Waits, ARankThatLacksANewGroupIsStuck) {
  work_until(kStill);
  for (int rank = 1; rank < size; ++rank)
    files[rank].endpoints[0].groups.push_back(
        {.id = kPair, .rank = rank, .size = size, .called = 1, .collective_wait = kStill});
  EXPECT_EQ(verdict(files), named("stuck", 0));
}

TEST_P(Waits, ARankThatHasNotComeToTheStoreIsStuck) {
  work_until(kStill);
  files[0].outside_waits = {{{0, size - 1}, kStill}};
  EXPECT_EQ(verdict(files), named("stuck", size - 1));
  EXPECT_THAT(alerted(), testing::Contains(size - 1));
  only_group(files[size - 1]).since_success = 100ms;
  EXPECT_EQ(verdict(files), "");
}

TEST_P(Waits, AJobOfWhichOnlySomeRanksSaidSoHasNotEnded) {
  work_until(kStill);
  age(files[0], kStill + 1s);
  for (int rank = 1; rank < size; ++rank) {
    age(files[rank], kStill);
    files[rank].has_ended = true;
  }
  EXPECT_THAT(state(), HasSubstr("job: unknown"));
  age(files[0], kStill);
  EXPECT_THAT(state(), HasSubstr("job: ended"));
}

TEST_P(Waits, AFailedCallFailsTheJobWithOrWithoutACulprit) {
  work_until(kStill);
  fail_on_all_but(1);
  EXPECT_EQ(verdict(files), named("failed", 1));
  files[1].has_ended = true;
  EXPECT_EQ(verdict(files), named("dead", 1));
  work_until(kStill);
  fail_on_all_but(-1);
  EXPECT_THAT(state(), testing::AllOf(HasSubstr("job: failed"), HasSubstr("the cause")));
}

TEST_P(Waits, OnlyAJobThatSaysSoHasEnded) {
  work_until(kStill);
  for (Snapshot& file : files) age(file, kStill);
  EXPECT_THAT(state(), HasSubstr("job: unknown"));
  only_group(files[0]).dead = {1};
  EXPECT_EQ(verdict(files), named("dead", 1));
  for (Snapshot& file : files) file.has_ended = true;
  EXPECT_THAT(state(), HasSubstr("job: ended"));
}

TEST_P(Waits, OnlyARankOnItsOwnHostShowsThatTheFirstToGoWasNotCancelled) {
  work_until(kStill);
  for (Snapshot& file : files) age(file, kStill);
  for (int rank = 1; rank < size; ++rank) only_group(files[rank]).gone = {0};
  EXPECT_EQ(verdict(files), named("went_first", 0));
  EXPECT_THAT(state(), HasSubstr("job: unknown"));
  files[1].process.host = files[0].process.host;
  EXPECT_EQ(verdict(files), named("dead", 0));
  EXPECT_THAT(state(), HasSubstr("job: failed"));
}

TEST_P(Waits, ExitCodesTellAFailureFromASuccess) {
  work_until(kStill);
  for (Snapshot& file : files) std::tie(file.has_ended, file.exit_code) = std::pair(true, 0);
  files[0].endpoints[0].failure = "its listener's peer has left";
  files[0].endpoints[0].failed = kSampled;
  files[0].endpoints[0].has_failed_call = true;
  EXPECT_THAT(state(), HasSubstr("job: ended"));
  files[0].endpoints[0].failure.clear();
  files[1].exit_code = 3;
  EXPECT_EQ(verdict(files), named("dead", 1));
}

TEST_P(Waits, AReceiveFromAnySourceLeadsToTheRankThatLeftWithAnError) {
  work_until(kStill);
  for (Snapshot& file : files) std::tie(file.has_ended, file.exit_code) = std::pair(true, 0);
  files[0].exit_code = files[size - 1].exit_code = 1;
  files[0].endpoints[0].failure = "every other rank has left";
  files[0].endpoints[0].failed = kSampled;
  files[0].endpoints[0].has_failed_call = true;
  for (int rank = 1; rank < size; ++rank) only_group(files[0]).missed.push_back(rank);
  EXPECT_EQ(verdict(files), named("dead", size - 1));
  files[size - 1].exit_code = 0;
  EXPECT_THAT(verdict(files), testing::StartsWith("failed"));
}

TEST_P(Waits, AFailureIsNotFollowedOnToARankWhoseOwnCallHasFailed) {
  work_until(kStill);
  for (Snapshot& file : files) std::tie(file.has_ended, file.exit_code) = std::pair(true, 1);
  files[0].endpoints[0].failure = "rank 1 has left";
  files[0].endpoints[0].failed = kSampled;
  files[0].endpoints[0].has_failed_call = true;
  only_group(files[0]).failed_peer = 1;
  only_group(files[1]).missed.push_back(0);
  EXPECT_EQ(verdict(files), named("dead", 1));
}

TEST_P(Waits, AnExcludedProcessHasNoRankInItsSeries) {
  work_until(kStill);
  EXPECT_THAT(telemetry::to_textfile(files[1]), HasSubstr(R"(,rank="1")"));
  only_group(files[1]).is_excluded = true;
  EXPECT_THAT(telemetry::to_textfile(files[1]), testing::Not(HasSubstr(R"(,rank="1")")));
}

TEST_P(Waits, ForkedWorkersThatEndWithoutAWordNeedNotHaveFailed) {
  work_until(kStill);
  for (Snapshot& file : files) {
    age(file, kStill);
    file.process.is_supervised = false;
  }
  only_group(files[0]).dead = only_group(files[0]).gone = {1};
  EXPECT_THAT(state(), HasSubstr("job: unknown"));
}

TEST_P(Waits, ALateRanksOwnFailureIsNoSignThatTheJobWentOn) {
  work_until(100s);
  fail_on_all_but(-1);
  for (Snapshot& file : files) file.endpoints[0].groups.resize(1);
  files[0].endpoints[0].failed = kSampled - 90s;
  files[1].endpoints[0].waiting = {{kSampled - 1s, kSampled}};
  EXPECT_THAT(state(), HasSubstr("job: failed"));
}

TEST_P(Waits, ALaterTransferDoesNotHideAFailedJobOfItsName) {
  work_until(kStill);
  fail_on_all_but(-1);
  for (Snapshot& file : files) age(file, kStill);
  files.push_back(
      {.process = {.job = "job", .is_job_named = true}, .started = kNow, .written = kNow, .has_ended = true});
  EXPECT_THAT(state(), HasSubstr("failed"));
}

TEST(ClosedGroup, DoesNotPassForWorkForEver) {
  Clock clock(kSampled);
  Meter meter(clock, 1ms);
  meter.remove_group(meter.add_group({[] { return GroupActivity{.successes = 1, .since_success = 1s}; }}));
  clock.advance(kSampled + kStill);
  EXPECT_EQ(meter.sample().groups.at(0).since_success, kStill + 1s);
}

TEST(FailedCall, IsWrittenAtOnceAndKeptUntilALaterCallSucceeds) {
  Clock clock(kSampled);
  int writes = 0;
  Meter meter(clock, 1ms, [&] { ++writes; });
  meter.on_failed_call("the cause");
  clock.advance(kSampled + 1s);
  meter.on_failed_call("its echo");
  meter.on_failure("a stream", clock.now());
  meter.on_successful_call(kSampled - 1s);
  EXPECT_EQ(writes, 1);
  EXPECT_EQ(meter.sample().failure, "the cause");
  meter.on_successful_call(clock.now());
  meter.on_failure("a stream", clock.now());
  EXPECT_EQ(meter.sample().failure, "");
}

}  // namespace
}  // namespace taketurns::status
