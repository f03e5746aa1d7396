#include "runtime/egress.h"

namespace taketurns {
namespace {

constexpr Duration kInterfaceMemory = std::chrono::seconds(10);
// The kernel takes several seconds to give up a neighbour that has died.
constexpr Duration kNextHopMemory = std::chrono::seconds(1);
constexpr size_t kMaxPeers = 1 << 16;
// Parts of the send buffer. Past the first, each absent host gets one waiting packet; past the second, none.
constexpr double kFillingPart = 0.125;
constexpr double kReservedFrom = 0.5;

}  // namespace

Egress::Entry& Egress::entry_for(const Address& peer) {
  if (peers_.size() >= kMaxPeers) peers_.clear();
  return peers_[peer.with_port(0)];
}

InterfaceIndex Egress::interface_toward(const Address& peer, Time now) {
  if (own_ == 0) return 0;
  Entry& known = entry_for(peer);
  if (now >= known.ask_interface_again) {
    known.interface = must_name_interface(peer, local_, own_) ? own_ : 0;
    known.ask_interface_again = now + kInterfaceMemory;
  }
  return known.interface;
}

bool Egress::admits(UdpSocket& socket, const Address& peer, Time now) {
  const double used = socket.send_buffer_use(now);
  if (used < kFillingPart || now < entry_for(peer).ask_next_hop_again) return true;
  const NextHop hop = next_hop_toward(peer, local_, interface_toward(peer, now));
  if (hop == NextHop::known) entry_for(peer).ask_next_hop_again = now + kNextHopMemory;
  return hop == NextHop::known || (hop == NextHop::unknown && used < kReservedFrom);
}

}  // namespace taketurns
