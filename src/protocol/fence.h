#pragma once

#include <algorithm>

#include "protocol/frames.h"

namespace taketurns {

/// Decides which incarnation of the peer a stream belongs to. Each end issues the other's epochs, so they outlive a
/// wiped disk. The rules are the same at both ends.
class Fence {
 public:
  enum class Verdict : uint8_t {
    admitted,
    peer_is_stale,  // It has been succeeded, or must show that it is not an echo from before its successor.
    superseded,     // This end has been.
  };

  explicit Fence(const Credentials& own) : own_(own) {}

  const Credentials& credentials() const { return own_; }

  /// A newcomer's epoch will be above `floor`.
  Verdict admit(const Credentials& peer, uint64_t floor = 0) {
    const bool known = peer.incarnation == own_.peer_incarnation;
    // Two incarnations hold one epoch only if it was issued again from a lost disk. The later to come gets a new one.
    const bool clashes = own_.peer_incarnation != 0 && peer.epoch == own_.peer_epoch;
    const bool newcomer = !known && (peer.epoch == 0 || clashes);
    // A newcomer must quote the epoch that it replaces: a compare-and-swap, which an old packet cannot win.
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

  /// Notes an epoch of this end, and says whether it is a successor's.
  bool observe_epoch(uint64_t epoch) {
    own_.highest_epoch = std::max(own_.highest_epoch, epoch);
    return own_.epoch != 0 && epoch > own_.epoch;
  }

 private:
  Credentials own_;
};

}  // namespace taketurns
