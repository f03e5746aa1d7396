// How the core names an endpoint's NICs, and the ways from them to a peer.
#pragma once

#include <algorithm>
#include <bitset>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "taketurns/address.h"
#include "taketurns/statistics.h"

namespace taketurns {

/// A NIC's place in the list that its endpoint was given.
using NicIndex = uint8_t;
using NicSet = std::bitset<kMaxNics>;
/// Leaves the choice to the host. An endpoint that was given no list has no other NIC.
inline constexpr NicIndex kAnyNic = UINT8_MAX;

/// A peer's address, with the NIC of this host by which packets go there, or came from there.
struct Rail : Address {
  Rail() = default;
  Rail(const Address& peer, NicIndex by = kAnyNic) : Address(peer), nic(by) {}  // NOLINT(*-explicit-*)

  const Address& peer() const { return *this; }
  bool is(const Rail& other) const { return nic == other.nic && peer() == other.peer(); }

  NicIndex nic = kAnyNic;
};

/// A rail as a socket of another kind needs it. Without a name, the route chooses the interface.
struct NamedRail {
  Address peer;
  std::string interface;

  auto operator<=>(const NamedRail&) const = default;
};

/// What the host's routes say of a rail. The better ones come later.
enum class Reach : uint8_t {
  none,
  indirect,  ///< The NIC has a route to the address, but another has a more specific one.
  standby,   ///< A plan says this of a direct rail that it needs only if the chosen ones do not work.
  direct,
};

/// An address of an endpoint, with the index that its NIC has in that endpoint.
struct NicAddress {
  NicIndex nic = 0;
  Address address;

  bool operator==(const NicAddress&) const = default;
};
/// Of one NIC's addresses, the preferred one comes first. Those are in the order of fastest_first().
using AddressList = std::vector<NicAddress>;

/// What the host says of one of an endpoint's NICs.
struct NicStatus {
  std::string name;
  NicState state = NicState::missing;
  std::vector<Address> addresses;  ///< Those that peers should use, or the last that it had. The best comes first.
  Rate rate;                       ///< Zero if it states none.
};

inline std::vector<NicIndex> fastest_first(std::span<const NicStatus> nics) {
  std::vector<NicIndex> order(nics.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](NicIndex nic) { return nics[nic].rate; });
  return order;
}

}  // namespace taketurns
