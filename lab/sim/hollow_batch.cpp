#include "sim/hollow_batch.h"

#include <cstring>

#include "sim/crypto.h"

namespace taketurns::sim {
namespace {

/// The hollow form is a series of these, each followed by its kept bytes.
struct Piece {
  uint16_t kept;
  uint16_t skipped;
};
static_assert(sizeof(Piece) == kHollowingOverhead && kMaxBatchBytes <= UINT16_MAX);

/// Nearly every piece is one packet's tag and the next one's header, and a copy of fixed size needs no call.
void copy(std::byte* to, const std::byte* from, size_t size) {
  size == kDataOverhead ? std::memcpy(to, from, kDataOverhead) : std::memmove(to, from, size);
}

}  // namespace

ByteSpan hollow_out(ByteSpan batch, size_t stride, std::byte* out) {
  std::byte* end = out;
  const std::byte* done = batch.data();
  const auto add_piece = [&](const std::byte* until, size_t skipped) {
    const Piece piece{static_cast<uint16_t>(until - done), static_cast<uint16_t>(skipped)};
    std::memcpy(end, &piece, sizeof piece);
    copy(end + sizeof piece, done, piece.kept);
    end += sizeof piece + piece.kept;
    done = until + skipped;
  };
  for (size_t start = 0; start < batch.size(); start += stride) {
    for (ByteSpan rest = batch.subspan(start, std::min(stride, batch.size() - start)); !rest.empty();) {
      const ByteSpan packet = first_packet(rest);
      if (packet.size() > kDataOverhead && is_hollow_packet(packet, packet.size() - kDataOverhead))
        add_piece(packet.data() + sizeof(DataHeader), packet.size() - kDataOverhead);
      rest = without_padding(rest.subspan(packet.size()));
    }
  }
  add_piece(batch.data() + batch.size(), 0);
  return {out, end};
}

void fill_in(ByteSpan hollow, std::byte* batch) {
  while (!hollow.empty()) {
    const auto piece = read_header<Piece>(hollow);
    copy(batch, hollow.data() + sizeof piece, piece.kept);
    batch += piece.kept + piece.skipped;
    hollow = hollow.subspan(sizeof piece + piece.kept);
  }
}

}  // namespace taketurns::sim
