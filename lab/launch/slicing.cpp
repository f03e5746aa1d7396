#include "launch/slicing.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace taketurns {
namespace {

using Line = std::vector<PieceCosts>;
using Wide = __int128_t;

Wide fourth_power(int64_t cost) { return Wide{cost} * cost * cost * cost; }

/// A piece cannot be split, so its work is capped at one slice's share.
std::vector<int64_t> work_capped_at_one_slice(const Line& line, size_t slices) {
  constexpr int kRounds = 20;
  std::vector<int64_t> work;
  work.reserve(line.size());
  for (const PieceCosts& piece : line) work.push_back(piece.work);
  for (int round = 0; round < kRounds; ++round) {
    const int64_t share =
        1 + std::reduce(work.begin(), work.end()) / static_cast<int64_t>(std::min(slices, line.size()));
    for (int64_t& own : work) own = std::min(own, share);
  }
  return work;
}

std::vector<size_t> slice_by_work_alone(const Line& line, size_t slices) {
  const std::vector<int64_t> work = work_capped_at_one_slice(line, slices);
  const int64_t total = std::reduce(work.begin(), work.end());
  std::vector<size_t> cuts{0};
  int64_t before = 0;
  for (size_t piece = 0; piece < line.size(); before += work[piece++]) {
    cuts.resize(1 + (before + work[piece] / 2) * static_cast<int64_t>(slices) / total, piece);
  }
  cuts.resize(slices + 1, line.size());
  return cuts;
}

/// The cost that `piece` adds to the slice from `begin` to `end`.
int64_t cost_of_joining(const PieceCosts& piece, size_t begin, size_t end) {
  int64_t cost = piece.work;
  for (const auto& [other, traffic] : piece.crossing_costs) cost += begin <= other && other < end ? -traffic : traffic;
  return cost;
}

/// Returns the cut between two slices that minimises the sum of their costs' fourth powers. That mainly relieves the
/// busier slice, which sets the pace, but accepts a small imbalance for a large saving of traffic.
size_t best_cut(const Line& line, size_t begin, size_t present, size_t end) {
  std::vector<Wide> scores(end - begin + 1);
  int64_t left = 0;
  int64_t right = 0;
  for (size_t count = 1; count <= end - begin; ++count) {
    left += cost_of_joining(line[begin + count - 1], begin, begin + count);
    right += cost_of_joining(line[end - count], end - count, end);
    scores[count] += fourth_power(left);
    scores[end - begin - count] += fourth_power(right);
  }
  const auto least = std::min_element(scores.begin(), scores.end());
  return *least < scores[present - begin] ? begin + (least - scores.begin()) : present;
}

}  // namespace

std::vector<size_t> slice_evenly(const Line& line, size_t slices) {
  constexpr int kMaxSweeps = 100;
  std::vector<size_t> cuts = slice_by_work_alone(line, slices);
  bool has_moved = true;
  for (int sweep = 0; sweep < kMaxSweeps && std::exchange(has_moved, false); ++sweep) {
    for (size_t cut = 1; cut < slices; ++cut) {
      const size_t best = best_cut(line, cuts[cut - 1], cuts[cut], cuts[cut + 1]);
      has_moved |= std::exchange(cuts[cut], best) != best;
    }
  }
  return cuts;
}

}  // namespace taketurns
