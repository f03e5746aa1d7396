#include "sockets/route.h"

#include <linux/ethtool.h>
#include <linux/netconf.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "os/descriptor.h"
#include "sockets/host_interfaces.h"
#include "sockets/netlink.h"
#include "sockets/socket_address.h"

namespace taketurns {
namespace {

uint8_t family_of(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

ByteSpan octets_of(const Address& address) {
  return std::as_bytes(std::span(address.host)).last(address.is_ipv4() ? sizeof(in_addr) : sizeof(in6_addr));
}

std::optional<NetlinkMessage> ask_link(InterfaceIndex index) {
  NetlinkMessage question(ifinfomsg{.ifi_index = static_cast<int>(index)});
  question.add(IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  return question.ask(RTM_GETLINK);
}

/// With RTM_F_FIB_MATCH the answer is the table's entry, and otherwise the hop that a packet would take.
std::optional<NetlinkMessage> ask_route(const Address& peer, const Address& from, InterfaceIndex by, unsigned flags) {
  NetlinkMessage question(rtmsg{.rtm_family = family_of(peer), .rtm_flags = flags});
  question.add(RTA_DST, octets_of(peer));
  if (!is_wildcard(from) && from.is_ipv4() == peer.is_ipv4()) question.add(RTA_SRC, octets_of(from));
  if (by != 0 || peer.zone != 0) question.add(RTA_OIF, by != 0 ? by : peer.zone);
  return question.ask(RTM_GETROUTE);
}

int32_t reverse_path_filter_of(uint32_t index) {
  struct alignas(NLMSG_ALIGNTO) Header {
    netconfmsg message{.ncm_family = AF_INET};
  };
  NetlinkMessage question(Header{});
  question.add(NETCONFA_IFINDEX, index);
  const std::optional<NetlinkMessage> answer = question.ask(RTM_GETNETCONF);
  return answer ? value_in<int32_t>(answer->find(NETCONFA_RP_FILTER)).value_or(0) : 0;
}

// Asked by ioctl, since /sys shows the network namespace that mounted it, which may not be ours.
Rate stated_rate_of(InterfaceIndex index) {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_cmd link{.cmd = ETHTOOL_GSET};
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&link);
  if (if_indextoname(index, request.ifr_name) == nullptr || ioctl(socket.get(), SIOCETHTOOL, &request) != 0) {
    return kUnknownNicRate;
  }
  const uint32_t megabits = ethtool_cmd_speed(&link);
  const bool known = megabits != 0 && megabits != static_cast<uint32_t>(SPEED_UNKNOWN);
  return known ? Rate::bits_per_second(megabits * 1e6) : kUnknownNicRate;
}

}  // namespace

// Only hardware is believed. Software devices state a fixed rate (veth, tun), a sum that one peer may not get (bond),
// or the rate of the device beneath, which may be any of these.
Rate nic_rate_of(InterfaceIndex index) {
  constexpr int kMaxDepth = 8;
  for (int depth = 0; depth < kMaxDepth; ++depth) {
    const std::optional<NetlinkMessage> link = ask_link(index);
    if (!link) break;
    const ByteSpan info = link->find(IFLA_LINKINFO).value_or(ByteSpan());
    const std::string kind = text_in(find_attribute(info, IFLA_INFO_KIND));
    if (kind.empty() || kind == "ipoib" || kind == "dsa") return stated_rate_of(index);

    // A veth's link is its other end. A lower device in another namespace, as in a container, cannot be asked.
    if (kind == "veth" || link->find(IFLA_LINK_NETNSID)) break;
    const ByteSpan data = find_attribute(info, IFLA_INFO_DATA).value_or(ByteSpan());
    index =
        value_in<uint32_t>(kind == "vxlan" ? find_attribute(data, IFLA_VXLAN_LINK) : link->find(IFLA_LINK)).value_or(0);
  }
  return kUnknownNicRate;
}

std::optional<HostRoute> find_route(const Address& peer, const Address& from, InterfaceIndex by) {
  const SocketAddress target(peer);
  const Descriptor probe(socket(target.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (by != 0) setsockopt(probe.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &by, sizeof by);
  if (!is_wildcard(from)) {
    const SocketAddress source(from.with_port(0));
    if (bind(probe.get(), source.get(), source.length) != 0) return std::nullopt;
  }
  int mtu = 0;
  socklen_t length = sizeof mtu;
  const auto [level, option] = peer.is_ipv4() ? std::pair(SOL_IP, IP_MTU) : std::pair(SOL_IPV6, IPV6_MTU);
  if (connect(probe.get(), target.get(), target.length) != 0 ||
      getsockopt(probe.get(), level, option, &mtu, &length) != 0) {
    return std::nullopt;
  }
  return HostRoute{.source = local_address(probe.get()).with_port(0), .mtu = Bytes(std::min(mtu, 65'535))};
}

InterfaceIndex interface_at(const Address& local) {
  if (local.zone != 0) return local.zone;
  const std::optional<std::vector<ListedInterface>> all = list_interfaces();
  return all ? interface_at(local, *all) : 0;
}

bool is_on_this_host(const Address& address) {
  const std::optional<NetlinkMessage> route = ask_route(address, Address(), 0, 0);
  return route && route->header<rtmsg>().rtm_type == RTN_LOCAL;
}

Rate nic_rate_at(const Address& local) { return nic_rate_of(interface_at(local)); }

bool must_name_interface(const Address& peer, const Address& from, InterfaceIndex own) {
  const std::optional<NetlinkMessage> usual = ask_route(peer, from, 0, RTM_F_FIB_MATCH);
  if (!usual || usual->header<rtmsg>().rtm_type != RTN_UNICAST || value_in<uint32_t>(usual->find(RTA_OIF)) == own) {
    return false;
  }
  const std::optional<NetlinkMessage> by_own = ask_route(peer, from, own, RTM_F_FIB_MATCH);
  return by_own && value_in<uint32_t>(by_own->find(RTA_OIF)).value_or(own) == own &&
         by_own->header<rtmsg>().rtm_dst_len >= usual->header<rtmsg>().rtm_dst_len && !is_filtered(peer, from, own);
}

bool is_filtered(const Address& peer, const Address& from, InterfaceIndex own) {
  constexpr int32_t kStrict = 1;
  const std::optional<NetlinkMessage> usual = peer.is_ipv4() ? ask_route(peer, from, 0, RTM_F_FIB_MATCH) : std::nullopt;
  return usual && usual->header<rtmsg>().rtm_type == RTN_UNICAST &&
         value_in<uint32_t>(usual->find(RTA_OIF)).value_or(own) != own &&
         std::max(reverse_path_filter_of(own), reverse_path_filter_of(NETCONFA_IFINDEX_ALL)) == kStrict;
}

// A host may have a table of routes for each source address, so the best route is asked for without one.
Reach reach_by(const Address& peer, const Address& from, InterfaceIndex own) {
  const std::optional<NetlinkMessage> by_own = ask_route(peer, from, own, RTM_F_FIB_MATCH);
  if (!by_own || by_own->header<rtmsg>().rtm_type != RTN_UNICAST ||
      value_in<uint32_t>(by_own->find(RTA_OIF)).value_or(own) != own) {
    return Reach::none;
  }
  const auto best = is_link_local(peer) ? std::nullopt : ask_route(peer, Address(), 0, RTM_F_FIB_MATCH);
  if (best && best->header<rtmsg>().rtm_type == RTN_LOCAL) return Reach::none;
  return best && best->header<rtmsg>().rtm_dst_len > by_own->header<rtmsg>().rtm_dst_len ? Reach::indirect
                                                                                         : Reach::direct;
}

InterfaceIndex egress_interface(const Address& peer, const Address& from) {
  const InterfaceIndex own = interface_at(from);
  return must_name_interface(peer, from, own) ? own : routed_interface(peer, from);
}

InterfaceIndex routed_interface(const Address& peer, const Address& from) {
  const std::optional<NetlinkMessage> route = ask_route(peer, from, 0, 0);
  return route ? value_in<uint32_t>(route->find(RTA_OIF)).value_or(0) : 0;
}

NextHop next_hop_toward(const Address& peer, const Address& from, InterfaceIndex by) {
  const std::optional<NetlinkMessage> route = ask_route(peer, from, by, 0);
  if (!route) return NextHop::known;
  const InterfaceIndex index = value_in<uint32_t>(route->find(RTA_OIF)).value_or(0);
  const std::optional<NetlinkMessage> link = ask_link(index);
  if (!link || (link->header<ifinfomsg>().ifi_flags & (IFF_NOARP | IFF_LOOPBACK | IFF_POINTOPOINT)) != 0 ||
      route->find(RTA_VIA)) {
    return NextHop::known;
  }
  const std::optional<ByteSpan> gateway = route->find(RTA_GATEWAY);
  NetlinkMessage question(ndmsg{.ndm_family = family_of(peer), .ndm_ifindex = static_cast<int>(index)});
  question.add(NDA_DST, gateway.value_or(octets_of(peer)));
  const std::optional<NetlinkMessage> entry = question.ask(RTM_GETNEIGH);
  const uint16_t state = entry ? entry->header<ndmsg>().ndm_state : NUD_NONE;
  if (state == NUD_INCOMPLETE) return NextHop::searching;
  // A route with several gateways may have sent every packet to another one, so a missing entry means nothing.
  return (state == NUD_NONE && !gateway) || state == NUD_FAILED ? NextHop::unknown : NextHop::known;
}

}  // namespace taketurns
