#include "durable/fence.h"

#include <algorithm>
#include <utility>

#include "durable/digest.h"

namespace taketurns {
namespace {

constexpr Duration kWaitSavedEvery = std::chrono::milliseconds(100);

Safeguard safeguard_of(const StreamOptions& options) {
  if (options.no_rivals) return Safeguard::no_rivals;
  return options.attempts_folder.empty() ? Safeguard::counts : Safeguard::shared_folder;
}

// Each end last dealt with another state than the other's.
bool are_strangers(const Credentials& a, const Credentials& b) {
  return a.peer_identity != 0 && a.peer_identity != b.identity && b.peer_identity != 0 && b.peer_identity != a.identity;
}

}  // namespace

// A shared folder has shown that both are the latest, and its numbers may have begun again.
bool Fence::is_later_attempt(const Credentials& end, const Credentials& peer) const {
  return has_folder_ || end.origin.attempt > peer.peer_origin.attempt;
}

// A process that runs cannot have been superseded by an earlier attempt, or by a holder that had its lock.
bool Fence::has_void_epoch(const Credentials& end, const Credentials& peer) const {
  const bool has_holders_lock = end.origin.lock != 0 && end.origin.lock == peer.peer_origin.lock;
  return are_strangers(end, peer) || (end.epoch < peer.peer_epoch && (has_holders_lock || is_later_attempt(end, peer)));
}

// Whether `end` is the last incarnation of its end that `peer` has admitted, or is known to come after that one.
bool Fence::follows_holder(const Credentials& end, const Credentials& peer) const {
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

Fence::Fence(uint64_t incarnation, const StreamOptions& options, const Clock& clock)
    : clock_(clock), receiver_name_(crc_of(options.receiver_name)), own_{.incarnation = incarnation} {}

void Fence::resume(const SavedState& saved, const Disk& disk, const StreamOptions& options, bool grants_leases) {
  grants_leases_ = grants_leases;
  own_.highest_epoch = saved.highest_epoch;
  own_.peer_epoch = saved.peer_epoch;
  own_.identity = saved.identity != 0 ? saved.identity : own_.incarnation;
  own_.peer_identity = saved.peer.identity;
  own_.origin = {disk.lock(), disk.folder(), saved.openings + 1, options.attempt.value_or(0)};
  safeguard_ = safeguard_of(options);
  has_folder_ = !options.attempts_folder.empty();
  holder_ = saved.holder.origin;
  if (saved.safeguard != safeguard_) holder_.attempt = 0;  // It is of another count, whose processes are refused now.
  own_.peer_origin = holder_;
  own_.peer_attempt = options.peer_attempt.value_or(0);
  own_.accepts_new_peer = options.accepts_new_peer;
  own_.has_unknown_past = saved.peer_epoch == 0 && options.resume_from.value_or(Cursor{}).messages > 0 &&
                          own_.origin.attempt == 0 && options.attempts_folder.empty();
  if (saved.holder.awaits_expiry) lease_expires_ = clock_.awake() + kSuccessorsWait - saved.holder.waited;
}

// No clock that outlasts this process can be trusted not to jump, so the wait is saved as it passes.
SavedHolder Fence::holder() const {
  if (!awaits_expiry()) return {holder_};
  const Duration waited = kSuccessorsWait - (lease_expires_ - clock_.awake());
  return {holder_, true, waited - waited % kWaitSavedEvery};
}

// Without a name, a receiver that other senders have reached in another way is known to be another worker too.
bool Fence::is_stranger(const Offer& offer, uint64_t dialled) const {
  if (offer.receiver_name != receiver_name_) return true;
  // This state is of that very sender, and has come back after the receiver had moved and run without it.
  const bool is_accepted = own_.accepts_new_peer || offer.credentials.accepts_new_peer;
  if (is_accepted && offer.credentials.identity == own_.peer_identity) return false;
  const bool has_another_name = dialled != 0 && dialled != offer.dialled;
  return receiver_name_ == 0 && has_another_name && offer.knows_receiver &&
         offer.credentials.peer_identity != own_.identity;
}

// An attempt shows the order, and not whose attempt it is. A name shows that, and so does a cursor of the stream.
bool Fence::is_new_to(const Offer& offer, uint64_t committed_bytes) const {
  const Credentials& sender = offer.credentials;
  if (!offer.knows_receiver || sender.peer_identity == own_.identity) return false;
  if (own_.accepts_new_peer || sender.accepts_new_peer) return false;
  const bool continues_stream = committed_bytes > 0 && committed_bytes >= offer.acknowledged_bytes;
  return !is_later_attempt(own_, sender) || (receiver_name_ == 0 && !continues_stream);
}

Fence::Verdict Fence::judge(const Credentials& peer) const {
  if (has_folder_) return Verdict::admitted;
  const bool follows = follows_holder(peer, own_);
  // What a replaced peer was told may be from an earlier count, so this comes first.
  if (!follows && peer.origin.attempt < holder_.attempt) return Verdict::peer_is_past_attempt;
  if (own_.origin.attempt < peer.peer_attempt) return Verdict::past_attempt;
  if (peer.origin.attempt < own_.peer_attempt) return Verdict::peer_is_past_attempt;
  if (!follows) return Verdict::peer_is_unproven;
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
    if (has_void_epoch(own_, peer)) own_.epoch = 0;  // It is a newcomer there.
    if (observe_epoch(peer.peer_epoch)) return Verdict::superseded;
  }
  own_.peer_epoch = newcomer ? std::max(peer.highest_epoch, floor) + 1 : std::max(own_.peer_epoch, peer.epoch);
  return Verdict::admitted;
}

// A peer that has the holder's lock shows that the holder is dead. An attempt between the two may have run elsewhere.
// A shared folder that was emptied looks like a new one, so its numbers show no first start.
bool Fence::may_have_live_predecessor(const EndOrigin& peer) const {
  if (holder_.lock == 0) return peer.attempt > 0 || safeguard_ == Safeguard::shared_folder;
  if (has_folder_ && peer.attempt < holder_.attempt) return true;
  return (peer.lock != holder_.lock && !is_holder_discharged_) || peer.attempt > uint64_t{holder_.attempt} + 1;
}

void Fence::make_holder(const Credentials& peer) {
  if (std::exchange(own_.peer_incarnation, peer.incarnation) == peer.incarnation) return;
  if (grants_leases_ && may_have_live_predecessor(peer.origin)) lease_expires_ = clock_.awake() + kSuccessorsWait;
  is_holder_confirmed_ = is_holder_discharged_ = false;
  // A launcher may count afresh, and the attempts that were replaced must stay so.
  const uint32_t highest = std::exchange(own_.peer_identity, peer.identity) == peer.identity ? holder_.attempt : 0;
  own_.peer_attempt = peer.origin.attempt;
  holder_ = peer.origin;
  if (!has_folder_) holder_.attempt = std::max(holder_.attempt, highest);
  --holder_.opening;
  own_.peer_origin = holder_;
}

void Fence::confirm_holder() {
  if (!std::exchange(is_holder_confirmed_, true)) own_.peer_origin.opening = ++holder_.opening;
}

bool Fence::is_foreign(const Credentials& peer) const { return has_void_epoch(peer, own_); }

void Fence::adopt_epoch(uint64_t epoch) {
  own_.epoch = std::max(own_.epoch, epoch);
  observe_epoch(epoch);
}

bool Fence::observe_epoch(uint64_t epoch) {
  if (epoch < kMaxCount) own_.highest_epoch = std::max(own_.highest_epoch, epoch);
  return own_.epoch != 0 && epoch > own_.epoch;
}

}  // namespace taketurns
