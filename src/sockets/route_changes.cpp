#include "sockets/route_changes.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <cerrno>

#include "sockets/netlink.h"

namespace taketurns {
namespace {

constexpr Duration kReadInterval = std::chrono::milliseconds(50);

}  // namespace

// Where netlink is forbidden, routes cannot be asked about either, so there is nothing to go stale.
RouteChanges::RouteChanges() : notices_(open_netlink_socket()) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                                        RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1)};
  if (bind(notices_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) != 0) read_again_ = kNever;
}

bool RouteChanges::take(Time now) {
  if (now < read_again_) return false;
  read_again_ = now + kReadInterval;
  bool has_changed = std::exchange(repeats_, false);
  // ENOBUFS stands for notices that did not fit.
  while (recv(notices_.get(), nullptr, 0, MSG_TRUNC) >= 0 || errno == ENOBUFS) has_changed = true;
  return has_changed;
}

}  // namespace taketurns
