#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <unordered_set>

#include "endpoint_pair.h"
#include "lanes/lane_count.h"

namespace taketurns {
namespace {

EndpointOptions with_lanes(int lanes) { return {.listen = loopback(), .key = Key::generate(), .lanes = lanes}; }

class Tasks : public testing::TestWithParam<int> {
 protected:
  EventLoop loop_{with_lanes(GetParam())};
  Transport& transport_ = loop_.transport();
};

TEST_P(Tasks, EachRunsOnceAndEndsOnTheLoopsThread) {
  constexpr size_t kCount = 500;
  std::vector<pid_t> ran_on(kCount);
  std::vector<TaskHandle> tasks(kCount);
  size_t ended = 0;
  for (size_t index = 0; index < kCount; ++index) {
    const auto work = [&, index] {
      std::this_thread::sleep_for(100us);
      EXPECT_EQ(std::exchange(ran_on[index], gettid()), 0);
    };
    tasks[index] = transport_.start_task(work, [&, index, home = gettid()] {
      EXPECT_EQ(gettid(), home);
      EXPECT_NE(ran_on[index], 0);
      tasks[index].reset();
      if (++ended == kCount) loop_.stop();
    });
  }
  EXPECT_EQ(ended, 0);
  loop_.run();
  const auto threads = std::ssize(std::unordered_set(ran_on.begin(), ran_on.end()));
  EXPECT_LE(threads, transport_.lanes());
  EXPECT_EQ(threads > 1, transport_.lanes() > 1);
}

TEST_P(Tasks, ADroppedOneIsNotRunningAndNeverEnds) {
  for (int round = 0; round < 20; ++round) {
    std::vector<std::atomic<int>> running(20);
    std::vector<TaskHandle> tasks;
    for (std::atomic<int>& flag : running) {
      const auto work = [&flag] {
        flag = 1;
        std::this_thread::sleep_for(50us);
        flag = 0;
      };
      tasks.push_back(transport_.start_task(work, [] { ADD_FAILURE(); }));
    }
    for (; !tasks.empty(); tasks.pop_back()) {
      tasks.back().reset();
      EXPECT_EQ(running[tasks.size() - 1], 0);
    }
    loop_.poll();
  }
}

TEST_P(Tasks, AnExceptionPassesThroughAsACallbacksDoes) {
  const TaskHandle task = transport_.start_task([] { throw std::out_of_range("mine"); }, [] { ADD_FAILURE(); });
  EXPECT_THROW(loop_.run(), std::out_of_range);
}

TEST(LanesAfterFork, AChildCanDestroyALoopWhoseLaneWasInATask) {
  auto loop = std::make_unique<EventLoop>(with_lanes(2));
  if (loop->transport().lanes() < 2) GTEST_SKIP() << "this process has one core";
  std::atomic<bool> is_in_lane = false;
  std::atomic<bool> may_end = false;
  const auto work = [&, home = gettid()] {
    std::this_thread::sleep_for(100us);
    if (gettid() == home) return;
    is_in_lane = true;
    may_end.wait(false);
  };
  std::vector<TaskHandle> tasks;
  while (!is_in_lane) tasks.push_back(loop->transport().start_task(work, [] {}));
  const pid_t child = fork();
  if (child == 0) {
    alarm(30);
    tasks.clear();
    loop.reset();
    _exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  may_end = true;
  may_end.notify_all();
}

INSTANTIATE_TEST_SUITE_P(Lanes, Tasks, testing::Values(1, 2, 4));

TEST(LaneCount, IsTheProcesssPartOfTheCores) {
  const auto automatic = [](int local_processes, const CoreBudget& cores) {
    return choose_lanes({.local_processes = local_processes}, cores);
  };
  EXPECT_EQ(automatic(1, {.own = 64, .launcher = 64}), 8);
  EXPECT_EQ(automatic(4, {.own = 8, .launcher = 8}), 2);
  EXPECT_EQ(automatic(4, {.own = 2, .launcher = 8}), 2);    // Each rank is pinned to its own cores.
  EXPECT_EQ(automatic(8, {.own = 16, .launcher = 32}), 4);  // Four ranks share each socket.
  EXPECT_EQ(automatic(2, {.own = 64, .launcher = 64, .quota = 6.5}), 3);
  EXPECT_EQ(automatic(8, {.own = 64, .launcher = 64, .quota = 0.5}), 1);
}

TEST(LaneCount, AChosenNumberIsCheckedAndNeverExceedsTheCores) {
  EXPECT_EQ(choose_lanes({.lanes = 12}, {.own = 16, .launcher = 16}), 12);
  EXPECT_EQ(choose_lanes({.lanes = 12}, {.own = 3, .launcher = 16}), 3);
  EXPECT_THROW(choose_lanes({.lanes = -1}), Error);
  EXPECT_THROW(choose_lanes({.lanes = kMaxLanes + 1}), Error);
}

TEST(LaneCount, ReadsTheTightestQuotaOfEitherKindOfControlGroup) {
  const TemporaryFolder folder;
  const auto write = [&](const std::string& file, const char* text) {
    std::filesystem::create_directories((folder / file).parent_path());
    std::ofstream(folder / file) << text;
  };
  write("2/proc/self/cgroup", "0::/pod/job\n");
  write("2/sys/fs/cgroup/pod/job/cpu.max", "max 100000\n");
  EXPECT_EQ(cpu_quota(folder / "2"), std::nullopt);
  write("2/sys/fs/cgroup/pod/cpu.max", "250000 100000\n");
  write("2/sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(cpu_quota(folder / "2"), 2.5);

  write("1/proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/hidden\n");
  write("1/sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write("1/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cpu_quota(folder / "1"), std::nullopt);
  write("1/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "400000\n");
  EXPECT_EQ(cpu_quota(folder / "1"), 4);
}

}  // namespace
}  // namespace taketurns
