#include "collective/closing_barrier.h"

#include <bit>
#include <random>

namespace taketurns::collective {
namespace {

/// A stream's name has room for 48 bits.
uint64_t draw_attempt() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, (uint64_t{1} << 48) - 1)(device);
}

}  // namespace

ClosingBarrier::ClosingBarrier(int rank, int size, const Signature& call)
    : rank_(rank),
      size_(size),
      all_(std::bit_ceil<unsigned>(size) - 1),
      known_{.element = call.element,
             .stated_by = rank,
             .attempt = call.kind == CallKind::join && rank == 0 ? draw_attempt() : 0} {}

unsigned ClosingBarrier::distance_from(int peer) const {
  const auto distance = static_cast<unsigned>((rank_ - peer + size_) % size_);
  return std::has_single_bit(distance) ? distance : 0;
}

bool ClosingBarrier::take(int peer, const Token& token) {
  const bool same_attempt = known_.attempt == token.attempt || known_.attempt == 0 || token.attempt == 0;
  if (!awaits(peer) || !same_attempt || !known_.element.goes_with(token.element)) return false;
  heard_ |= distance_from(peer);
  known_.attempt |= token.attempt;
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
