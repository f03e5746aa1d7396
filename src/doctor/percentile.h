#pragma once

#include <algorithm>
#include <vector>

#include "taketurns/units.h"

namespace taketurns::doctor {

/// Returns zero if there are no samples.
inline Duration percentile(std::vector<Duration> samples, int percent) {
  if (samples.empty()) return {};
  const auto chosen = samples.begin() + (std::ssize(samples) - 1) * percent / 100;
  std::ranges::nth_element(samples, chosen);
  return *chosen;
}

}  // namespace taketurns::doctor
