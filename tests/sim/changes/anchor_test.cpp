// Changes in which the side with one rank goes on, in place of the majority.
#include "changes/expectations.h"

namespace taketurns::collective {
namespace {

TEST(Anchor, OnlyItsSideOfAPartitionGoesOn) {
  for (const bool tcp_passes : {true, false}) {
    for (const std::set<int>& side : {std::set{3}, {1, 3}, {0, 1, 2, 3}}) {
      ElasticJob job(5, 1, ElasticJob::kSilence, tcp_passes);
      job.anchor = [](int) { return 3; };
      job.pass(1s);
      job.separate(side);
      job.pass(8s);
      expect_one_group(job, {side.begin(), side.end()});
      for (const int host : all_but(5, side)) expect_error(job, host, ErrorCode::no_quorum, "the anchor, rank 3");
    }
  }
}

TEST(Anchor, NobodyGoesOnAfterItsDeath) {
  ElasticJob job(4);
  job.anchor = [](int) { return 2; };
  job.pass(1s);
  job.kill(2);
  job.pass(3s);
  for (const int host : {0, 1, 3}) expect_error(job, host, ErrorCode::no_quorum, "the anchor, rank 2");
}

TEST(Anchor, ItGoesOnAlthoughTheOthersHaveTakenItForDead) {
  ElasticJob job(3, 1, ElasticJob::kSilence, false);
  job.anchor = [](int) { return 2; };
  job.delay = [](int host) { return host == 2 ? 6s : 0s; };
  job.pass(1s);
  job.separate({2});
  job.pass(5s);
  job.separate({});
  job.pass(8s);
  expect_one_group(job, {2});
}

TEST(Anchor, ItStaysIfItCannotReachOneOtherRank) {
  for (const int anchor : {1, 2}) {
    ElasticJob job(4);
    job.anchor = [=](int) { return anchor; };
    job.pass(1s);
    job.is_cut = [](int from, int to) { return std::minmax(from, to) == std::minmax(1, 2); };
    job.pass(15s);
    expect_one_group(job, all_but(4, {3 - anchor}));
  }
}

TEST(Anchor, ARankThatNamesNoneOrAnotherIsTold) {
  for (const std::optional<int> other : {std::optional<int>(), std::optional(2)}) {
    ElasticJob job(4);
    job.anchor = [=](int host) { return host == 2 ? other : 0; };
    job.pass(1s);
    job.kill(3);
    job.pass(3s);
    EXPECT_EQ(check_record(job.careers), "");
    expect_error(job, 2, ErrorCode::incompatible, "the same anchor");
  }
}

// Their programs name none, and they are the majority.
TEST(Anchor, NewcomersDoNotGoOnWithoutItAtAnyMomentOfTheirArrival) {
  for (Duration moment = 0us; moment < 1500us; moment += 30us) {
    ElasticJob job(5);
    job.anchor = [](int) { return 1; };
    job.takes_newcomers = false;
    job.pass(1s);
    for (const int host : {2, 3, 4}) job.kill(host);
    job.pass(3s);
    for (const int host : {2, 3, 4}) job.join(host, 0);
    job.pass(1s);
    job.takes_newcomers = true;
    while (job.most_counted == 0 || job.career(1).last_sum + 50ms < job.now()) job.pass(10us);
    job.pass(moment);
    job.separate({1});
    job.pass(15s);
    SCOPED_TRACE(to_string(moment));
    expect_one_group(job, {1});
  }
}

}  // namespace
}  // namespace taketurns::collective
