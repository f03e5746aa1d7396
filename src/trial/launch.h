// Which hosts take part in a trial, and which of them this one is.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "taketurns/address.h"

namespace taketurns::trial {

struct Launch {
  std::vector<std::string> hosts;  ///< All of them, or only the first.
  int count = 0;
  std::optional<int> rank;                ///< If only the first is listed, the others need none.
  int task = 0;                           ///< A launcher's number for it, which orders the ring.
  std::optional<Address> public_address;  ///< This host's, if it states one.
  bool has_launcher = false;              ///< One command has started all the hosts, and merges their output.

  bool lists_all() const { return std::ssize(hosts) == count; }
};

/// Fills in what the command line has left out, from the launcher's variables and from this host's addresses. Throws
/// Error(invalid_argument).
Launch complete(Launch given);

/// The place of this host's address in a whole list, if that is known and is not its rank.
std::optional<int> other_own_place(const Launch& launch);

/// The text that Address::resolve() reads.
std::string with_port(const std::string& host, uint16_t port);

}  // namespace taketurns::trial
