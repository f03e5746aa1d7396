#include "sockets/egress.h"

namespace taketurns {
namespace {

constexpr Duration kInterfaceMemory = std::chrono::seconds(10);
// The kernel takes several seconds to expire the ARP entry of a dead host.
constexpr Duration kNextHopMemory = std::chrono::seconds(1);
constexpr size_t kMaxPeers = 1 << 16;
// These are fractions of the send buffer. Past the first, each unresolved host may have one waiting packet, and past
// the second it may have none.
constexpr double kFillingPart = 0.125;
constexpr double kReservedFrom = 0.5;

}  // namespace

Egress::Egress(const Address& local) : local_(local) {
  if (is_wildcard(local)) return;
  changes_.emplace();
  find_own_interface();
}

void Egress::find_own_interface() {
  const NetlinkSocketUse use = asking();
  own_ = interface_at(local_);
  peers_.clear();
  if (use.has_failed()) changes_->repeat();
}

void Egress::move_to(const Address& local) noexcept {
  local_ = local;
  own_ = local.zone;
  peers_.clear();
}

Egress::Entry& Egress::entry_for(const Address& peer) {
  if (peers_.size() >= kMaxPeers) peers_.clear();
  return peers_[peer.with_port(0)];
}

InterfaceIndex Egress::interface_toward(const Address& peer, Time now) {
  if (changes_ && changes_->take(now)) find_own_interface();
  if (own_ == 0) return 0;
  Entry& known = entry_for(peer);
  if (now >= known.ask_interface_again) {
    const NetlinkSocketUse use = asking();
    known.interface = must_name_interface(peer, local_, own_) ? own_ : 0;
    const std::optional<HostRoute> route = is_filtered(peer, local_, own_) ? find_route(peer) : std::nullopt;
    known.routed_source = route ? std::optional(route->source) : std::nullopt;
    known.ask_interface_again = now + kInterfaceMemory;
    if (use.has_failed() && changes_) changes_->repeat();
  }
  return known.interface;
}

InterfaceIndex Egress::exit_toward(const Address& peer, Time now) {
  if (const InterfaceIndex named = interface_toward(peer, now); named != 0) return named;
  Entry& known = entry_for(peer);
  if (now >= known.ask_exit_again) {
    const NetlinkSocketUse use = asking();
    known.exit = routed_interface(peer, local_);
    known.ask_exit_again = now + kNextHopMemory;
  }
  return known.exit;
}

std::optional<Address> Egress::routed_source(const Address& peer, Time now) {
  return interface_toward(peer, now) == 0 && own_ != 0 ? entry_for(peer).routed_source : std::nullopt;
}

bool Egress::admits(UdpSocket& socket, const Address& peer, Time now) {
  const double used = socket.send_buffer_use(now);
  if (used < kFillingPart) return true;
  const InterfaceIndex interface = interface_toward(peer, now);
  return admits_toward(peer, local_, interface, used, entry_for(peer).ask_next_hop_again, now);
}

bool admits_toward(const Address& peer, const Address& from, InterfaceIndex by, double used, Time& known_until,
                   Time now) {
  if (used < kFillingPart || now < known_until) return true;
  const NextHop hop = next_hop_toward(peer, from, by);
  if (hop == NextHop::known) known_until = now + kNextHopMemory;
  return hop == NextHop::known || (hop == NextHop::unknown && used < kReservedFrom);
}

}  // namespace taketurns
