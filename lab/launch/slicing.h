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
  /// By the other piece's place in the line: what each of the two pays for their traffic if they are in different
  /// slices.
  std::map<size_t, int64_t> apart;
};

/// The costs of a line must add up to less than this.
inline constexpr int64_t kMostLineCost = int64_t{1} << 31;

/// Returns where each slice begins, and then the line's end. The slices cost about the same, traffic included, and some
/// are empty if the pieces are few.
std::vector<size_t> slice_evenly(const std::vector<PieceCosts>& line, size_t slices);

}  // namespace taketurns
