// Groups that take the name of an earlier one, in virtual time.
#include "groups/ending_job.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

TEST(ReusedNames, WaitForAGoodbyeThatACutHasHeldUp) {
  EndingJob job(3);
  job.lingers = true;
  job.is_cut = [](int from, int to) { return from == 2 || to == 2; };
  job.close(2);
  job.pass(2100ms);
  job.regroup(2);
  job.is_cut = [](int, int) { return false; };
  job.pass(1s);
  job.expect_a_message_to_pass();
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(100ms);
  for (const int rank : {0, 1}) job.regroup(rank);
  job.expect_to_sum();
}

/// Each rank makes a group of one name for every round, and closes it if its sum is slow. Some are late for a round.
/// A sum's size is its round's number, so groups of different rounds that meet show as calls that differ.
struct SkippingJob : SimulatedJob {
  static constexpr int kRounds = 6;

  SkippingJob(int size, uint64_t seed) : SimulatedJob(size, seed, {.timeout = 120s}), random(seed) {
    lingers = true;
    pass(1s);
    for (int rank = 0; rank < size; ++rank) end_round(rank, 0);
  }

  void play(int rank, int round) {
    regroup(rank);
    all_reduce(rank, round);
    if (round < kRounds) await(rank, round, now() + (random.chance(0.2) ? 0s : random.up_to(1500ms)));
  }

  void await(int rank, int round, Time limit) {
    after(1ms,
          [=, this] { outcomes[rank].time || now() >= limit ? end_round(rank, round) : await(rank, round, limit); });
  }

  void end_round(int rank, int round) {
    if (const std::optional<Error>& error = outcomes[rank].error) {
      EXPECT_THAT(error->what(), HasSubstr(" left the group")) << "round " << round;
    }
    const Duration delay = random.chance(0.8 / size()) ? random.up_to(7s) : 0s;
    hosts[rank].run(
        [=, this] { process(rank).close([=, this] { after(delay, [=, this] { play(rank, round + 1); }); }); });
  }

  Random random;
};

TEST(ReusedNames, MeetInTheirOrderThoughSomeAreClosedBeforeTheyHaveJoined) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    SkippingJob job(std::array{2, 2, 3, 4, 7, 12}[seed % 6], seed);
    job.loss = seed / 6 % 2 == 0 ? 0 : 0.1;
    if (seed / 12 % 2 == 1) {
      job.after(job.random.up_to(3s), [&] {
        job.is_cut = [](int from, int to) { return from == 1 || to == 1; };
        job.after(job.random.up_to(7s), [&] { job.is_cut = [](int, int) { return false; }; });
      });
    }
    job.pass(70s);
    job.expect_sums(SkippingJob::kRounds);
  }
}

TEST(ReusedNames, MeetNoRankThatWasLaterThanTheTimeout) {
  EndingJob job(2);
  job.lingers = true;
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(1s);
  job.regroup(0);
  job.close(0);
  job.pass(kTimeout / 2);
  job.regroup(0);
  job.all_reduce(0, 10);
  job.pass(kTimeout / 2 + 1s);
  job.regroup(1);
  job.all_reduce(1, 10);
  job.pass(kTimeout + 1s);
  EXPECT_THAT(job.error_of(0), HasSubstr("has made fewer groups of this name"));
  EXPECT_THAT(job.error_of(1), HasSubstr("rank 0 left the group"));
  for (const int rank : {0, 1, 1}) {
    EXPECT_TRUE(job.outcomes[rank].error);
    job.close(rank);
    job.pass(2100ms);
    job.regroup(rank);
    job.all_reduce(rank, 10);
    job.pass(500ms);
  }
  job.expect_sums(10);
}

TEST(ReusedNames, MeetNoLateRankThatAFailedJoinHasMissed) {
  for (const ErrorCode code : {ErrorCode::deadline, ErrorCode::peer_silent, ErrorCode::peer_restarted}) {
    for (const int size : {2, 6}) {
      SCOPED_TRACE(testing::Message() << to_string(code) << " of " << size);
      EndingJob job(size);
      job.lingers = true;
      for (int rank = 0; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      for (int rank = 1; rank < size; ++rank) job.regroup(rank);
      job.pass(1s);
      code == ErrorCode::deadline ? job.pass(kTimeout) : job.fail_locally(1, Error(code, "a fault"));
      job.pass(1s);
      for (int rank = 1; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      for (int rank = 0; rank < size; ++rank) job.regroup(rank);
      job.all_reduce_except(-1, 10);
      job.pass(kTimeout + 1s);
      EXPECT_THAT(job.error_of(1), HasSubstr("has made fewer groups of this name"));
      for (const Outcome& outcome : job.outcomes) EXPECT_TRUE(outcome.error);

      for (int rank = 0; rank < size; ++rank) job.close(rank);
      job.pass(3s);
      job.name_groups("another");
      for (int rank = 0; rank < size; ++rank) job.regroup(rank);
      job.expect_to_sum();
    }
  }
}

TEST(ReusedNames, MeetNoLateRankThatAGroupInBetweenLeftOut) {
  EndingJob job(3);
  job.lingers = true;
  const std::vector<Address> all{job.hosts[0].address(), job.hosts[1].address(), job.hosts[2].address()};
  job.close(2);
  for (const std::vector<Address>& members : {all, {all[0], all[1]}, all}) {
    for (const int rank : {0, 1}) job.close(rank);
    job.pass(2100ms);
    job.list_all(members);
    for (const int rank : {0, 1}) job.regroup(rank);
    job.pass(100ms);
  }
  job.regroup(2);
  job.all_reduce_except(-1, 10);
  job.pass(2s);
  EXPECT_THAT(job.error_of(2), HasSubstr("left the group"));
  for (const int rank : {0, 1}) EXPECT_FALSE(job.outcomes[rank].time) << job.error_of(rank);
  job.close(2);
  job.pass(100ms);
  job.regroup(2);
  job.all_reduce(2, 10);
  job.pass(500ms);
  job.expect_sums(10);
}

TEST(ReusedNames, OpenBugALateRankFailsAsManyGroupsAsTheOthersHaveGivenUp) {
  EndingJob job(2);
  job.lingers = true;
  for (const int rank : {0, 1}) job.close(rank);
  job.pass(1s);
  job.regroup(0);
  job.pass(kTimeout + 1s);
  job.close(0);
  job.pass(2100ms);
  for (const int rank : {0, 1}) job.regroup(rank);
  job.all_reduce_except(-1, 10);
  job.pass(2s);
  expect_known_fault(!job.has_succeeded(1), job.error_of(1));
}

}  // namespace
}  // namespace taketurns::collective
