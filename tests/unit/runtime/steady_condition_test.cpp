#include "base/steady_condition.h"

#include <gtest/gtest.h>

#include <thread>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Clock = SteadyCondition::Clock;

// On the wall clock, this deadline would be decades ago.
TEST(SteadyCondition, WaitsUntilADeadlineOfTheMonotonicClock) {
  SteadyCondition condition;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const Clock::time_point deadline = Clock::now() + 20ms;
  EXPECT_FALSE(condition.wait_until(lock, deadline, [] { return false; }));
  EXPECT_GE(Clock::now(), deadline);
  EXPECT_FALSE(condition.wait_until(lock, Clock::time_point::min()));
}

TEST(SteadyCondition, IsWokenByARequestToStop) {
  const std::jthread waiter([](const std::stop_token& stop) {
    SteadyCondition condition;
    std::mutex mutex;
    const auto interrupt = condition.wake_on(stop, mutex);
    std::unique_lock lock(mutex);
    EXPECT_TRUE(condition.wait_until(lock, Clock::time_point::max(), [&] { return stop.stop_requested(); }));
  });
  std::this_thread::sleep_for(20ms);
}

}  // namespace
}  // namespace taketurns
