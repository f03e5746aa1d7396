// When lanes sleep, and when the serving thread takes their tasks, by a clock that only the test moves.
#include "lanes/lane_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "lanes/lane_count.h"
#include "support/eventually.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

std::atomic<Time> test_time;
std::atomic<uint64_t> readings = 0;

Time read_test_time() {
  ++readings;
  return test_time;
}

struct GatedTask final : Task {
  void run(LaneIndex on_lane) override {
    lane = on_lane;
    if (on_lane != kServingLane) is_open.wait(false);
  }
  void on_finished() override {}
  void open() {
    is_open = true;
    is_open.notify_all();
  }

  std::atomic<LaneIndex> lane = kAnyLane;
  std::atomic<bool> is_open = false;
};

class LanesByATestClock : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_of_this_thread() < pool_.count()) GTEST_SKIP() << "needs four cores";
  }
  void TearDown() override { finish_all(); }

  static void await(const std::function<bool()>& condition) { ASSERT_TRUE(eventually(condition, 60s)); }
  static void advance(Duration time) { test_time = test_time.load() + time; }
  /// Returns once the only lane has looked at the clock again, or sleeps.
  void let_the_lane_look() {
    const uint64_t before = readings;
    await([&] { return readings > before + 10 || pool_.awake_count() == 0; });
  }

  /// A backlog starts another lane once those that run are busy.
  void start_lanes(int count) {
    while (pool_.awake_count() < count && !HasFailure()) {
      const int before = pool_.awake_count();
      if (before == 0) {
        for (int batch = 0; batch < 8; ++batch) pool_.wants(LanePool::kMinTask);
      } else {
        submit(3 * before + 1);
      }
      await([&] { return pool_.awake_count() > before; });
      finish_all();
    }
  }
  void submit(int count) {
    while (count-- > 0) pool_.submit(tasks_.emplace_back(), kAnyLane);
  }
  void finish_all() {
    for (GatedTask& task : tasks_) task.open();
    await([&] { return pool_.report_finished(), !pool_.has_tasks(); });
    tasks_.clear();
  }
  int64_t taken_by_server() const {
    return std::ranges::count_if(tasks_, [](const GatedTask& task) { return task.lane == kServingLane; });
  }

  std::deque<GatedTask> tasks_;
  LanePool pool_{4, [] {}, read_test_time};
};

TEST_F(LanesByATestClock, ALanePollsForAsLongAsItHasWorkedUpToALimit) {
  for (const auto& [work, polls_for] : {std::pair(0us, 50us), {200us, 250us}, {10'000us, 550us}}) {
    start_lanes(1);
    submit(1);
    await([&] { return tasks_.back().lane == 1; });
    advance(work);
    finish_all();
    let_the_lane_look();
    advance(polls_for - 1us);
    let_the_lane_look();
    EXPECT_EQ(pool_.awake_count(), 1) << work.count();
    advance(1us);
    await([&] { return pool_.awake_count() == 0; });
  }
}

TEST_F(LanesByATestClock, TheServingThreadPollsThroughAGapOnlyWhileSeveralLanesWork) {
  start_lanes(1);
  submit(1);
  finish_all();
  EXPECT_FALSE(pool_.busy());
  start_lanes(2);
  submit(2);
  await([&] { return tasks_[0].lane != kAnyLane && tasks_[1].lane != kAnyLane; });
  advance(299us);
  EXPECT_TRUE(pool_.busy());
  advance(1us);
  EXPECT_FALSE(pool_.busy());
}

TEST_F(LanesByATestClock, AnIdleServingThreadHelpsFewLanesWithTheirQueues) {
  start_lanes(2);
  submit(3 * 2);
  pool_.dispatch(true);
  EXPECT_EQ(taken_by_server(), 1);
}

TEST_F(LanesByATestClock, ItLeavesTheQueuesOfManyLanesUntilTheyStall) {
  start_lanes(3);
  submit(3 * 3);
  pool_.dispatch(true);
  EXPECT_EQ(taken_by_server(), 0);
  advance(50us);
  pool_.dispatch(true);
  EXPECT_EQ(taken_by_server(), 1);
}

}  // namespace
}  // namespace taketurns
