// The arguments of sendmsg() and recvmsg() on a UDP socket, with their control messages.
#pragma once

#include <sys/socket.h>
#include <sys/uio.h>
// This needs timespec, and does not include it.
#include <linux/errqueue.h>

#include <optional>
#include <span>

#include "sockets/reply_sources.h"
#include "sockets/socket_address.h"
#include "taketurns/units.h"

namespace taketurns {

/// The source address and IP header fields of an outgoing datagram.
struct Origin {
  const ReplySources::Host* source = nullptr;  ///< Without one, the kernel chooses.
  int routers = 0;                             ///< A program that forwards sets the number already crossed.
  uint32_t interface = 0;  ///< The outgoing interface, which needs a `source`. With zero, the route decides.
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
  // This holds a segment size, a hop limit, a DSCP, a timestamp, a local address of each family, and an error.
  alignas(cmsghdr) char control_[3 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                 2 * CMSG_SPACE(sizeof(in6_pktinfo)) +
                                 CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))];
  iovec buffer_;
};

// These read what the kernel reported about a received message.

Address peer_of(const msghdr& message);
/// Returns the local address that it was sent to, which only a wildcard socket reports.
std::optional<ReplySources::Host> destination_of(msghdr& message);
/// Returns the size of the datagrams that GRO merged, if it merged any.
std::optional<size_t> stride_of(msghdr& message);
/// How many routers it crossed, if its sender began with kHopLimit.
int routers_of(msghdr& message);
/// Zero unless the socket asked for it.
int dscp_of(msghdr& message);
/// Returns the receive timestamp, which is on the wall clock.
std::optional<Duration> stamp_of(msghdr& message);
/// Whether a message from the error queue says that the peer's port is closed.
bool is_refusal(msghdr& message, int family);

inline bool is_one_datagram(std::span<const iovec> pieces, size_t stride) {
  size_t length = 0;
  for (const iovec& piece : pieces) length += piece.iov_len;
  return length <= stride || stride == 0;
}

}  // namespace taketurns
