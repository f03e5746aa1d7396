#include "durable/fence.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// Each end last dealt with another state than the other's.
bool are_strangers(const Credentials& a, const Credentials& b) {
  return a.peer_identity != 0 && a.peer_identity != b.identity && b.peer_identity != 0 && b.peer_identity != a.identity;
}

bool is_later_attempt(const Credentials& end, const Credentials& peer) {
  return end.origin.attempt > peer.peer_origin.attempt;
}

// Whether `end` is the last incarnation of its end that `peer` has admitted, or is known to come after that one.
bool follows_holder(const Credentials& end, const Credentials& peer) {
  const EndOrigin& own = end.origin;
  const EndOrigin& holder = peer.peer_origin;
  if (is_later_attempt(end, peer) || end.accepts_new_peer || peer.accepts_new_peer) return true;
  if (holder.folder == 0) return !end.has_unknown_past;
  // A holder that never saved its state has left no identity in its folder.
  if (holder.opening != 0 && peer.peer_identity != 0 && end.identity != peer.peer_identity) return false;
  // A copy can get a removed folder's inode, and so its lock. It is refused too, so that the outcome is no matter of
  // luck.
  return own.folder == holder.folder && (own.lock == holder.lock || own.opening > holder.opening);
}

}  // namespace

Fence::Fence(const Credentials& own, const SavedHolder& holder, const Clock& clock, const Disk* disk)
    : clock_(clock), disk_(disk), own_(own), holder_(holder) {
  own_.peer_origin = holder.origin;
  if (disk != nullptr && holder.awaits_expiry)
    lease_expires_ = clock.awake() + kSuccessorsWait - disk->uptime().since(holder.wait_began).value_or(Duration{});
}

SavedHolder Fence::holder() const { return {holder_.origin, awaits_expiry(), holder_.wait_began}; }

Fence::Verdict Fence::judge(const Credentials& peer) const {
  if (own_.origin.attempt < peer.peer_attempt) return Verdict::past_attempt;
  if (peer.origin.attempt < own_.peer_attempt) return Verdict::peer_is_past_attempt;
  if (!follows_holder(peer, own_)) return Verdict::peer_is_unproven;
  return follows_holder(own_, peer) ? Verdict::admitted : Verdict::unproven;
}

Fence::Verdict Fence::admit(const Credentials& peer, uint64_t floor) {
  Verdict verdict = judge(peer);
  if (verdict == Verdict::admitted) verdict = exchange_epochs(peer, floor);
  if (verdict == Verdict::admitted) make_holder(peer);
  return verdict;
}

Fence::Verdict Fence::exchange_epochs(const Credentials& peer, uint64_t floor) {
  // The state file could hold neither such an epoch nor its successor.
  if (std::max({peer.epoch, peer.highest_epoch, peer.peer_epoch}) >= kMaxCount - 1) return Verdict::not_now;
  const bool known = peer.incarnation == own_.peer_incarnation;
  // Two incarnations hold the same epoch only if the issuer lost its disk. The second to arrive gets a new epoch.
  const bool clashes = own_.peer_incarnation != 0 && peer.epoch == own_.peer_epoch;
  const bool newcomer = !known && (peer.epoch == 0 || clashes || is_foreign(peer));
  // A new incarnation must quote the epoch that it replaces. This is a compare-and-swap, which a delayed packet from
  // a dead incarnation cannot win.
  if (!known && (newcomer ? peer.highest_epoch : peer.epoch) < own_.peer_epoch) return Verdict::not_now;
  if (peer.peer_incarnation == own_.incarnation) {
    adopt_epoch(peer.peer_epoch);
  } else {
    if (are_strangers(own_, peer) || is_later_attempt(own_, peer)) own_.epoch = 0;  // It is a newcomer there.
    if (observe_epoch(peer.peer_epoch)) return Verdict::superseded;
  }
  own_.peer_epoch = newcomer ? std::max(peer.highest_epoch, floor) + 1 : std::max(own_.peer_epoch, peer.epoch);
  return Verdict::admitted;
}

// A peer that has the holder's lock shows that the holder is dead. An attempt between the two may have run elsewhere.
bool Fence::may_have_live_predecessor(const EndOrigin& peer) const {
  const EndOrigin& holder = holder_.origin;
  if (holder.lock == 0) return peer.attempt > 0;
  return (peer.lock != holder.lock && !is_holder_discharged_) || peer.attempt > uint64_t{holder.attempt} + 1;
}

void Fence::make_holder(const Credentials& peer) {
  if (std::exchange(own_.peer_incarnation, peer.incarnation) == peer.incarnation) return;
  if (disk_ != nullptr && may_have_live_predecessor(peer.origin)) {
    lease_expires_ = clock_.awake() + kSuccessorsWait;
    holder_.wait_began = disk_->uptime();
  }
  is_holder_confirmed_ = is_holder_discharged_ = false;
  own_.peer_identity = peer.identity;
  own_.peer_attempt = peer.origin.attempt;
  holder_.origin = peer.origin;
  --holder_.origin.opening;
  own_.peer_origin = holder_.origin;
}

void Fence::confirm_holder() {
  if (!std::exchange(is_holder_confirmed_, true)) own_.peer_origin.opening = ++holder_.origin.opening;
}

bool Fence::is_foreign(const Credentials& peer) const {
  return are_strangers(own_, peer) || is_later_attempt(peer, own_);
}

void Fence::adopt_epoch(uint64_t epoch) {
  own_.epoch = std::max(own_.epoch, epoch);
  observe_epoch(epoch);
}

bool Fence::observe_epoch(uint64_t epoch) {
  if (epoch < kMaxCount) own_.highest_epoch = std::max(own_.highest_epoch, epoch);
  return own_.epoch != 0 && epoch > own_.epoch;
}

}  // namespace taketurns
