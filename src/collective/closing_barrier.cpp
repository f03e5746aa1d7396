#include "collective/closing_barrier.h"

#include <bit>

namespace taketurns::collective {

ClosingBarrier::ClosingBarrier(int rank, int size, const Signature& call)
    : rank_(rank),
      size_(size),
      all_(std::bit_ceil<unsigned>(size) - 1),
      known_{.element = call.element, .stated_by = rank} {}

unsigned ClosingBarrier::distance_from(int peer) const {
  const auto distance = static_cast<unsigned>((rank_ - peer + size_) % size_);
  return std::has_single_bit(distance) ? distance : 0;
}

bool ClosingBarrier::take(int peer, const Token& token) {
  if (!awaits(peer) || !known_.element.goes_with(token.element)) return false;
  heard_ |= distance_from(peer);
  if (known_.element.name().empty()) {
    known_.element = token.element;
    known_.stated_by = token.stated_by;
  }
  return true;
}

std::optional<int> ClosingBarrier::next_to_tell() {
  if (told_ == all_ || (heard_ & told_) != told_) return std::nullopt;
  const unsigned distance = told_ + 1;
  told_ |= distance;
  return static_cast<int>((rank_ + distance) % size_);
}

}  // namespace taketurns::collective
