// The witness's use of the kernel's TCP.
#pragma once

#include <optional>

#include "os/descriptor.h"
#include "platform/platform.h"
#include "taketurns/settings.h"

namespace taketurns {

/// The kernel signs each segment of a signed connection, as in RFC 2385, and drops any that its peer has not signed.
/// No such connection passes NAT or a proxy, and some kernels make none.
enum class Signing : uint8_t { plain, signed_segments };

/// One port that takes both kinds of connection, and the source ports for dials. Each socket that it returns is reset
/// when it is closed, until close_in_order() says otherwise.
class WitnessSockets {
 public:
  /// The kernel sends a dial or a close again at least this often, from Linux 6.15 on.
  static constexpr Duration kMaxRetransmissionTime = std::chrono::seconds(1);

  struct Dial {
    Address peer;
    std::optional<Secret> secret;  // With the peer's, the connection is signed.
    std::string interface {};
    bool may_use_listening_port = false;
  };

  /// Throws Error(system).
  WitnessSockets(const Address& listen, const PortRange& ports, const Secret& own_secret);

  uint16_t port() const { return port_; }
  /// It is negative for signed connections if this kernel makes none.
  int listener(Signing signing) const { return (signing == Signing::plain ? plain_ : signed_).get(); }
  /// Returns an empty descriptor, with errno set, if that fails.
  Descriptor accept(Signing signing) const;
  /// Returns nothing if all source ports are taken, and an empty descriptor after any other failure.
  std::optional<Descriptor> connect(const Dial& dial);

 private:
  const PortRange ports_;
  const Descriptor plain_;
  const Descriptor signed_;
  const uint16_t port_;
  uint64_t next_source_port_;
};

/// Sets how the socket ends, also with its process. The peer does not take a reset for the end of this process.
void close_in_order(const Descriptor& socket, bool is_orderly);
/// Sets how often the kernel probes an idle connection. At first it does so seldom.
void probe_often(const Descriptor& socket, bool is_often);
/// Returns nothing unless the socket is connected.
std::optional<Address> peer_address(const Descriptor& socket);
/// Whether a failed dial was answered by ICMP.
bool has_icmp_error(const Descriptor& socket);
uint32_t tcp_clock(const Descriptor& socket);
/// The headers of the dial that an accepted socket came from. Only the first call gets them.
std::vector<std::byte> take_syn(const Descriptor& socket);
/// On a subnet with several NICs, the route would send every accepted connection's end by the first.
void keep_to_own_nic(const Descriptor& socket);

}  // namespace taketurns
