// A file travels in pieces, one to a message.
#pragma once

#include <array>
#include <memory>
#include <vector>

namespace taketurns::transfer {

/// The largest message. Both ends must agree on it.
inline constexpr size_t kPieceSize = 1 << 20;
/// This many pieces are enough to keep sending while the receiver syncs. Both ends must agree on it.
inline constexpr size_t kMaxUnacknowledgedPieces = 96;

/// Buffers of one piece each. The one freed last is used first, since it is likeliest to be in the cache.
class PiecePool {
 public:
  using Piece = std::array<std::byte, kPieceSize>;

  size_t in_use() const { return pieces_.size() - free_.size(); }
  Piece& take() {
    // The memory is not initialized, so that small messages touch only the pages that they need.
    if (free_.empty()) return *pieces_.emplace_back(std::make_unique_for_overwrite<Piece>());
    Piece& piece = *free_.back();
    free_.pop_back();
    return piece;
  }
  void give_back(Piece& piece) { free_.push_back(&piece); }

 private:
  std::vector<std::unique_ptr<Piece>> pieces_;
  std::vector<Piece*> free_;
};

}  // namespace taketurns::transfer
