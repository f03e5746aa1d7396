// Explains why a rank has never answered.
#pragma once

#include <optional>
#include <string>

#include "taketurns/address.h"

namespace taketurns::collective {

/// `heard_from` is where the peer's own packets came from, if any did. `refused` is whether its port seems closed.
std::string likely_cause(const Address& own, const Address& peer, const std::optional<Address>& heard_from,
                         bool refused);

}  // namespace taketurns::collective
