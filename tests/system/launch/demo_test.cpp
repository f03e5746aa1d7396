#include "launch/demo.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

TEST(Demo, StatesAGainOnlyFromRunsThatTheLabTrusts) {
  EXPECT_THAT(demo_conclusion(1.25, 1, /*are_trusted=*/true), testing::HasSubstr("20% shorter"));
  EXPECT_THAT(demo_conclusion(1.25, 1, /*are_trusted=*/false), testing::Not(testing::HasSubstr("%")));
}

}  // namespace
}  // namespace taketurns
