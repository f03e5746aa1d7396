#pragma once

#include "base/range_set.h"
#include "wire/packet.h"

namespace taketurns {

/// Which packets of one direction have arrived, so that none is taken twice.
class ReplayWindow {
 public:
  PacketNumber number_of(const PacketHeader& header) const { return expand(header.number, kPacketNumberBits, next_); }
  /// One past the highest so far.
  PacketNumber next() const { return next_; }
  /// This is also true of packets that are too old to be remembered.
  bool has(PacketNumber number) const { return number < forgotten_below_ || seen_.overlaps(number, number + 1); }
  const std::vector<RangeSet::Range>& ranges() const { return seen_.ranges(); }

  void add(PacketNumber number) {
    seen_.insert(number, number + 1);
    next_ = std::max(next_, number + 1);
    if (ranges().size() < kMaxRanges) return;
    forgotten_below_ = ranges()[kMaxRanges / 4 - 1].end;
    seen_.drop_lowest(kMaxRanges / 4);
  }

 private:
  // Each batch on a slower path leaves a gap until it arrives. At 100 Gbit/s, 5 ms hold a thousand batches.
  static constexpr size_t kMaxRanges = 2048;

  RangeSet seen_;
  PacketNumber next_ = 0;
  PacketNumber forgotten_below_ = 0;
};

}  // namespace taketurns
