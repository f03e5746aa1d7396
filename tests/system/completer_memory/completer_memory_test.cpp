// Fails the allocations of the threads that complete PyTorch's futures.
#include <gtest/gtest.h>

#include <array>

#include "completer.h"
#include "support/failing_allocations.h"

namespace taketurns::pytorch {
namespace {

TEST(CompleterWithoutMemory, RunsEveryActionThoughItCanStartNoThread) {
  is_test_thread = true;
  allocations_keep_failing = true;
  allocations_left = 0;
  std::array<std::atomic<int>, 64> counts{};
  for (int round = 1; round <= 20; ++round) {
    for (std::atomic<int>& count : counts) Completer::run(&count, [&count] { ++count; });
    ASSERT_TRUE(Completer::is_idle_within(std::chrono::seconds(60)));
    for (const std::atomic<int>& count : counts) ASSERT_EQ(count, round);
  }
}

}  // namespace
}  // namespace taketurns::pytorch
