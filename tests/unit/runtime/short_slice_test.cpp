#include "os/short_slice.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// Each runs on a thread of its own, since a thread cannot take its priority back.
TEST(ShortSlice, IsGrantedAndKeepsTheThreadsPriority) {
  if (scheduler_slice() == 0ns) GTEST_SKIP() << "this kernel has no slice for each thread";
  std::jthread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, gettid(), 19), 0);
    request_short_slice();
    EXPECT_EQ(scheduler_slice(), 100us);
    EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), 19);
  }).join();
}

TEST(ShortSlice, LeavesAClassThatTheUserChoseAlone) {
  std::jthread([] {
    const sched_param none{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_BATCH, &none), 0);
    const Duration before = scheduler_slice();
    request_short_slice();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    EXPECT_EQ(scheduler_slice(), before);
  }).join();
}

}  // namespace
}  // namespace taketurns
