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

/// Where a datagram is to seem to come from, and how it leaves.
struct Origin {
  const ReplySources::Host* source = nullptr;  ///< Without one, the kernel chooses.
  int routers = 0;                             ///< That it has crossed already, for a program that forwards.
  uint32_t interface = 0;                      ///< To leave by, with a source. Without one, the route decides.
  int dscp = 0;
};

/// What a msghdr points to.
class MessageParts {
 public:
  /// With a `segment` of zero the kernel sends one datagram.
  msghdr for_sending(int family, Origin origin, const Address& to, std::span<const iovec> pieces, size_t segment);
  msghdr for_receiving(std::span<std::byte> into);

 private:
  SocketAddress peer_;
  // For a segment size, a hop limit, a DSCP, a timestamp, a local address in each family, and an error.
  alignas(cmsghdr) char control_[3 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                 2 * CMSG_SPACE(sizeof(in6_pktinfo)) +
                                 CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))];
  iovec buffer_;
};

// What the kernel said of a message that was received.

Address peer_of(const msghdr& message);
/// Known only on a wildcard socket.
std::optional<ReplySources::Host> destination_of(msghdr& message);
/// Of the datagrams that were merged, if several were.
std::optional<size_t> stride_of(msghdr& message);
/// How many routers it crossed, if its sender began with kHopLimit.
int routers_of(msghdr& message);
/// Zero unless the socket asked for it.
int dscp_of(msghdr& message);
/// By the wall clock.
std::optional<Duration> stamp_of(msghdr& message);
/// Whether one from the error queue says that nothing listens at its peer.
bool is_refusal(msghdr& message, int family);

inline bool is_one_datagram(std::span<const iovec> pieces, size_t stride) {
  size_t length = 0;
  for (const iovec& piece : pieces) length += piece.iov_len;
  return length <= stride || stride == 0;
}

}  // namespace taketurns
