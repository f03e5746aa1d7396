#include "trial/addresses.h"

#include <net/if.h>

#include <algorithm>
#include <array>

#include "base/despite_exceptions.h"
#include "base/host_and_port.h"
#include "base/wildcard.h"
#include "os/descriptor.h"
#include "sockets/host_nics.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"

namespace taketurns::trial {
namespace {

/// It serves both families, if the host has IPv6.
Address anywhere() {
  return Descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)) ? Address() : Address::ipv4(0, 0);
}

std::optional<Address> as_number(const std::string& host) { return HostAndPort(with_port(host, 1)).address; }

/// A public address is on no interface, and leads to the one that the route takes.
Address behind(const Address& own) {
  const std::optional<HostRoute> route = is_on_this_host(own) ? std::nullopt : find_route(own);
  return route ? route->source : own;
}

GroupEndpointOptions endpoint_at(const Address& listen, const Options& options) {
  GroupEndpointOptions place{{.listen = listen,
                              .key = options.key.derive("trial"),
                              .settings = options.job.settings,
                              .lanes = options.job.lanes},
                             options.job.shards};
  place.site = "trial";  // TCP's ring knows no sites, so Taketurns' sums must not either.
  place.settings.shared_memory = false;
  place.settings.ports.endpoints = 2 * (options.terms.jobs + 1);
  return place;
}

}  // namespace

std::string host_text(const Address& address) { return HostAndPort(to_string(address.with_port(1))).host; }

std::optional<std::string> listed_name(const Launch& launch) {
  if (!launch.rank || *launch.rank >= std::ssize(launch.hosts)) return std::nullopt;
  return launch.hosts[*launch.rank];
}

std::string meeting_address(const Options& options, const Address& seen) {
  const std::optional<std::string> listed = listed_name(options.launch);
  std::vector<Address> named;
  if (listed) despite_exceptions([&] { named = Address::resolve_all(with_port(*listed, 1)); });
  // A host's own name often stands for a loopback address there.
  if (listed && !as_number(*listed)) std::erase_if(named, is_loopback);
  const auto preference = [&](const Address& each) {
    return std::pair(each.host != seen.host, !is_on_this_host(each));
  };
  const Address own = named.empty() ? seen : std::ranges::min(named, {}, preference);
  return host_text(options.job.address ? behind(own.with_port(1)) : own);
}

std::string address_for_jobs(const std::string& meeting) {
  const std::vector<std::string> names = chosen_interfaces({}, Address());
  const Address own = Address::resolve(with_port(meeting, 1));
  std::vector<Address> chosen;
  for (const std::string& name : names) {
    for (const auto& [interface, address] : interface_addresses()) {
      if (interface == name) chosen.push_back(address);
    }
  }
  if (chosen.empty() || std::ranges::count(chosen, behind(own).host, &Address::host) > 0) return meeting;
  return host_text(std::ranges::min(chosen, {}, [&](const Address& each) {
    return std::pair(is_link_local(each), each.is_ipv4() != own.is_ipv4());
  }));
}

std::string nic_to_name(const Address& peer, const Address& local) {
  const InterfaceIndex own = is_wildcard(local) ? 0 : interface_at(local);
  std::array<char, IF_NAMESIZE> name{};
  if (own != 0 && must_name_interface(peer, local, own)) if_indextoname(own, name.data());
  return name.data();
}

std::optional<std::string> address_without_a_tie(const std::string& address, const std::string& peer) {
  const Address own = Address::of_host(address), other = Address::of_host(peer).with_port(1);
  const std::string nic = own.is_ipv4() ? nic_to_name(other, own) : "";
  const std::optional<HostRoute> route =
      !nic.empty() && confuses_nics_on_a_subnet(nic) ? find_route(other) : std::nullopt;
  return route ? std::optional(host_text(route->source)) : std::nullopt;
}

GroupEndpointOptions place_of_meeting(const Options& options) {
  const std::optional<std::string> listed = listed_name(options.launch);
  const std::optional<Address> own = listed && !options.job.address ? as_number(*listed) : std::nullopt;
  GroupEndpointOptions place = endpoint_at(own && is_on_this_host(*own) ? *own : anywhere(), options);
  place.listen.port = options.launch.rank == 0 ? options.port : 0;
  place.lanes = place.shards = place.settings.paths = 1;
  return place;
}

GroupEndpointOptions place_of_jobs(const Options& options, const std::string& address) {
  const Address own = Address::of_host(address);
  const bool has_choice = !chosen_interfaces({}, Address()).empty();
  const Address local = has_choice ? behind(own.with_port(1)).with_port(0) : own;
  if (!is_on_this_host(local)) return endpoint_at(own.is_ipv4() ? Address::ipv4(0, 0) : Address(), options);
  GroupEndpointOptions place = endpoint_at(local, options);
  if (has_choice) place.interfaces = host_text(local);
  return place;
}

}  // namespace taketurns::trial
