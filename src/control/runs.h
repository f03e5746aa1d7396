#pragma once

#include <algorithm>
#include <array>

#include "taketurns/units.h"

namespace taketurns {

/// Remembers the sizes of a job's runs. A run is what it queues between two long pauses, and a burst is one or more.
class Runs {
 public:
  /// Sizes are alike within this factor, since small messages come and go.
  static constexpr double kMaxGrowth = 1.1;

  void begin() { sizes_[++number_ % sizes_.size()] = {}; }
  void on_queued(Bytes size) { sizes_[number_ % sizes_.size()] += size; }

  /// Whether the present run may yet end within `most` bytes, as a recent one has.
  bool may_end_within(Bytes most) const {
    const Bytes& queued = sizes_[number_ % sizes_.size()];
    const auto fits = [&](const Bytes& size) { return &size != &queued && size <= most && queued < size * kMaxGrowth; };
    return std::ranges::any_of(sizes_, fits);
  }

 private:
  std::array<Bytes, 16> sizes_{};
  uint64_t number_ = 0;
};

}  // namespace taketurns
