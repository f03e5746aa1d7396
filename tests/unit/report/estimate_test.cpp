#include "report/estimate.h"

#include <gmock/gmock.h>

#include <random>

#include "support/scenarios.h"

namespace taketurns {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

std::string text_of(std::vector<Slowdowns> seeds) {
  return describe(GainEstimate{8, std::move(seeds)}, shipped_scenario("rack-ecmp"));
}

TEST(GainEstimate, PathsAndTurnsAddUpToTheSaving) {
  EXPECT_THAT(
      text_of({{2, 1.5, 1.21, 1.1}, {2, 1.5, 1.2, 1.1}, {2, 1.5, 1.19, 1.1}}),
      AllOf(HasSubstr("8 connections"), HasSubstr("1.200   1.190 to 1.210"), ContainsRegex("paths[^\n]* [+]25.0%"),
            ContainsRegex("turns:[^\n]* [+]15.0%   1.2%"), ContainsRegex("would add +[+]5.0%"),
            HasSubstr("saves 40.0%"), Not(HasSubstr("within the spread"))));
}

TEST(GainEstimate, ALossIsCalledALoss) {
  EXPECT_THAT(text_of({{1, 1.2, 1.1, 1}, {1, 1.2, 1.1, 1}}), HasSubstr("loses 10.0%"));
}

TEST(GainEstimate, ChanceIsNotCalledASaving) {
  EXPECT_THAT(text_of({{1.5, 1.4, 1.2, 1}, {1.3, 1.4, 1.35, 1}, {1.4, 1.4, 1.3, 1}}),
              AllOf(HasSubstr("TCP is within the spread"), Not(HasSubstr("saves"))));
  EXPECT_THAT(text_of({{2, 1.5, 1.2, 1.1}}), AllOf(HasSubstr("One seed"), Not(HasSubstr("saves"))));
  EXPECT_THAT(text_of({}), HasSubstr("No job has enough iterations"));
}

TEST(Spread, TakesOneNoiseInTwentyForADifference) {
  std::mt19937_64 random(1);
  std::normal_distribution noise;
  for (const size_t seeds : {2, 3, 5, 9, 10, 30}) {
    int differences = 0;
    std::vector<double> samples(seeds);
    for (int trial = 0; trial < 10'000; ++trial) {
      for (double& sample : samples) sample = noise(random);
      differences += Spread(samples).includes_zero() ? 0 : 1;
    }
    EXPECT_NEAR(differences, 500, 100) << seeds;
  }
}

}  // namespace
}  // namespace taketurns
