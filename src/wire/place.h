#pragma once

#include "taketurns/stream.h"

namespace taketurns {

/// The fingerprint of the last `length` bytes before a place.
struct Tail {
  uint64_t length = 0;
  uint64_t fingerprint = 0;

  static void fields(auto& self, auto& codec) { codec(self.length, self.fingerprint); }
};

/// A cursor as the two ends compare it. If its digest is a CRC, which checksums in the data can cancel, it also has a
/// fingerprint of the bytes since the upgrade. Applications never see that, so their saved cursors stay valid.
struct Place : Cursor {
  Tail tail;

  uint64_t tail_start() const { return bytes - tail.length; }
  /// For two places at the same byte. Tails that start at different bytes say nothing of each other.
  bool has_other_bytes_than(const Place& other) const {
    return digest != other.digest || (tail.length == other.tail.length && tail.fingerprint != other.tail.fingerprint);
  }
  bool matches(const Place& other) const { return *this == other && !has_other_bytes_than(other); }

  template <class Self>
  static void fields(Self& self, auto& codec) {
    codec(static_cast<std::conditional_t<std::is_const_v<Self>, const Cursor&, Cursor&>>(self), self.tail);
    codec.require(self.tail.length <= self.bytes);
  }
};

}  // namespace taketurns
