#include "control/sprint.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// Shares take about half of these round trips to shift, and the rest to be measured.
constexpr double kSprintTrips = 12;
// A longer sprint, or a shorter rest after it, makes a neighbour's short burst late.
constexpr Seconds kLongestSprint{0.01};
constexpr double kRestTrips = 40;
constexpr double kLeastRise = 1.05;
// A drain or another's sprint can spoil one. So the rest doubles only after this many, and only so often.
constexpr int kFirstTries = 2;
constexpr int kMostDoublings = 12;

}  // namespace

bool Sprint::is_on(Rate best, Seconds round_trip, Time now) {
  if (now >= next_) {
    vain_ = best > best_ * kLeastRise ? 0 : vain_ + 1;
    best_ = best;
    ends_ = now + to_duration(std::min(kSprintTrips * round_trip, kLongestSprint));
    next_ =
        ends_ + to_duration(kRestTrips * round_trip * std::exp2(std::clamp(vain_ - kFirstTries, 0, kMostDoublings)));
  }
  return now < ends_;
}

}  // namespace taketurns
