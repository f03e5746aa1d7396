#pragma once

#include <algorithm>

#include "protocol/frames.h"

namespace taketurns {

/// Decides which incarnation (one opening of a stream's end) of the peer may use the stream. Each end issues the
/// other's epochs, so they survive a wiped disk. Both ends follow the same rules.
class Fence {
 public:
  enum class Verdict : uint8_t {
    admitted,
    peer_is_stale,  // The peer has been superseded, or has yet to quote the latest epoch.
    superseded,     // A later incarnation of this end has taken over.
  };

  explicit Fence(const Credentials& own) : own_(own) {}

  const Credentials& credentials() const { return own_; }

  /// Checks the peer's credentials. A new incarnation is issued an epoch above `floor`.
  Verdict admit(const Credentials& peer, uint64_t floor = 0) {
    const bool known = peer.incarnation == own_.peer_incarnation;
    // Two incarnations hold the same epoch only if the issuer lost its disk. The second to arrive gets a new epoch.
    const bool clashes = own_.peer_incarnation != 0 && peer.epoch == own_.peer_epoch;
    const bool newcomer = !known && (peer.epoch == 0 || clashes);
    // A new incarnation must quote the epoch that it replaces. This is a compare-and-swap, which a delayed packet from
    // a dead incarnation cannot win.
    if (!known && (newcomer ? peer.highest_epoch : peer.epoch) < own_.peer_epoch) return Verdict::peer_is_stale;
    if (peer.peer_incarnation == own_.incarnation) {
      adopt_epoch(peer.peer_epoch);
    } else if (observe_epoch(peer.peer_epoch)) {
      return Verdict::superseded;
    }
    own_.peer_epoch = newcomer ? std::max(peer.highest_epoch, floor) + 1 : std::max(own_.peer_epoch, peer.epoch);
    own_.peer_incarnation = peer.incarnation;
    return Verdict::admitted;
  }

  /// Takes the epoch that the peer has issued to this incarnation.
  void adopt_epoch(uint64_t epoch) {
    own_.epoch = std::max(own_.epoch, epoch);
    observe_epoch(epoch);
  }

  /// Records an epoch that was issued for this end, and returns whether it belongs to a later incarnation.
  bool observe_epoch(uint64_t epoch) {
    own_.highest_epoch = std::max(own_.highest_epoch, epoch);
    return own_.epoch != 0 && epoch > own_.epoch;
  }

 private:
  Credentials own_;
};

}  // namespace taketurns
