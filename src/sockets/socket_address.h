#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

#include "base/wildcard.h"
#include "os/descriptor.h"
#include "taketurns/address.h"

namespace taketurns {

/// An Address as the kernel takes it.
struct SocketAddress {
  SocketAddress() = default;
  /// For a socket of `family`. An IPv6 socket takes IPv4 addresses in their mapped form.
  SocketAddress(const Address& address, int family);
  explicit SocketAddress(const Address& address) : SocketAddress(address, address.is_ipv4() ? AF_INET : AF_INET6) {}

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int family() const { return storage.sin6_family; }

  sockaddr_in6 storage{};
  socklen_t length = sizeof storage;
};

/// Returns false, with errno set, if the kernel refuses it.
bool set_option(const Descriptor& socket, int level, int option, const auto& value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

/// `address` is of AF_INET or AF_INET6.
Address to_address(const sockaddr* address);
/// What `socket` is bound to. Throws Error(system).
Address local_address(int socket);
/// What to do if the kernel cannot be asked: return nothing, or throw Error(system).
enum class IfUnknown : uint8_t { none, fail };
/// All of this host's addresses, each with its interface's name. An interface's best ones come first.
std::vector<std::pair<std::string, Address>> interface_addresses(IfUnknown if_unknown = IfUnknown::none);
/// An address of that interface, of the peer's family and scope if it has one. Throws Error(invalid_argument).
Address interface_address_toward(std::string_view name, const Address& peer);

}  // namespace taketurns
