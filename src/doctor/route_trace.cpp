#include "doctor/route_trace.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <set>

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxHops = 8;
constexpr int kPortsPerHop = 32;
constexpr Duration kProbeInterval = 1ms;
constexpr Duration kIcmpTimeout = 50ms;  // A switch makes its ICMP messages in software.

/// Returns the router that has reported this socket's packet expired.
std::optional<Address> expired_at(const UdpSocket& socket) {
  MessageParts parts;
  msghdr message = parts.for_receiving({});
  if (recvmsg(socket.descriptor(), &message, MSG_ERRQUEUE) < 0) return std::nullopt;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    const std::pair kind(header->cmsg_level, header->cmsg_type);
    if (kind != std::pair<int, int>(SOL_IP, IP_RECVERR) && kind != std::pair<int, int>(SOL_IPV6, IPV6_RECVERR))
      continue;
    auto* error = reinterpret_cast<sock_extended_err*>(CMSG_DATA(header));
    if ((error->ee_origin == SO_EE_ORIGIN_ICMP && error->ee_type == ICMP_TIME_EXCEEDED) ||
        (error->ee_origin == SO_EE_ORIGIN_ICMP6 && error->ee_type == ICMP6_TIME_EXCEEDED)) {
      return to_address(SO_EE_OFFENDER(error));
    }
  }
  return std::nullopt;
}

// Each probe has a socket of its own, so a late answer cannot be counted at another distance.
Hop trace_hop(Conversation& conversation, const PortRange& ports, int hop_limit, Duration round_trip) {
  Link& link = conversation.link();
  UdpSocket::Options options;
  options.ports = ports;
  std::vector<UdpSocket> sockets;
  while (std::ssize(sockets) < kPortsPerHop) {
    try {
      sockets.emplace_back(link.network().socket().address().with_port(0), options);
    } catch (const Error&) {
      break;  // The range has no more ports.
    }
    UdpSocket& socket = sockets.back();
    socket.on_refusal([](const Address&) {});  // This makes the kernel queue ICMP errors.
    setsockopt(socket.descriptor(), SOL_IP, IP_TTL, &hop_limit, sizeof hop_limit);
    setsockopt(socket.descriptor(), SOL_IPV6, IPV6_UNICAST_HOPS, &hop_limit, sizeof hop_limit);
    const std::array<std::byte, 1> payload{};
    socket.send(link.peer(), payload, payload.size(), {link.interface()});
    conversation.wait(now() + kProbeInterval);
  }
  conversation.wait(now() + round_trip + kIcmpTimeout);

  Hop hop;
  std::set<Address> routers;
  for (const UdpSocket& socket : sockets) {
    if (const std::optional<Address> router = expired_at(socket)) {
      ++hop.answers;
      routers.insert(*router);
    }
  }
  hop.routers = static_cast<int>(routers.size());
  return hop;
}

}  // namespace

std::vector<Hop> trace_routes(Conversation& conversation, const PortRange& ports, int routers, Duration round_trip) {
  std::vector<Hop> hops;
  for (int hop_limit = 1; hop_limit <= std::min(routers, kMaxHops); ++hop_limit) {
    hops.push_back(trace_hop(conversation, ports, hop_limit, round_trip));
  }
  return hops;
}

}  // namespace taketurns::doctor
