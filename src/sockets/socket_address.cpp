#include "sockets/socket_address.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <set>

#include "base/host_and_port.h"
#include "base/text.h"
#include "os/descriptor.h"
#include "sockets/host_interfaces.h"

namespace taketurns {

SocketAddress::SocketAddress(const Address& address, int family) {
  if (family == AF_INET && address.is_ipv4()) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.host[address.host.size() - sizeof(in_addr)], sizeof(in_addr));
    std::memcpy(&storage, &ipv4, sizeof ipv4);
    length = sizeof ipv4;
    return;
  }
  storage.sin6_family = AF_INET6;
  storage.sin6_port = htons(address.port);
  storage.sin6_scope_id = address.zone;
  std::memcpy(&storage.sin6_addr, address.host.data(), address.host.size());
}

Address to_address(const sockaddr* address) {
  sockaddr_in ipv4;
  std::memcpy(&ipv4, address, sizeof ipv4);
  if (ipv4.sin_family == AF_INET) return Address::ipv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  sockaddr_in6 ipv6;
  std::memcpy(&ipv6, address, sizeof ipv6);
  Address result{.port = ntohs(ipv6.sin6_port), .zone = ipv6.sin6_scope_id};
  std::memcpy(result.host.data(), &ipv6.sin6_addr, result.host.size());
  return result;
}

Address local_address(int socket) {
  SocketAddress address;
  checked(getsockname(socket, address.get(), &address.length), "cannot read a socket's address");
  return to_address(address.get());
}

std::vector<std::pair<std::string, Address>> interface_addresses(IfUnknown if_unknown) {
  const auto interfaces = list_interfaces();
  if (!interfaces && if_unknown == IfUnknown::fail) checked(-1, "cannot list this host's interfaces through netlink");
  std::vector<std::pair<std::string, Address>> all;
  for (const ListedInterface& interface : interfaces.value_or(std::vector<ListedInterface>())) {
    for (const ListedInterface::Subnet& subnet : interface.subnets) all.emplace_back(interface.name, subnet.address);
  }
  return all;
}

Address interface_address_toward(std::string_view name, const Address& peer) {
  std::vector<Address> found;
  std::set<std::string> names;
  for (const auto& [interface, address] : interface_addresses(IfUnknown::fail)) {
    if (interface == trimmed(name)) found.push_back(address);
    names.insert(interface);
  }
  if (found.empty()) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("no interface \"{}\" has an address; these do: {}", name, fmt::join(names, ", ")));
  }
  const auto rank = [&](const Address& address) {
    return std::pair(address.is_ipv4() != peer.is_ipv4(), (address.zone != 0) != (peer.zone != 0));
  };
  return std::ranges::min(found, {}, rank);
}

Address Address::of_interface(std::string_view name, uint16_t port) {
  return interface_address_toward(name, ipv4(0, 0)).with_port(port);
}

std::vector<Address> Address::resolve_all(std::string_view text) {
  const HostAndPort parts(text);
  if (!parts.others.empty()) throw unusable_address(text, "only one address can be given here");
  if (parts.address) return {*parts.address};
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int failure = getaddrinfo(parts.host.c_str(), nullptr, &hints, &first)) {
    if (failure == EAI_NONAME || failure == EAI_NODATA)
      throw UnknownName(unusable_address(text, gai_strerror(failure)));
    throw unusable_address(text, gai_strerror(failure));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  std::vector<Address> all;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    const Address address = to_address(entry->ai_addr).with_port(parts.port);
    if (std::ranges::find(all, address) == all.end()) all.push_back(address);
  }
  // IPv4 comes first, because a peer that listens on 0.0.0.0 cannot be reached over IPv6.
  std::stable_partition(all.begin(), all.end(), [](const Address& address) { return address.is_ipv4(); });
  return all;
}

Address Address::resolve(std::string_view text) { return resolve_all(text).front(); }

}  // namespace taketurns
