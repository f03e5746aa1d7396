// Growing, in chosen cases.
#include "changes/expectations.h"

namespace taketurns::collective {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Grow, AReplacementJoinsThroughAnyMember) {
  for (const int through : {1, 2, 8}) {
    ElasticJob job(12);
    job.pass(1s);
    job.kill(0);
    job.join(0, through);
    job.pass(3s);
    expect_one_group(job, all_but(12, {}));
    EXPECT_EQ(job.career(0).stays.at(0).rank, 11);
    EXPECT_EQ(job.career(0).stays.at(0).change.previous_ranks.back(), GroupChange::kNewcomer);
  }
}

// The newcomer takes the last rank, so the sites no longer alternate.
TEST(Grow, EveryGenerationKeepsToItsSites) {
  for (const Duration round_trip : {0ms, 20ms}) {
    ElasticJob job(7, 1, ElasticJob::kSilence, true, {.sites = {2, true, round_trip}});
    job.count = 250'000;
    const auto copies_each_way = [&job] {
      job.pass(5s);
      const auto before = std::pair(job.crossed_bytes(), job.career(1).stays.back().succeeded);
      job.pass(3s);
      const uint64_t sums = job.career(1).stays.back().succeeded - before.second;
      return static_cast<double>(job.crossed_bytes() - before.first) / static_cast<double>(2 * sums * 4 * job.count);
    };
    EXPECT_LT(copies_each_way(), 1.2);
    job.kill(2);
    EXPECT_LT(copies_each_way(), 1.2);
    job.join(2, 3);
    EXPECT_LT(copies_each_way(), 1.2);
    expect_one_group(job, all_but(7, {}));
  }
}

TEST(Grow, ANewcomerIsRefusedUnlessItStatesASiteAsTheMembersDo) {
  for (const bool are_stated : {false, true}) {
    ElasticJob job(5, 1, ElasticJob::kSilence, true, {.sites = {2, are_stated}});
    job.pass(1s);
    job.kill(2);
    job.stated_site = [are_stated](int) { return are_stated ? 0 : 1; };
    job.join(2, 3);
    job.pass(3s);
    ASSERT_TRUE(job.career(2).error);
    EXPECT_THAT(job.career(2).error->what(), HasSubstr("Set `site` on every rank or on none"));
    expect_one_group(job, all_but(5, {2}));
  }
}

TEST(Grow, AGroupOfOneGrowsBySeveral) {
  ElasticJob job(4);
  job.pass(1s);
  for (const int host : {0, 1, 3}) job.kill(host);
  job.pass(2s);
  for (const int host : {0, 1, 3}) job.join(host, 2);
  job.pass(2s);
  expect_one_group(job, {0, 1, 2, 3});
}

TEST(Grow, AnExcludedProcessJoinsAgain) {
  ElasticJob job(4);
  job.pass(1s);
  job.separate({1});
  job.pass(8s);
  ASSERT_TRUE(job.career(1).ended);
  job.separate({});
  job.join(1, 3);
  job.pass(3s);
  expect_one_group(job, {0, 1, 2, 3});
  EXPECT_THAT(job.career(0).stays.back().change.previous_ranks, ElementsAre(0, 1, 2, GroupChange::kNewcomer));
}

TEST(Grow, ANewcomerThatDiesAsItIsTakenInIsLeftOutAgain) {
  ElasticJob job(4);
  job.pass(1s);
  job.kill(3);
  job.pass(2s);
  job.join(3, 1);
  job.delay = [&](int) {
    job.after(0s, [&] { job.kill(3); });
    return 0s;
  };
  job.pass(8s);
  expect_one_group(job, {0, 1, 2});
  EXPECT_EQ(job.career(0).stays.back().generation, 3);
}

TEST(Grow, ANewcomerThatCannotReachAMemberDoesNotTakeItsPlace) {
  for (const int size : {3, 5}) {
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      SCOPED_TRACE(seed);
      const int newcomer = size - 1;
      const auto member = static_cast<int>(seed % newcomer);
      ElasticJob job(size, seed);
      job.pass(1s);
      job.kill(newcomer);
      job.pass(2s);
      job.cut(member, newcomer);
      job.join(newcomer, (member + 1) % newcomer);
      job.pass(15s);
      expect_one_group(job, all_but(size, {newcomer}));
      EXPECT_TRUE(job.career(newcomer).error);
    }
  }
}

TEST(Grow, NewcomersThatHaveJustGivenUpCostNeitherTimeNorTheQuorum) {
  ElasticJob job(3);
  job.pass(1s);
  for (const int host : {1, 2}) job.kill(host);
  job.pass(2s);
  job.delay = [&](int) { return job.options().timeout + 100ms; };
  for (const int host : {1, 2}) job.join(host, 0);
  job.pass(job.options().timeout + 1s);
  for (const int host : {1, 2}) expect_error(job, host, ErrorCode::deadline, "answers, but no group");
  expect_one_group(job, {0});
  EXPECT_EQ(job.career(0).stays.back().generation, 3);
}

TEST(Grow, AnAbortEndsTheWaitForNewcomers) {
  ElasticJob job(3);
  job.wish = [](int, const Stay& stay) {
    return stay.generation == 0 ? std::optional(ChangeOptions{.newcomers = 1}) : std::nullopt;
  };
  job.pass(2s);
  EXPECT_THAT(job.working(), IsEmpty());
  job.abort(2, "enough");
  job.pass(500ms);
  expect_one_group(job, {0, 1, 2});
}

void grow_in_generation(ElasticJob& job, uint64_t generation, const ChangeOptions& options) {
  job.wish = [=](int, const Stay& stay) {
    return stay.generation == generation ? std::optional(options) : std::nullopt;
  };
}

