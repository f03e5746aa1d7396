#include "trial/planning.h"

#include "support/throws_error.h"

namespace taketurns::trial {
namespace {

using namespace std::chrono_literals;

std::vector<Contender> contenders_at(std::string_view own, std::string_view tcp) {
  return {{.rate = parse_rate(own)}, {.rate = parse_rate(tcp)}};
}

Path ring_of(int hosts, Duration round_trip) { return {hosts, round_trip, (hosts - 1) * round_trip}; }

TEST(TrialPlan, FillsMostOfAnyPathAndEndsInTime) {
  for (const char* rate : {"20Mbit", "300Mbit", "10Gbit", "100Gbit"}) {
    for (const Path& path : {ring_of(2, 20us), ring_of(64, 100us), ring_of(4, 20ms), ring_of(2, 80ms)}) {
      if (parse_rate(rate) * (2 * path.latency) > kMaxChosenSize) continue;
      SCOPED_TRACE(std::string(rate) + " " + to_string(path.round_trip));
      const Plan plan = make_plan({}, path, contenders_at(rate, rate));
      const Duration burst = path.sent_for(plan.size) / parse_rate(rate);
      const double on_path = to_seconds(time_on_path(burst, path.round_trip));
      EXPECT_NEAR(3 * on_path / (on_path + to_seconds(plan.compute)), 0.75, 0.01);
      EXPECT_GT(3 * on_path / to_seconds(burst + plan.compute), 0.59);
      EXPECT_LE(plan.size, kMaxChosenSize);
      EXPECT_TRUE(plan.size == kMaxChosenSize || to_seconds(burst) > 7.9 * to_seconds(path.round_trip));
      EXPECT_GE(plan.rounds, 2);
      EXPECT_GE(plan.shared_length / (burst + plan.compute), path.round_trip < 1ms ? 25 : 9);
      EXPECT_LE(2 * plan.rounds * (plan.alone_length + plan.shared_length + plan.compute + 4 * burst),
                Terms().duration);
    }
  }
}

TEST(TrialPlan, StillPlaysIfOneContenderIsFarSlower) {
  const Plan plan = make_plan({}, ring_of(2, 80ms), contenders_at("400Mbit", "10Mbit"));
  EXPECT_GE(plan.shared_length, 4 * (plan.compute + plan.size / parse_rate("10Mbit")));
}

TEST(TrialPlan, FitsWhatIsNotGivenToWhatIs) {
  const std::vector<Contender> contenders = contenders_at("400Mbit", "800Mbit");
  const Path path = ring_of(2, 1ms);
  EXPECT_EQ(make_plan({.jobs = 4, .size = Bytes(5'000'000)}, path, contenders).compute, 188ms);
  EXPECT_EQ(make_plan({.jobs = 2, .compute = 1s}, path, contenders).size, Bytes(50'000'000));
  const Plan plan = make_plan({.size = Bytes(1234), .compute = 7ms, .rounds = 5}, path, contenders);
  EXPECT_EQ(std::tuple(plan.size, plan.compute, plan.rounds), std::tuple(Bytes(1234), 7ms, 5));
}

TEST(TrialPlan, CountsAnOverloadedPathsIterationsAtTheirTrueLength) {
  Terms terms{.jobs = 16, .size = Bytes(22'000'000), .compute = 200ms, .duration = 180s};
  const auto plan = [&] { return make_plan(terms, ring_of(2, 1ms), contenders_at("100Mbit", "100Mbit")); };
  EXPECT_THAT(plan, throws_error(ErrorCode::invalid_argument, "an iteration takes 28.2s"));
  terms.duration = 900s;
  EXPECT_LE(4 * (plan().alone_length + plan().shared_length + 2 * 28s), terms.duration);
}

TEST(TrialPlan, RefusesJobsThatDoNotFitAndSaysWhatWould) {
  const auto plan_for = [](Duration duration) {
    make_plan({.size = Bytes(1'000'000'000), .duration = duration}, ring_of(2, 1ms), contenders_at("1Gbit", "1Gbit"));
  };
  EXPECT_THAT([&] { plan_for(735s); }, throws_error(ErrorCode::invalid_argument, "a --duration of over 736s"));
  EXPECT_NO_THROW(plan_for(736s));
}

}  // namespace
}  // namespace taketurns::trial
