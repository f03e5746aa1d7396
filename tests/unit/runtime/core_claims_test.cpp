#include "os/core_claims.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class CoreClaims : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(sched_getaffinity(0, sizeof allowed_, &allowed_), 0);
    if (CPU_COUNT(&allowed_) < 2) GTEST_SKIP() << "it needs two cores";
    CPU_SET(core_, &only_);
    ASSERT_EQ(sched_setaffinity(0, sizeof only_, &only_), 0);
    claim_core(now_);
  }
  void TearDown() override {
    release_core();
    sched_setaffinity(0, sizeof allowed_, &allowed_);
  }

  /// Counts the newcomers to the claimed core that leave it. The scheduler may move a few by itself.
  int moves_among(int newcomers, bool may_move, Duration later = {}) {
    int moves = 0;
    for (; newcomers > 0; --newcomers) {
      std::jthread([&] {
        sched_setaffinity(0, sizeof allowed_, &allowed_);
        if (may_move) allow_moves();
        claim_core(now_ + later);
        moves += sched_getcpu() != core_ ? 1 : 0;
        release_core();
        cpu_set_t after;
        sched_getaffinity(0, sizeof after, &after);
        EXPECT_TRUE(CPU_EQUAL(&after, &allowed_));
      }).join();
      claim_core(now_);
    }
    return moves;
  }

 private:
  const Time now_ = std::chrono::steady_clock::now() + 1h;  // The claims of earlier tests have lapsed by then.
  const int core_ = sched_getcpu();
  cpu_set_t allowed_{};
  cpu_set_t only_{};
};

TEST_F(CoreClaims, ALibraryThreadLeavesAClaimedCoreAndIsNotPinned) { EXPECT_GT(moves_among(40, true), 35); }
TEST_F(CoreClaims, TheApplicationsThreadStays) { EXPECT_LT(moves_among(40, false), 20); }
TEST_F(CoreClaims, LapseUnlessRenewed) { EXPECT_LT(moves_among(40, true, 1s), 20); }

}  // namespace
}  // namespace taketurns