// The early ones are forgotten in time. The late ones are taken in, but have no vote yet.
TEST(Grow, ApplicantsThatDieCostNoQuorum) {
  for (const bool is_early : {true, false}) {
    ElasticJob job(5);
    job.pass(1s);
    grow_in_generation(job, 1, {.newcomers = 4, .patience = 4s});
    for (const int host : {2, 3, 4}) job.kill(host);
    while (job.career(0).stays.size() < 2) job.pass(1ms);
    for (const int host : {2, 3, 4}) job.join(host, 1);
    job.pass(is_early ? 1s : 3900ms);
    for (const int host : {2, 3, 4}) job.kill(host);
    job.pass(is_early ? 3500ms : 8s);
    expect_one_group(job, {0, 1});
    EXPECT_EQ(job.career(0).stays.back().generation, is_early ? 2 : 3);
  }
}

TEST(Grow, ApplicantsThatHaveJustBeenKilledCostSecondsAndAPausedOneStays) {
  for (const bool is_killed : {true, false}) {
    ElasticJob job(6, 1, 60s);
    job.pass(1s);
    for (const int host : {4, 5}) job.kill(host);
    job.pass(2s);
    job.takes_newcomers = false;
    for (const int host : {4, 5}) job.join(host, host - 3);
    job.pass(1s);
    job.refuses = [](int) { return false; };
    for (const int host : {4, 5}) is_killed ? job.kill(host) : job.hosts[host].pause();
    job.takes_newcomers = true;
    job.pass(3s);
    for (const int host : {4, 5}) job.hosts[host].resume();
    job.pass(1s);
    EXPECT_GT(job.career(0).stays.size(), 2);
    expect_one_group(job, all_but(is_killed ? 4 : 6, {}));
  }
}

TEST(Grow, NewcomersHaveTheirVotesOnceTheyAreIn) {
  ElasticJob job(3);
  job.pass(1s);
  for (const int host : {1, 2}) job.kill(host);
  job.pass(2s);
  for (const int host : {1, 2}) job.join(host, 0);
  job.pass(1s);
  expect_one_group(job, {0, 1, 2});
  EXPECT_EQ(job.career(0).stays.back().generation, 2);
  job.separate({0});
  job.pass(5s);
  expect_one_group(job, {1, 2});
}

TEST(Grow, AFormerMemberJoinsTheVeryNextGeneration) {
  ElasticJob job(4);
  grow_in_generation(job, 0, {.newcomers = 1});
  job.pass(500ms);
  job.separate({3});
  job.pass(5s);
  ASSERT_TRUE(job.career(3).ended);
  job.separate({});
  job.join(3, 0);
  job.pass(1s);
  expect_one_group(job, {0, 1, 2, 3});
}

TEST(Grow, TheFirstRankToLosePatienceEndsTheWait) {
  ElasticJob job(4);
  job.delay = [](int host) { return host == 0 ? 8s : 0s; };
  grow_in_generation(job, 0, {.newcomers = 1});
  job.pass(job.options().timeout + 1s);
  expect_one_group(job, {0, 1, 2, 3});
}

TEST(Grow, AnAbortEndsTheWaitInAGroupThatHasFailedAlready) {
  ElasticJob job(3);
  job.delay = [](int) { return 1s; };
  grow_in_generation(job, 0, {.newcomers = 1});
  job.pass(500ms);
  job.abort(1, "the first failure");
  job.pass(2s);
  EXPECT_THAT(job.working(), IsEmpty());
  job.abort(2, "enough");
  job.pass(1s);
  expect_one_group(job, {0, 1, 2});
}

TEST(Grow, ALateGreetingDoesNotListAUsedTicketAgain) {
  SimulatedJob job(1);
  job.hosts[0].run([&] {
    Registry& registry = job.process(0).environment.lobby.registry();
    const Blob request = encode(JoinRequest{"world", {{7}, Address::ipv4(1, 1)}, 1});
    registry.on_greeting(7, Address::ipv4(1, 1), false, request);
    registry.forget(registry.applicants("world").at(0).newcomer);
    registry.on_greeting(7, Address::ipv4(1, 1), false, request);
    EXPECT_THAT(registry.applicants("world"), IsEmpty());
  });
  job.pass(1ms);
}

TEST(Grow, ANewcomerDeclinesASecondWelcomeForOneTicket) {
  SimulatedJob job(2);
  job.pass(1s);
  const auto registry = [&](int host) -> Registry& { return job.process(host).environment.lobby.registry(); };
  std::vector<uint64_t> entered;
  std::vector<uint64_t> declined;
  job.hosts[1].run([&] {
    registry(1).await_welcome(1, {[&](const Charter& charter, int, PeerId) { entered.push_back(charter.id); }});
  });
  job.hosts[0].run([&] {
    const PeerCard newcomer = job.process(1).monitor.card();
    for (const uint64_t id : {7, 7, 8}) {
      registry(0).enter({id, 0}, {[&, id](PeerId, int, const Knowledge&) { declined.push_back(id); }});
      registry(0).welcome({.profile = {newcomer}, .ticket = 1}, 1,
                          encode(Charter{.id = id, .members = {{{job.process(0).monitor.card()}}, {{newcomer}}}}));
    }
  });
  job.pass(1s);
  EXPECT_THAT(entered, ElementsAre(7));
  EXPECT_THAT(declined, ElementsAre(8));
}

TEST(Grow, ANewcomerThatNobodyAnswersSaysSo) {
  ElasticJob job(3);
  job.pass(1s);
  job.kill(1);
  job.kill(2);
  job.join(2, 1);
  job.pass(11s);
  expect_error(job, 2, ErrorCode::deadline, "does not answer");
}

}  // namespace
}  // namespace taketurns::collective
