#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace taketurns {

/// How many NICs an endpoint can use.
inline constexpr size_t kMaxNics = 16;

/// A UDP address. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<uint8_t, 16> host{};
  uint16_t port = 0;
  uint32_t zone = 0;  ///< For a link-local IPv6 address, the index of this host's interface on that link.

  /// `host` is in host byte order: 0x7f000001 is 127.0.0.1.
  static Address ipv4(uint32_t host, uint16_t port);
  /// Reads "HOST:PORT", "[IPV6]:PORT" or "[IPV6%ZONE]:PORT", and blocks to look a name up. Returns at least one
  /// address, with those of IPv4 first. Throws Error(invalid_argument).
  static std::vector<Address> resolve_all(std::string_view text);
  /// Returns the first address that resolve_all() gives.
  static Address resolve(std::string_view text);
  /// Reads one numeric address without a port. Throws Error(invalid_argument).
  static Address of_host(std::string_view text);
  /// An address of this host's interface: IPv4 if it has one, and link-local only if it has no other. Throws
  /// Error(invalid_argument), which lists the interfaces.
  static Address of_interface(std::string_view name, uint16_t port = 0);

  Address with_port(uint16_t other) const { return {host, other, zone}; }
  bool is_ipv4() const;
  auto operator<=>(const Address&) const = default;
};

std::string to_string(const Address& address);

/// The way between two endpoints, as one of them has found it.
struct Sighting {
  Address address;  ///< It leads to the other.
  Address seen_as;  ///< The other sees this one's packets come from there. The port need not be one to dial.
};

/// The endpoint that a sender connects to: an address, or text as Address::resolve() reads it. A name is looked up in
/// the background, and again whenever the peer is silent, and each of its addresses is tried. So it need not resolve
/// yet. Text such as "10.0.0.1:7000,10.0.1.1:7000" lists the NICs of one endpoint, which is then reached even if the
/// first is dead from the start.
using Peer = std::variant<Address, std::string>;

}  // namespace taketurns
