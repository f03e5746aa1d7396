#pragma once

#include <optional>
#include <string>

#include "taketurns/address.h"
#include "taketurns/error.h"

namespace taketurns {

/// The text "HOST:PORT" or "[IPV6]:PORT", taken apart without any lookup. For an endpoint with several NICs, it
/// may list their numeric addresses with commas between them, and the first then stands for the endpoint.
struct HostAndPort {
  /// Throws Error(invalid_argument).
  explicit HostAndPort(std::string_view text);

  std::string host;
  uint16_t port = 0;
  std::optional<Address> address;  ///< This is set if the host is a numeric address.
  std::vector<Address> others;
};

Error unusable_address(std::string_view text, std::string_view cause);

/// A lookup was answered, and the name has no address. Any other failure may be an outage of the name server.
struct UnknownName : Error {
  explicit UnknownName(const Error& error) : Error(error) {}
};

}  // namespace taketurns
