#pragma once

#include "peers/subscription.h"

namespace taketurns::collective {

/// An endpoint's Core::address_list(). It holds all NICs with IPv4, or four with IPv6.
using NicList = std::array<std::byte, 80>;

/// Call it for each use, since NICs come and go.
NicList own_nics(const Core& core);

/// A link-local address means something only with this host's own interface on that link.
Address in_zone_of(const Address& own, Address address);

/// All that is needed to reach a process. It is passed on whole, from one generation to the next and to newcomers.
struct Profile {
  static constexpr size_t kMaxRoutes = 16;

  PeerCard card;
  Address listed;    // As in GroupOptions::members. It tells hosts apart, so it is the same for all ranks.
  std::string name;  // As in GroupOptions::member_names, or empty for a numeric address.
  /// Where this host dials it, if that is not `listed`. A name can have led to several, of which the best is first.
  std::vector<Address> routes;
  std::vector<Address> introduced;  // The further addresses that the application gave.
  NicList nics{};                   // Those that the process itself has told of.

  Address route() const { return routes.empty() ? listed : routes.front(); }
  /// Adapts it to this host, once it has come from the process at `teller`. Loopback then means that one's host.
  void localize(const Address& own, const Address& teller);
  /// The `text` for append_record().
  size_t text_size() const { return name.size() + sizeof(Address) * (routes.size() + introduced.size()); }

  static void fields(auto& self, auto& codec) {
    std::string_view name = self.name;
    ByteSpan nics = self.nics;
    while (!nics.empty() && nics.back() == std::byte{0}) nics = nics.first(nics.size() - 1);
    codec(self.card, self.listed, name, nics);
    code_list(codec, self.routes, kMaxRoutes);
    code_list(codec, self.introduced, kMaxNics - 1);
    codec.require(nics.size() <= self.nics.size());
    if constexpr (requires { self.name = name; }) {
      self.name = name;
      if (codec.ok()) std::ranges::copy(nics, self.nics.begin());
    }
  }
};

}  // namespace taketurns::collective
