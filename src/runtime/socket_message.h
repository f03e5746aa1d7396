// The arguments of sendmsg() and recvmsg() on a UDP socket, with their control messages.
#pragma once

#include <sys/socket.h>
#include <sys/uio.h>
// This needs timespec, and does not include it.
#include <linux/errqueue.h>

#include <optional>
#include <span>

#include "runtime/reply_sources.h"
#include "runtime/socket_address.h"
#include "taketurns/units.h"

namespace taketurns {

/// Every datagram starts with this TTL or hop limit, whatever the host's default, so that receivers can count routers.
inline constexpr int kHopLimit = 64;

/// Where a datagram is to seem to come from.
struct Origin {
  const ReplySources::Host* source = nullptr;  ///< Without one, the kernel chooses.
  int routers = 0;                             ///< That it has crossed already, for a program that forwards.
};

/// What a msghdr points to.
class MessageParts {
 public:
  /// With a `segment` of zero the kernel sends one datagram.
  msghdr for_sending(int family, Origin origin, const Address& to, std::span<const iovec> pieces, size_t segment);
  msghdr for_receiving(std::span<std::byte> into);

 private:
  SocketAddress peer_;
  // For a segment size, a hop limit, a timestamp, a local address in each family, and an error.
  alignas(cmsghdr) char control_[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                 2 * CMSG_SPACE(sizeof(in6_pktinfo)) +
                                 CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))];
  iovec room_;
};

// What the kernel said of a message that was received.

Address peer_of(const msghdr& message);
/// Known only on a wildcard socket.
std::optional<ReplySources::Host> destination_of(msghdr& message);
/// Of the datagrams that were merged, if several were.
std::optional<size_t> stride_of(msghdr& message);
/// How many routers it crossed, if its sender began with a usual hop limit.
int routers_of(msghdr& message);
/// By the wall clock.
std::optional<Duration> stamp_of(msghdr& message);
/// Whether one from the error queue says that nothing listens at its peer.
bool is_refusal(msghdr& message, int family);

}  // namespace taketurns
