#include "sockets/socket_message.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "platform/platform.h"

namespace taketurns {
namespace {

template <typename Value>
void append_control(msghdr& message, int level, int type, const Value& value) {
  auto* header = reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  *header = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

template <typename Value>
std::optional<Value> find_control(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(header), sizeof value);
    return value;
  }
  return std::nullopt;
}

// A firewall's `reject` sends the same error as a closed port, but from its own address.
template <typename Sender>
bool is_refusal_by_peer(msghdr& message, int level, int type) {
  struct Report {
    sock_extended_err error;
    Sender offender;  // Where SO_EE_OFFENDER points.
  };
  const auto report = find_control<Report>(message, level, type);
  return report && report->error.ee_errno == ECONNREFUSED &&
         to_address(reinterpret_cast<const sockaddr*>(&report->offender)).host == peer_of(message).host;
}

void append_source(msghdr& message, int family, const ReplySources::Host& source, uint32_t interface) {
  if (family == AF_INET) {
    in_pktinfo info{.ipi_ifindex = static_cast<int>(interface)};
    std::memcpy(&info.ipi_spec_dst, &source[source.size() - sizeof(in_addr)], sizeof(in_addr));
    append_control(message, SOL_IP, IP_PKTINFO, info);
  } else {  // The kernel takes a mapped IPv4 address here too.
    in6_pktinfo info{.ipi6_ifindex = interface};
    std::memcpy(&info.ipi6_addr, source.data(), source.size());
    append_control(message, SOL_IPV6, IPV6_PKTINFO, info);
  }
}

}  // namespace

msghdr MessageParts::for_sending(int family, Origin origin, const Address& to, std::span<const iovec> pieces,
                                 size_t segment) {
  peer_ = SocketAddress(to, family);
  std::memset(control_, 0, sizeof control_);
  msghdr message{.msg_name = peer_.get(),
                 .msg_namelen = peer_.length,
                 .msg_iov = const_cast<iovec*>(pieces.data()),
                 .msg_iovlen = pieces.size(),
                 .msg_control = control_};
  if (segment != 0) append_control(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(segment));
  if (origin.source != nullptr) append_source(message, family, *origin.source, origin.interface);
  if (const int traffic_class = origin.dscp << 2; traffic_class != 0) {
    to.is_ipv4() ? append_control(message, SOL_IP, IP_TOS, traffic_class)
                 : append_control(message, SOL_IPV6, IPV6_TCLASS, traffic_class);
  }
  if (origin.routers > 0) {
    const int limit = std::max(kHopLimit - origin.routers, 1);
    to.is_ipv4() ? append_control(message, SOL_IP, IP_TTL, limit)
                 : append_control(message, SOL_IPV6, IPV6_HOPLIMIT, limit);
  }
  return message;
}

msghdr MessageParts::for_receiving(std::span<std::byte> into) {
  buffer_ = {into.data(), into.size()};
  return {.msg_name = peer_.get(),
          .msg_namelen = peer_.length,
          .msg_iov = &buffer_,
          .msg_iovlen = 1,
          .msg_control = control_,
          .msg_controllen = sizeof control_};
}

Address peer_of(const msghdr& message) { return to_address(static_cast<const sockaddr*>(message.msg_name)); }

std::optional<ReplySources::Host> destination_of(msghdr& message) {
  if (const auto info = find_control<in_pktinfo>(message, SOL_IP, IP_PKTINFO)) {
    return Address::ipv4(ntohl(info->ipi_spec_dst.s_addr), 0).host;
  }
  const auto info = find_control<in6_pktinfo>(message, SOL_IPV6, IPV6_PKTINFO);
  return info ? std::optional(std::to_array(info->ipi6_addr.s6_addr)) : std::nullopt;
}

std::optional<size_t> stride_of(msghdr& message) {
  const int stride = find_control<int>(message, SOL_UDP, UDP_GRO).value_or(0);
  return stride > 0 ? std::optional<size_t>(stride) : std::nullopt;
}

int routers_of(msghdr& message) {
  std::optional<int> left = find_control<int>(message, SOL_IP, IP_TTL);
  if (!left) left = find_control<int>(message, SOL_IPV6, IPV6_HOPLIMIT);
  return left ? std::max(kHopLimit - *left, 0) : 0;
}

int dscp_of(msghdr& message) {
  if (const auto type_of_service = find_control<uint8_t>(message, SOL_IP, IP_TOS)) return *type_of_service >> 2;
  return find_control<int>(message, SOL_IPV6, IPV6_TCLASS).value_or(0) >> 2;
}

std::optional<Duration> stamp_of(msghdr& message) {
  const auto stamp = find_control<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!stamp) return std::nullopt;
  return std::chrono::seconds(stamp->tv_sec) + Duration(stamp->tv_nsec);
}

bool is_refusal(msghdr& message, int family) {
  return family == AF_INET ? is_refusal_by_peer<sockaddr_in>(message, SOL_IP, IP_RECVERR)
                           : is_refusal_by_peer<sockaddr_in6>(message, SOL_IPV6, IPV6_RECVERR);
}

}  // namespace taketurns
