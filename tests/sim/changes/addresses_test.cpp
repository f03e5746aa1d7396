// How the processes of a new generation find each other.
#include "changes/expectations.h"

namespace taketurns::collective {
namespace {

/// The last host's process has died, and the others have gone on.
struct JobWithAVacancy : ElasticJob {
  explicit JobWithAVacancy(int size, const Conditions& cluster = {}) : ElasticJob(size, 1, 10s, true, cluster) {
    pass(1s);
    kill(size - 1);
    pass(2s);
  }
};

TEST(Addresses, ANewcomerJoinsWhileAnyFirstNicIsDead) {
  for (const int size : {4, 9}) {
    for (int dead = 1; dead < size; ++dead) {
      SCOPED_TRACE(dead);
      JobWithAVacancy job(size, {.nics = 2});
      job.dead_nics.insert(dead);
      job.pass(1s);
      job.join(size - 1, 0);
      job.pass(4s);
      expect_one_group(job, all_but(size, {}));
    }
  }
}

TEST(Addresses, ChangesNeedNoNameServer) {
  ElasticJob job(12, 1, 10s, true, {.ranks_per_name = 1});
  job.pass(1s);
  job.names.clear();
  for (const int victim : {3, 0, 11}) {
    job.kill(victim);
    job.pass(2s);
    expect_one_group(job, all_but(12, {victim}));
    job.join(victim, victim == 3 ? 7 : 3);
    job.pass(2s);
    expect_one_group(job, all_but(12, {}));
  }
}

TEST(Addresses, ANameThatHasMovedLeadsNoSurvivorAstray) {
  ElasticJob job(4, 1, 10s, true, {.ranks_per_name = 1});
  job.pass(1s);
  for (auto& [name, addresses] : job.names) addresses = {job.hosts[3].address()};
  job.kill(3);
  job.pass(2s);
  expect_one_group(job, {0, 1, 2});
}

TEST(Addresses, ANewcomerThatCannotBeDialledIsWelcomed) {
  for (const int through : {0, 1}) {
    JobWithAVacancy job(4);
    job.join(3, through, job.hosts[3].address().with_port(9));
    job.pass(6s);
    expect_one_group(job, {0, 1, 2, 3});
  }
}

TEST(Addresses, ANewcomerOutlivesItsContactsAndIsCountedOnce) {
  for (const bool is_dialled : {true, false}) {
    JobWithAVacancy job(7);
    job.takes_newcomers = false;
    job.join(6, 1, job.hosts[6].address().with_port(is_dialled ? 7000 : 9));
    for (const int victim : {1, 2, 3, 4}) {
      job.pass(3s);
      EXPECT_EQ(std::exchange(job.most_counted, 0), 1);
      job.kill(victim);
    }
    job.takes_newcomers = true;
    job.pass(8s);
    expect_one_group(job, {0, 5, 6});
  }
}

TEST(Addresses, ANewcomerLearnsThatTheWholeGroupHasGone) {
  JobWithAVacancy job(3);
  job.takes_newcomers = false;
  job.join(2, 1);
  job.pass(1s);
  for (const int host : {0, 1}) job.kill(host);
  job.pass(9s);
  EXPECT_FALSE(job.career(2).error);
  job.pass(2s);
  expect_error(job, 2, ErrorCode::peer_silent, "no member has answered");
}

}  // namespace
}  // namespace taketurns::collective
