#pragma once

#include "platform/platform.h"

namespace taketurns {

struct PlannedRail {
  Rail rail;
  Reach reach = Reach::none;  ///< Direct rails share the data. The others are spares, for when none of those works.
};

/// No plan has more rails.
inline constexpr size_t kMaxPlannedRails = 96;

/// Pairs this endpoint's NICs with the addresses of a peer, which is dialled at `dialled`, by what the routes say.
/// Direct rails come first, and neighbours in the list differ at both ends where they can. If the spares are too many,
/// each `turn` has the next of them.
std::vector<PlannedRail> plan_rails(Network& network, const Address& dialled, AddressList addresses, size_t turn = 0);

/// Leaves out each rail whose NIC and address both have an earlier one.
std::vector<NamedRail> covering_rails(const Network& network, const std::vector<Rail>& rails);

}  // namespace taketurns
