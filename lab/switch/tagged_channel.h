// Authenticates the datagrams that one process of a run sends to other machines.
#pragma once

#include <optional>
#include <vector>

#include "platform/platform.h"
#include "taketurns/key.h"
#include "wire/replay_window.h"

namespace taketurns {

/// One end of a channel with one sender. A datagram is its contents, the packet cipher's tag and a number.
/// The contents hold no secret, but the cipher encrypts bulk data several times faster than it only authenticates it.
class TaggedChannel {
 public:
  static constexpr size_t kOverhead = sizeof(uint64_t) + kTagSize;

  /// Contents are encrypted after their first `readable_size` bytes.
  TaggedChannel(const Key& key, size_t readable_size);

  /// Writes the datagram into `buffer`. The number is the cipher's nonce, so it must never repeat under one key.
  ByteSpan tag(uint64_t number, ByteSpan contents, std::vector<std::byte>& buffer);
  /// Writes the contents into `buffer`. Returns nothing if the datagram is forged, has been accepted before, or is
  /// numbered below `lowest`.
  std::optional<ByteSpan> accept(ByteSpan datagram, std::vector<std::byte>& buffer, uint64_t lowest = 0);

 private:
  size_t readable_size_;
  std::unique_ptr<Cipher> cipher_;
  ReplayWindow accepted_;
};

}  // namespace taketurns
