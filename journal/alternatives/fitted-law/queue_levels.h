// How long a queue is, in queue budgets, for the parts of the starvation guard.
#pragma once

namespace taketurns {

inline constexpr double kEmptyQueue = 0.04;
inline constexpr double kLowQueue = 0.14;
inline constexpr double kHeldQueue = 0.46;
inline constexpr double kNearFullQueue = 0.58;

}  // namespace taketurns
