#include "workload/flow_content.h"

#include <gtest/gtest.h>

#include "support/scenarios.h"

namespace taketurns {
namespace {

class FlowContentTest : public testing::Test {
 protected:
  FlowContent content(size_t flow, uint64_t generation) const {
    return {scenario_, scenario_.jobs[0], scenario_.jobs[0].flows[flow], generation, Payloads::real};
  }

  const Scenario scenario_ = two_switches("1s", R"(
[[job]]
name = "job"
workers = ["a", "b"]
pattern = "ring"
compute = ["1ms", "1ms", "1ms"]
burst = ["1000003B", "1B", "256KiB"]
)");
};

TEST_F(FlowContentTest, MessagesFillEachBurstExactly) {
  const FlowContent flow = content(0, 4);
  uint64_t offset = 0;
  for (uint64_t iteration = 4; iteration < 11; ++iteration) {
    const uint64_t end = offset + scenario_.jobs[0].steps[iteration % 3].burst.count();
    EXPECT_EQ(flow.offset_of(iteration), offset);
    for (; offset < end; offset += flow.message_at(offset).size()) EXPECT_EQ(flow.iteration_at(offset), iteration);
    EXPECT_EQ(offset, end);
  }
}

TEST_F(FlowContentTest, BytesDifferByStreamGenerationAndOffset) {
  const FlowContent flow = content(0, 0);
  const std::span<const std::byte> first = flow.message_at(0);
  EXPECT_TRUE(flow.matches(0, first));
  EXPECT_FALSE(flow.matches(first.size(), first));
  EXPECT_FALSE(flow.matches(flow.offset_of(3), first));
  EXPECT_FALSE(content(1, 0).matches(0, first));
  EXPECT_FALSE(content(0, 3).matches(0, first));

  std::vector<std::byte> damaged(first.begin(), first.end());
  damaged.back() ^= std::byte{1};
  EXPECT_FALSE(flow.matches(0, damaged));
  EXPECT_FALSE(flow.matches(0, first.first(first.size() - 1)));
}

}  // namespace
}  // namespace taketurns
