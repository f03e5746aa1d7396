#include "taketurns/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "base/host_and_port.h"
#include "base/text.h"
#include "base/wildcard.h"
#include "taketurns/settings.h"

namespace taketurns {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::ipv4(uint32_t host, uint16_t port) {
  Address address{.port = port};
  std::copy(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.host.begin());
  for (size_t i = 0; i < 4; ++i) address.host[kIpv4Prefix.size() + i] = static_cast<uint8_t>(host >> (24 - 8 * i));
  return address;
}

bool Address::is_ipv4() const { return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), host.begin()); }

std::string to_string(const Address& address) {
  char text[INET6_ADDRSTRLEN];
  if (address.is_ipv4()) {
    return fmt::format("{}:{}", inet_ntop(AF_INET, &address.host[kIpv4Prefix.size()], text, sizeof text), address.port);
  }
  std::string host = inet_ntop(AF_INET6, address.host.data(), text, sizeof text);
  if (address.zone != 0) {
    host += '%' + (if_indextoname(address.zone, text) != nullptr ? text : std::to_string(address.zone));
  }
  return fmt::format("[{}]:{}", host, address.port);
}

Error unusable_address(std::string_view text, std::string_view cause) {
  return {ErrorCode::invalid_argument, fmt::format("\"{}\" is not a usable address: {}", trimmed(text), cause)};
}

HostAndPort::HostAndPort(std::string_view text) {
  text = trimmed(text);
  const auto require = [text](bool condition, std::string_view cause) {
    if (!condition) throw unusable_address(text, cause);
  };
  if (const std::vector<std::string_view> items = list_items(text); items.size() > 1) {
    require(items.size() <= kMaxNics, fmt::format("a list holds at most {} addresses", kMaxNics));
    for (const std::string_view item : items) {
      const std::optional<Address> each = HostAndPort(item).address;
      require(each && each->port != 0, "each item of a list must be a numeric address with a port");
      others.push_back(each.value_or(Address()));
    }
    others.erase(others.begin());
    text = items.front();
  }
  const size_t colon = text.rfind(':');
  require(colon != std::string_view::npos && !text.ends_with(']'), "write HOST:PORT or [IPV6]:PORT");
  const auto number = parse_number<uint16_t>(text.substr(colon + 1));
  require(number.has_value(), "a port is a number up to 65535");
  port = number.value_or(0);
  host = text.substr(0, colon);
  require(std::ranges::none_of(host, [](unsigned char letter) { return letter <= ' '; }), "a host has no blanks");

  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
    const size_t percent = host.find('%');
    Address ipv6{.port = port};
    require(inet_pton(AF_INET6, host.substr(0, percent).c_str(), ipv6.host.data()) == 1, "it is not IPv6");
    if (percent != std::string::npos) {
      const std::string zone = host.substr(percent + 1);
      ipv6.zone = parse_number<uint32_t>(zone).value_or(if_nametoindex(zone.c_str()));
      require(ipv6.zone != 0, "its zone names no interface of this host");
    }
    address = ipv6;
    return;
  }
  require(host.find(':') == std::string::npos, "put an IPv6 address in brackets");
  if (in_addr ipv4{}; host.empty() || inet_pton(AF_INET, host.c_str(), &ipv4) == 1) {
    address = Address::ipv4(ntohl(ipv4.s_addr), port);
  }
}

Address Address::of_host(std::string_view text) {
  const bool is_bare_ipv6 = std::ranges::count(text, ':') > 1 && !text.starts_with('[');
  const Error refusal(ErrorCode::invalid_argument, fmt::format("{:?} is not one numeric address without a port", text));
  try {
    const HostAndPort parts(is_bare_ipv6 ? fmt::format("[{}]:1", text) : fmt::format("{}:1", text));
    if (parts.address && parts.others.empty() && !is_wildcard(*parts.address)) return parts.address->with_port(0);
  } catch (const Error&) {
    throw Error(refusal);
  }
  throw Error(refusal);
}

PortRange parse_port_range(std::string_view text) {
  const size_t dash = text.find('-');
  const auto port_in = [](std::string_view part) { return parse_number<uint16_t>(trimmed(part)).value_or(0); };
  const PortRange range{port_in(text.substr(0, dash)),
                        port_in(dash == std::string_view::npos ? text : text.substr(dash + 1))};
  if (range.first != 0 && range.first <= range.last) return range;
  throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a range of ports, such as 7600-7999", text));
}

}  // namespace taketurns
