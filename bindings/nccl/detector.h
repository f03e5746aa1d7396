#pragma once

#include <map>

#include "engine/shared_reactor.h"
#include "nccl/config.h"
#include "nccl/handle.h"
#include "peers/peer_monitor.h"

namespace taketurns::nccl {

/// What the detector has found out about a peer.
struct PeerFate {
  Witness::Target target;
  std::atomic<bool> is_followed = false;  ///< Until then, the witness has not begun to dial it.
  std::atomic<PeerState> state = PeerState::alive;
  std::atomic<bool> is_unreachable = false;
  std::atomic<Time> last_refusal = Time::min();  ///< The earliest of `refusals`.
  /// When ICMP last said of each of its addresses that the UDP port is closed. It belongs to the home.
  std::map<Address, Time> refusals;
};

/// The one failure detector of all the shards. Its monitor lives on the home, to which the calls about a peer are only
/// posted. So any thread may make those, whichever shard it holds.
class Detector {
 public:
  /// Call stop() and close all shards before destroying this. The witness goes with it, so their last packets arrive
  /// before its end shows.
  Detector(const Config& config, const Key& key, SharedReactor& home);
  Detector(const Detector&) = delete;
  void stop();

  /// It has the NICs that work now first. This takes the home's lock, so the caller must hold no shard's.
  Identity identity() const;
  /// Null if deaths are to show only as silence.
  Witness* witness() const { return monitor_->witness(); }

  /// Returns the handle with the address that leads to its listener from here, or nothing while that is searched for.
  std::optional<Handle> locate(const Handle& handle);
  /// One end of a pair `probes` for both. Following ends by itself with a death, a restart or a silence that has lasted
  /// too long, so that verdict stays.
  std::shared_ptr<PeerFate> follow(const Identity& peer, const Key& peers_key, bool probes);
  /// Whether the witness may be about to reach the peer.
  bool is_connecting(const PeerFate& fate) const;
  /// Whether the peer has never been reached, and its host answers TCP, and UDP at every address, as for closed ports.
  /// A firewall can do the same, so this is no news for others. Asking keeps the answer fresh.
  bool seems_closed(const PeerFate& fate) const;
  /// If the peer `has_left` in order, nobody takes its silence for a loss.
  void forget(const std::shared_ptr<PeerFate>& fate, bool has_left);

 private:
  void subscribe(const std::shared_ptr<PeerFate>& fate, const Identity& peer, const PeerRoute& route);

  const Config& config_;
  SharedReactor& home_;
  const Address address_;
  Witness::Card card_;
  bool has_several_nics_ = false;
  std::mutex located_mutex_;
  std::map<Identity::Word, std::optional<bool>> is_inside_;  // By endpoint, once a search has begun.
  // The rest belongs to the home.
  bool is_stopped_ = false;
  std::optional<PeerMonitor> monitor_;
  std::map<std::shared_ptr<PeerFate>, Subscription> subscriptions_;
};

}  // namespace taketurns::nccl
