// One transport plays against itself on a modelled path, so any winner is false.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "base/random.h"
#include "made_up_record.h"

namespace taketurns::trial {
namespace {

constexpr int kTrials = 1000;
constexpr double kLoneLength = 3;
constexpr double kTurn = kLoneLength + kLength;

enum Trouble { kLuck = 1, kDrift = 2, kSpells = 4, kPauses = 8, kWaves = 16 };

/// What befalls one trial.
class Weather {
 public:
  Weather(Random& random, int troubles, double length) : random_(random), length_(length) {
    if ((troubles & kLuck) != 0) luck_ = between(0.05, 1);
    if ((troubles & kDrift) != 0) drift_ = between(-0.6, 1.5);
    if ((troubles & kWaves) != 0) wave_ = {between(0, 0.4), between(0.05, 2) * length, between(0, length)};
    for (int count = 0; count < 2; ++count) {
      const double start = between(-0.2, 1) * length;
      if ((troubles & kSpells) != 0) spells_.push_back({start, start + between(0, 0.5) * length, between(1.1, 3)});
      if ((troubles & kPauses) != 0) pauses_.push_back({between(0, length), between(0.3, 9), random.uniform() < 0.5});
    }
  }

  /// Plays a run that begins at `start`.
  Run run(int jobs, double start) {
    Run run = run_with(1, kSolo);
    run.length = jobs == 1 ? kLoneLength : kLength;
    const double luck = jobs == 1 ? 1 : 1 + luck_ * random_.uniform();
    std::vector<Burst> job;
    for (double began = 0; job.empty() || job.back().began < run.length; began = job.back().ended + kCompute) {
      double time = kSolo * luck * slowness(start + began);
      for (Pause& pause : pauses_) {
        if (pause.start > start + began || pause.length == 0) continue;
        if (pause.is_of_a_host) run.hosts[1].paused += pause.length;
        time += std::exchange(pause.length, 0);
      }
      job.push_back({began, began + time, time});
    }
    run.jobs = {job};
    return run;
  }

 private:
  struct Spell {
    double start, end, slowness;
  };
  struct Pause {
    double start, length;
    bool is_of_a_host;  // Otherwise the network stands still, which no host can tell from a slow transport.
  };
  struct Wave {
    double height = 0, period = 1, phase = 0;
  };

  double between(double low, double high) { return std::lerp(low, high, random_.uniform()); }

  double slowness(double time) const {
    double all = (1 + drift_ * time / length_) *
                 (1 + wave_.height * std::sin(2 * std::numbers::pi * (time + wave_.phase) / wave_.period));
    for (const Spell& spell : spells_) all *= time >= spell.start && time < spell.end ? spell.slowness : 1;
    return all;
  }

  Random& random_;
  double length_;
  double luck_ = 0;
  double drift_ = 0;
  Wave wave_;
  std::vector<Spell> spells_;
  std::vector<Pause> pauses_;
};

class TrialAgainstItself : public testing::TestWithParam<int> {};

TEST_P(TrialAgainstItself, NamesAWinnerInAtMostOneOfTwenty) {
  const int rounds = GetParam();
  const Record calm = record_with({std::vector<double>(rounds, 1), std::vector<double>(rounds, 1)});
  for (const int troubles : std::initializer_list<int>{kLuck, kDrift, kSpells, kPauses, kWaves, kLuck | kPauses,
                                                       kLuck | kDrift | kSpells | kPauses | kWaves}) {
    Random random(100 * rounds + troubles);
    int winners = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      Weather weather(random, troubles, 2 * rounds * kTurn);
      Record record = calm;
      for (int turn = 0; turn < 2 * rounds; ++turn)
        record.rounds[turn % 2][turn / 2] = {weather.run(1, turn * kTurn), weather.run(3, turn * kTurn + kLoneLength)};
      const Outcome outcome = verdict_on(record).outcome;
      winners += outcome == Outcome::taketurns_won || outcome == Outcome::tcp_won ? 1 : 0;
    }
    EXPECT_LE(winners, kTrials / 20) << troubles;
  }
}

INSTANTIATE_TEST_SUITE_P(Rounds, TrialAgainstItself, testing::Values(2, 3, 4));

}  // namespace
}  // namespace taketurns::trial
