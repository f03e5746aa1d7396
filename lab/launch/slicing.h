// Cuts a line of pieces into consecutive slices, one for each host. It is all in whole numbers, so that every host gets
// the same answer whatever its processor.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace taketurns {

struct PieceCosts {
  int64_t work = 1;
  /// What this piece and another each pay for their traffic if they are in different slices, by the other's index.
  std::map<size_t, int64_t> crossing_costs;
};

/// The costs of a line must add up to less than this.
inline constexpr int64_t kMaxLineCost = int64_t{1} << 31;

/// Returns where each slice begins, and then the line's end. The slices cost about the same, traffic included, and some
/// are empty if the pieces are few.
std::vector<size_t> slice_evenly(const std::vector<PieceCosts>& line, size_t slices);

}  // namespace taketurns
