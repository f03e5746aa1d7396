#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace taketurns::collective {

template <class Number>
constexpr Number divide_up(Number dividend, Number divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// Cuts the numbers below `items` into `rows` runs, whose lengths differ by one at most. The longer ones come first.
struct Partition {
  int first_of(int row) const { return row * (items / rows) + std::min(row, items % rows); }
  int length_of(int row) const { return first_of(row + 1) - first_of(row); }
  int longest() const { return length_of(0); }
  int row_of(int item) const {
    return item < first_of(items % rows) ? item / longest() : (item - items % rows) / (items / rows);
  }
  /// The most blocks that one item sends, if each row deals so many round its members, who then exchange them.
  int64_t most_sent(int64_t blocks) const {
    const auto in_row = [blocks](int64_t length) { return (length - 1) * divide_up(blocks, length); };
    return std::max(in_row(length_of(rows - 1)), in_row(longest()));
  }
  auto operator<=>(const Partition&) const = default;

  int items;
  int rows;
};

/// The rows of each level are the items of the next, and the last level has one row.
using Nesting = std::vector<Partition>;

/// How many levels the items need if no row is longer than `limit`.
inline int levels_for(int items, int limit) {
  int levels = 0;
  for (; items > 1; items = divide_up(items, limit)) ++levels;
  return levels;
}

/// The fewest levels whose rows are no longer than `limit`, with rows about as long on each.
inline Nesting nest(int items, int limit) {
  Nesting nesting;
  for (int levels = levels_for(items, limit); levels > 0; --levels) {
    int length = 2;
    while (levels_for(items, length) > levels) ++length;
    items = nesting.emplace_back(Partition{items, divide_up(items, length)}).rows;
  }
  return nesting;
}

}  // namespace taketurns::collective
