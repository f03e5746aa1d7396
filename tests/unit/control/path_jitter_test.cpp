#include "control/path_jitter.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(PathJitter, AQueueThatGrowsSteadilyInEachBurstHasNone) {
  PathJitter jitter;
  for (int burst = 0; burst < 10; ++burst) {
    jitter.on_resume();
    for (int sample = 0; sample < 100; ++sample) jitter.on_sample(sample * 50us, 2ms);
  }
  EXPECT_LT(jitter.bend(), 1us);
}

TEST(PathJitter, IsTheStepOfADelayThatAlternates) {
  PathJitter jitter;
  for (int sample = 0; sample < 1000; ++sample) jitter.on_sample(sample % 2 * 300us, 2ms);
  EXPECT_NEAR(jitter.bend() / 300us, 1, 0.01);
}

TEST(PathJitter, OneStallHardlyCounts) {
  PathJitter jitter;
  for (int sample = 0; sample < 1000; ++sample) jitter.on_sample(sample == 990 ? 1s : 0s, 2ms);
  EXPECT_LT(jitter.bend(), 50us);
}

}  // namespace
}  // namespace taketurns
