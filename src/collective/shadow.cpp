#include "collective/shadow.h"

#include <algorithm>
#include <cstring>

namespace taketurns::collective {
namespace {

/// Copying so much takes a few milliseconds.
constexpr size_t kSlice = 4 << 20;

uintptr_t address_of(const std::byte* place) { return reinterpret_cast<uintptr_t>(place); }

}  // namespace

Shadow::Shadow(const std::vector<Input>& parts) {
  for (const Input& part : parts) ranges_.push_back({address_of(part.data()), address_of(part.data()) + part.size()});
  Footprint::merge(ranges_);
}

bool Shadow::fill() {
  for (size_t left = kSlice; left > 0 && whole_ < ranges_.size();) {
    const auto [begin, end] = ranges_[whole_];
    if (copied_ == 0) copies_.push_back(std::make_unique_for_overwrite<std::byte[]>(end - begin));
    const size_t size = std::min(left, end - begin - copied_);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is that of one of the parts.
    std::memcpy(&copies_.back()[copied_], reinterpret_cast<const std::byte*>(begin + copied_), size);
    left -= size;
    copied_ = (copied_ + size) % (end - begin);
    whole_ += copied_ == 0 ? 1 : 0;
  }
  return whole_ == ranges_.size();
}

std::byte* Shadow::place_of(const std::byte* original) const {
  const auto range = std::ranges::upper_bound(ranges_, address_of(original), {}, &Footprint::Range::end);
  return &copies_[range - ranges_.begin()][address_of(original) - range->begin];
}

void Shadow::copy_back(Output part) const { std::memcpy(part.data(), place_of(part.data()), part.size()); }

void Shadow::copy_from(const Shadow& other, Input part) const {
  std::memcpy(place_of(part.data()), other.place_of(part.data()), part.size());
}

}  // namespace taketurns::collective
