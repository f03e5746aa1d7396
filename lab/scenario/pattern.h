// Who sends to whom.
#pragma once

#include "scenario/scenario.h"

namespace taketurns {

inline size_t count_flows(Pattern pattern, size_t workers) {
  if (pattern == Pattern::pairs) return workers / 2;
  if (pattern == Pattern::ring) return workers;
  return (pattern == Pattern::all_to_all ? workers : 1) * (workers - 1);
}

/// Returns the flow without its route. Flows are ordered by source, then by target.
inline Flow nth_flow(Pattern pattern, uint32_t workers, uint32_t index) {
  if (pattern == Pattern::pairs) return {index, index + workers / 2};
  if (pattern == Pattern::ring) return {index, (index + 1) % workers};
  if (pattern == Pattern::incast) return {index + 1, 0};
  const uint32_t source = index / (workers - 1);
  const uint32_t other = index % (workers - 1);
  return {source, other < source ? other : other + 1, 1.0 / (workers - 1)};
}

}  // namespace taketurns
