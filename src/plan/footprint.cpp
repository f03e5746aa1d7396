#include "plan/footprint.h"

#include <utility>

namespace taketurns::collective {

Footprint::Footprint(const Plan& plan) {
  plan.for_each_step([this](const Step& step) {
    const auto add = [&step](Ranges& ranges, const std::byte* start) {
      const auto begin = reinterpret_cast<uintptr_t>(start);
      if (start != nullptr && step.size > 0) ranges.push_back({begin, begin + step.size});
    };
    add(read_, step.from);
    add(written_, step.to);
  });
  merge(read_);
  merge(written_);
}

bool Footprint::conflicts_with(const Footprint& other) const {
  return intersect(written_, other.written_) || intersect(written_, other.read_) || intersect(read_, other.written_);
}

void Footprint::merge(Ranges& ranges) {
  std::ranges::sort(ranges, {}, &Range::begin);
  for (const Range& range : std::exchange(ranges, {})) {
    if (ranges.empty() || range.begin > ranges.back().end) ranges.push_back(range);
    ranges.back().end = std::max(ranges.back().end, range.end);
  }
}

bool Footprint::intersect(const Ranges& one, const Ranges& other) {
  for (auto left = one.begin(), right = other.begin(); left != one.end() && right != other.end();) {
    if (left->begin < right->end && right->begin < left->end) return true;
    ++(left->end < right->end ? left : right);
  }
  return false;
}

}  // namespace taketurns::collective
