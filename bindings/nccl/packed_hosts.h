// A host's further addresses, in the few bytes that a handle can spare. They resemble each other, so each is a mask of
// the bytes in which it differs from the one before, and then those bytes. An empty mask ends the list.
#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "taketurns/address.h"

namespace taketurns::nccl {

/// Writes those of `others` that fit into `room`, and returns their size.
inline size_t pack_hosts(Address last, std::span<const Address> others, std::span<std::byte> room) {
  const size_t whole_room = room.size();
  for (const Address& other : others) {
    std::vector<std::byte> entry(2);
    for (size_t place = 0; place < other.host.size(); ++place) {
      if (other.host[place] == last.host[place]) continue;
      entry[place / 8] |= std::byte{1} << place % 8;
      entry.push_back(std::byte{other.host[place]});
    }
    if (other.host == last.host || entry.size() > room.size()) continue;
    std::ranges::copy(entry, room.begin());
    room = room.subspan(entry.size());
    last = other;
  }
  return whole_room - room.size();
}

/// Gives them all the port of `last`.
inline std::vector<Address> unpack_hosts(Address last, std::span<const std::byte> bytes) {
  std::vector<Address> others;
  for (auto next = bytes.begin(); bytes.end() - next > 2; others.push_back({last.host, last.port})) {
    const unsigned mask = to_integer<unsigned>(next[0]) | to_integer<unsigned>(next[1]) << 8;
    next += 2;
    if (mask == 0 || std::popcount(mask) > bytes.end() - next) break;
    for (size_t place = 0; place < last.host.size(); ++place) {
      if ((mask >> place & 1) != 0) last.host[place] = to_integer<uint8_t>(*next++);
    }
  }
  return others;
}

}  // namespace taketurns::nccl
