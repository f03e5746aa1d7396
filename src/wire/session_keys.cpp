#include "wire/session_keys.h"

namespace taketurns {

size_t PacketKeys::seal_frames(SessionId session, PacketNumber number, ByteSpan frames, std::span<std::byte> out) {
  const PacketHeader header = packet_header(direction_, session, number);
  std::memcpy(out.data(), &header, sizeof header);
  cipher(number).seal(number, bytes_of(header), frames, &out[sizeof header]);
  return frames.size() + kControlOverhead;
}

std::optional<ByteSpan> PacketKeys::open_frames(PacketNumber number, ByteSpan packet, std::vector<std::byte>& buffer) {
  if (buffer.size() < packet.size()) buffer.resize(packet.size());
  if (packet.size() < kControlOverhead || !cipher(number).open(number, packet.first(sizeof(PacketHeader)),
                                                               packet.subspan(sizeof(PacketHeader)), buffer.data())) {
    return std::nullopt;
  }
  return std::span(buffer).first(packet.size() - kControlOverhead);
}

PacketKeys::Phase PacketKeys::derive(uint64_t phase) const {
  const std::array<uint64_t, 2> label = {direction_, phase};
  const Secret key = crypto_.authenticate(session_secret_, bytes_of(label));
  return {phase, crypto_.make_cipher(key)};
}

}  // namespace taketurns
