#include "durable/fence.h"

#include <algorithm>

namespace taketurns {
namespace {

// A live holder finds a restarted peer within this time.
constexpr Duration kHolderReturnsWithin = std::chrono::seconds(1);
// Within this time it usually has. An heir is nearly always the true successor, and may have a short timeout.
constexpr Duration kHeirsWait = std::chrono::milliseconds(300);

// Two hosts' clocks may run at rates that differ by up to this part.
constexpr int kClockDriftDivisor = 1000;

}  // namespace

Fence::Fence(const Credentials& own, const Clock& clock, Duration timeout)
    : clock_(clock), timeout_(timeout), opened_(clock.now()), opened_awake_(clock.awake()), own_(own) {
  own_.epoch_on_disk = own.highest_epoch;
}

Credentials Fence::present() const {
  Credentials credentials = own_;
  credentials.age = age();
  credentials.was_frozen = clock_.awake() - opened_awake_ < age();
  return credentials;
}

Fence::Verdict Fence::admit(const Credentials& peer, uint64_t floor) {
  if (is_superseded(peer)) return Verdict::peer_is_superseded;
  const bool known = peer.incarnation == own_.peer_incarnation;
  const bool foreign = is_foreign(peer);
  // Two incarnations hold the same epoch only if the issuer lost its disk. The second to arrive gets a new epoch.
  const bool clashes = own_.peer_incarnation != 0 && peer.epoch == own_.peer_epoch;
  const bool newcomer = !known && (peer.epoch == 0 || clashes || foreign);
  // A new incarnation must quote the epoch that it replaces. This is a compare-and-swap, which a delayed packet from
  // a dead incarnation cannot win.
  if (!known && (newcomer ? peer.highest_epoch : peer.epoch) < own_.peer_epoch) return Verdict::peer_is_stale;
  if (newcomer && must_wait_for_holder(peer)) return Verdict::peer_is_stale;
  if (peer.peer_incarnation == own_.incarnation) {
    adopt_epoch(peer.peer_epoch);
  } else {
    if (foreign) own_.epoch = 0;  // This end is a newcomer to that peer, too.
    if (observe_epoch(peer.peer_epoch)) return Verdict::superseded;
  }
  own_.peer_epoch = newcomer ? std::max(peer.highest_epoch, floor) + 1 : std::max(own_.peer_epoch, peer.epoch);
  own_.peer_incarnation = peer.incarnation;
  if (std::exchange(own_.peer_identity, peer.identity) != peer.identity) own_.epoch_on_disk = 0;
  return Verdict::admitted;
}

// A state of format 1 names no holder, which is then known only by having the epoch.
bool Fence::would_replace_holder(const Credentials& peer) const {
  const bool has_name = own_.peer_incarnation != 0 || recalled_holder_ != 0;
  const bool is_holder = has_name ? peer.incarnation == own_.peer_incarnation || peer.incarnation == recalled_holder_
                                  : peer.epoch >= own_.peer_epoch;
  return !is_holder && own_.peer_epoch != 0;
}

// An incarnation that found the latest epoch on its disk was opened after that epoch's holder had attached, unless a
// restore has made this end issue the epoch again. So it proves nothing, and only shortens a wait.
bool Fence::is_heir(const Credentials& peer) const {
  const uint64_t proven_epoch = std::max(peer.epoch_on_disk, own_.peer_incarnation == 0 ? peer.epoch : 0);
  return peer.peer_identity == own_.identity && proven_epoch >= own_.peer_epoch;
}

// A packet's delay only makes its sender seem younger, so a true successor is never refused. Of several packets, the
// least delayed one counts.
bool Fence::is_superseded(const Credentials& peer) {
  if (!would_replace_holder(peer) || !holder_opened_) return false;
  const Time opened = clock_.now() - (peer.age - peer.age / kClockDriftDivisor);
  if (peer.incarnation == elder_.incarnation && elder_.opened <= opened) return elder_.opened < *holder_opened_;
  if (opened >= *holder_opened_) return false;
  elder_ = {peer.incarnation, opened};
  return true;
}

// After a restart, this end may have no date for its holder, or an old one's. So a peer that has slept lets the holder
// come first.
bool Fence::must_wait_for_holder(const Credentials& peer) const {
  const Duration wait =
      is_heir(peer) ? std::min(kHeirsWait, timeout_ / 4) : std::min(kHolderReturnsWithin, timeout_ / 2);
  return would_replace_holder(peer) && (!holder_opened_ || recalled_holder_ != 0) && peer.was_frozen &&
         peer.age > age() && clock_.awake() - opened_awake_ < wait;
}

bool Fence::is_foreign(const Credentials& peer) const {
  return own_.peer_identity != 0 && own_.peer_identity != peer.identity && peer.peer_identity != 0 &&
         peer.peer_identity != own_.identity;
}

Duration Fence::note_holders_age(Time sent, Duration age) {
  if (std::exchange(recalled_holder_, 0) != 0) holder_opened_.reset();
  holder_opened_ = std::max(holder_opened_.value_or(Time::min()), sent - age - age / kClockDriftDivisor);
  return clock_.now() - *holder_opened_;
}

void Fence::recall_holder(const DatedHolder& holder, const HostTime& now) {
  recalled_holder_ = holder.incarnation;
  const std::optional<Duration> age = holder.age_at(now);
  if (age) holder_opened_ = opened_ - *age - *age / kClockDriftDivisor;
}

void Fence::adopt_epoch(uint64_t epoch) {
  own_.epoch = std::max(own_.epoch, epoch);
  observe_epoch(epoch);
}

bool Fence::observe_epoch(uint64_t epoch) {
  own_.highest_epoch = std::max(own_.highest_epoch, epoch);
  return own_.epoch != 0 && epoch > own_.epoch;
}

}  // namespace taketurns
