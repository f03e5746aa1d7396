#include "plan/footprint.h"

#include <utility>

namespace taketurns::collective {

Footprint::Footprint(const Plan& plan) {
  const auto add = [](Ranges& ranges, Input buffer) {
    const auto begin = reinterpret_cast<uintptr_t>(buffer.data());
    if (!buffer.empty()) ranges.push_back({begin, begin + buffer.size()});
  };
  for (const Input& input : plan.inputs) add(read_, input);
  for (const Output& output : plan.outputs) add(written_, output);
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
