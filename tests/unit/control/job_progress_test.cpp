#include "control/job_progress.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Each worker of a ring hears from the next, which acknowledges its data.
class Ring8 : public testing::Test {
 protected:
  void exchange(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      now_ += 1ms;
      for (size_t rank = 0; rank < own_.size(); ++rank) {
        const size_t next = (rank + 1) % own_.size();
        workers_[rank].on_report(&workers_[next], workers_[next].make_report(own_[next], false, now_), own_[rank],
                                 now_);
      }
    }
  }

  double slowest(size_t rank) const { return workers_[rank].slowest(own_[rank], now_); }

  Time now_;
  std::vector<double> own_ = std::vector<double>(8, 0.8);
  std::vector<JobProgress> workers_ = std::vector<JobProgress>(8, JobProgress(10ms));
};

TEST_F(Ring8, SlowWorkerIsKnownFourHopsUpstream) {
  own_[5] = 0.2;
  exchange(8);
  for (const size_t rank : {1, 2, 3, 4, 5}) EXPECT_NEAR(slowest(rank), 0.2, 0.005) << rank;
  for (const size_t rank : {0, 6, 7}) EXPECT_EQ(slowest(rank), 0.8) << rank;
}

TEST_F(Ring8, OldNewsDoesNotCircle) {
  own_[5] = 0.2;
  exchange(8);
  own_[5] = 0.8;
  exchange(4);
  for (size_t rank = 0; rank < own_.size(); ++rank) EXPECT_EQ(slowest(rank), 0.8) << rank;
}

TEST_F(Ring8, TheAgeOfNewsIsNoLead) {
  std::ranges::fill(own_, 0);
  for (int round = 0; round < 40; ++round) {
    for (double& own : own_) own += 0.02;
    exchange(1);
  }
  for (size_t rank = 0; rank < own_.size(); ++rank) EXPECT_NEAR(slowest(rank), own_[rank], 0.005) << rank;
}

TEST_F(Ring8, NewsLapsesInSilence) {
  own_[5] = 0.2;
  exchange(8);
  now_ += 10ms;
  EXPECT_EQ(slowest(4), 0.8);
}

TEST_F(Ring8, NewsLapsesSoonerOnAShortPath) {
  for (int sample = 0; sample < 1000; ++sample) workers_[4].on_round_trip(100us);
  own_[5] = 0.2;
  exchange(8);
  EXPECT_NEAR(slowest(4), 0.2, 0.005);
  now_ += 1ms;
  EXPECT_EQ(slowest(4), 0.8);
}

}  // namespace
}  // namespace taketurns
