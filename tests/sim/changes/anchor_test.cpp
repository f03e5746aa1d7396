// Changes in which the side with one rank goes on, in place of the majority.
#include "changes/expectations.h"

namespace taketurns::collective {
namespace {

TEST(Anchor, OnlyItsSideOfAPartitionGoesOn) {
  for (const bool tcp_passes : {true, false}) {
    for (const std::set<int>& side : {std::set{3}, {1, 3}, {0, 1, 2, 3}}) {
      ElasticJob job(5, 1, ElasticJob::kSilence, tcp_passes, {.anchor = 3});
      job.pass(1s);
      job.separate(side);
      job.pass(8s);
      expect_one_group(job, {side.begin(), side.end()});
      for (const int host : all_but(5, side)) expect_error(job, host, ErrorCode::no_quorum, "the anchor, rank 3");
    }
  }
}

TEST(Anchor, NobodyGoesOnAfterItsDeath) {
  ElasticJob job(4, 1, ElasticJob::kSilence, true, {.anchor = 2});
  job.pass(1s);
  job.kill(2);
  job.pass(3s);
  for (const int host : {0, 1, 3}) expect_error(job, host, ErrorCode::no_quorum, "the anchor, rank 2");
}

TEST(Anchor, ItGoesOnAlthoughTheOthersHaveTakenItForDead) {
  ElasticJob job(3, 1, ElasticJob::kSilence, false, {.anchor = 2});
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
    ElasticJob job(4, 1, ElasticJob::kSilence, true, {.anchor = anchor});
    job.pass(1s);
    job.is_cut = [](int from, int to) { return std::minmax(from, to) == std::minmax(1, 2); };
    job.pass(15s);
    expect_one_group(job, all_but(4, {3 - anchor}));
  }
}

// Otherwise each side of a later partition could follow its own.
TEST(Anchor, RanksThatDifferInItFailTheJoin) {
  for (const std::optional<int> other : {std::optional<int>(), std::optional(2)}) {
    SimulatedJob job(6, 1, {.timeout = kTimeout, .anchor = 0});
    job.opens_at_start = false;
    job.start(2);
    GroupOptions options = job.options();
    options.anchor = other;
    job.hosts[2].run([&] { job.process(2).open(options); });
    job.barrier();
    job.pass(1s);
    for (int rank = 0; rank < job.size(); ++rank) {
      EXPECT_THAT(job.error_of(rank), HasSubstr("must name the same anchor")) << rank;
      std::optional<Succession::Outcome> outcome;
      job.hosts[rank].run([&] { job.process(rank).communicator->change({}, [&](const auto& end) { outcome = end; }); });
      job.pass(100ms);
      EXPECT_TRUE(std::holds_alternative<Error>(outcome.value())) << rank;
    }
  }
}

// Its first number is then another's, and the last to arrive is told of it only by the members.
TEST(Anchor, StaysOneProcessWhileRanksAreRenumbered) {
  ElasticJob job(5, 1, ElasticJob::kSilence, true, {.anchor = 2});
  job.pass(1s);
  job.kill(0);
  job.pass(3s);
  job.join(0, 4);
  job.pass(3s);
  expect_one_group(job, all_but(5, {}));
  job.separate({2});
  job.pass(8s);
  expect_one_group(job, {2});
  for (const int host : {0, 1, 3, 4}) expect_error(job, host, ErrorCode::no_quorum, "the anchor, rank 1");
}

// They are the majority.
TEST(Anchor, NewcomersDoNotGoOnWithoutItAtAnyMomentOfTheirArrival) {
  for (Duration moment = 0us; moment < 1500us; moment += 30us) {
    ElasticJob job(5, 1, ElasticJob::kSilence, true, {.anchor = 1});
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
