#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>

#include "taketurns/units.h"

namespace taketurns {

/// A histogram of how late something ran, to within a quarter. Plain data, so that processes can share it.
class Lateness {
 public:
  void add(Duration late) {
    const auto units = static_cast<uint64_t>(std::max<int64_t>(late / kUnit, 0));
    const int shift = std::max(static_cast<int>(std::bit_width(units)) - 3, 0);
    ++counts_[std::min<size_t>(4 * shift + (units >> shift), counts_.size() - 1)];
  }

  Lateness& operator+=(const Lateness& other) {
    std::transform(counts_.begin(), counts_.end(), other.counts_.begin(), counts_.begin(), std::plus<>());
    return *this;
  }

  uint64_t count() const { return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0}); }

  /// The value that `fraction` of the samples lie below. Zero if there are none.
  Duration quantile(double fraction) const {
    const double wanted = fraction * static_cast<double>(count());
    uint64_t seen = 0;
    size_t next = 0;
    while (next < counts_.size() && static_cast<double>(seen) < wanted) seen += counts_[next++];
    return kUnit * static_cast<int64_t>(next < 8 ? next : (next % 4 + 4) << (next / 4 - 1));
  }

 private:
  static constexpr Duration kUnit = std::chrono::microseconds(1);
  std::array<uint64_t, 96> counts_{};
};

}  // namespace taketurns
