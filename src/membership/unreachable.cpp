#include "membership/unreachable.h"

#include <fmt/format.h>

#include "base/wildcard.h"

namespace taketurns::collective {

std::string likely_cause(const Address& own, const Address& peer, const std::optional<Address>& heard_from,
                         bool refused) {
  if (heard_from && heard_from->host != peer.host)
    return fmt::format("its own packets come from {}, so it is behind NAT or is listed at the wrong address",
                       to_string(*heard_from));
  if (heard_from) return "its own packets arrive, so a firewall may block UDP to its port";
  if (own.is_ipv4() != peer.is_ipv4()) return "one address is IPv4 and the other IPv6";
  if (is_loopback(own) || is_loopback(peer))
    return "a loopback address reaches only its own machine or container; if they share one, UDP may be blocked or the "
           "keys differ";
  if (refused) return "its UDP port is closed, or a firewall rejects it";
  return "a firewall may block UDP between them, one may be behind NAT, or their keys may differ";
}

}  // namespace taketurns::collective
