#include "endpoint/blocked_calls.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <future>
#include <thread>
#include <vector>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

Duration own_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

TEST(OtherThreads, OfManyBlockedStreamsLeaveTheEndpointMostOfItsTime) {
  std::promise<void> over;
  const std::shared_future<void> is_over = over.get_future();
  std::vector<std::jthread> threads(20);  // They are few, so that one look is short under a sanitizer too.
  for (std::jthread& thread : threads) thread = std::jthread([is_over] { is_over.wait(); });
  std::vector<OtherThreads> watches(1000);
  const Time began = std::chrono::steady_clock::now();
  const Duration before = own_cpu_time();
  while (std::chrono::steady_clock::now() < began + 2s) {
    for (OtherThreads& watch : watches) watch.are_idle(gettid());
    std::this_thread::sleep_for(50ms);
  }
  const Duration used = own_cpu_time() - before;
  EXPECT_LT(to_seconds(used) / to_seconds(std::chrono::steady_clock::now() - began), 0.3);
  over.set_value();
}

}  // namespace
}  // namespace taketurns
