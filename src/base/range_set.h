#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ensure.h"

namespace taketurns {

/// A set of numbers, held as sorted ranges that do not touch.
class RangeSet {
 public:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  const std::vector<Range>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  void drop_lowest(std::ptrdiff_t count = 1) { ranges_.erase(ranges_.begin(), ranges_.begin() + count); }

  bool overlaps(uint64_t begin, uint64_t end) const {
    if (empty() || begin >= ranges_.back().end) return false;
    return std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& range) {
             return range.end <= begin;
           })->begin < end;
  }

  void insert(uint64_t begin, uint64_t end) {
    if (!empty() && begin == ranges_.back().end) {
      ranges_.back().end = end;
      return;
    }
    const auto first =
        std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& range) { return range.end < begin; });
    auto last = first;
    for (; last != ranges_.end() && last->begin <= end; ++last) {
      begin = std::min(begin, last->begin);
      end = std::max(end, last->end);
    }
    if (first == last) return void(ranges_.insert(first, {begin, end}));
    *first = {begin, end};
    ranges_.erase(first + 1, last);
  }

  /// The numbers must all lie in one range.
  void erase(uint64_t begin, uint64_t end) {
    const auto range = std::ranges::upper_bound(ranges_, begin, {}, &Range::end);
    ensure(range != ranges_.end() && range->begin <= begin && end <= range->end, "the numbers to erase are in the set");
    if (range->begin < begin && end < range->end) {
      const auto lower = ranges_.insert(range, {range->begin, begin});
      (lower + 1)->begin = end;
    } else if (range->begin < begin) {
      range->end = begin;
    } else if (end < range->end) {
      range->begin = end;
    } else {
      ranges_.erase(range);
    }
  }

 private:
  std::vector<Range> ranges_;
};

}  // namespace taketurns
