// What Python's socket module cannot tell of this host. Addresses are numeric, with the zone of a link-local one.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace taketurns::pytorch {

/// Returns the addresses of each interface that is up.
std::map<std::string, std::vector<std::string>> addresses_by_interface();
/// The near and far ends of each connection that this process has open to that port, on whatever host.
std::vector<std::pair<std::string, std::string>> connections_to_port(uint16_t port);

}  // namespace taketurns::pytorch
