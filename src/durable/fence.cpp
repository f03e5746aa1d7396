#include "durable/fence.h"

#include <algorithm>
#include <cassert>

namespace taketurns {
namespace {

// A live holder finds a restarted peer within this time: a heartbeat, 0.1 s without a reply, and a handshake.
constexpr Duration kHolderReturnsWithin = std::chrono::milliseconds(310);
// A peer that is kept waiting sends fresh credentials within this time.
constexpr Duration kPeerRepeatsWithin = std::chrono::milliseconds(500);
constexpr Duration kPatienceWithoutTimeout = std::chrono::seconds(10);
// A better date for the holder is worth a save if it gains this much.
constexpr Duration kMinRedating = std::chrono::milliseconds(20);

bool descends_from(const Credentials& end, uint64_t incarnation) {
  const uint64_t issuer = incarnation & Cursor::kMaxIssuer;
  return issuer != 0 && (end.predecessor == issuer || end.earlier_predecessor == issuer);
}

// No successor delivers within a lease of an end's opening, so an empty peer from that time can have forgotten none.
bool is_forgotten(const Credentials& end, const Credentials& peer) {
  if (end.peer_incarnation == peer.incarnation || peer.holder == end.incarnation) return false;
  return end.tenure == Tenure::closed ||
         (end.tenure == Tenure::inherited && peer.peer_identity == 0 && end.age - peer.age >= kLease);
}

}  // namespace

Fence::Fence(const Credentials& own, const SavedHolder& holder, const Clock& clock, const Disk* disk, Duration timeout,
             bool accepts_new_peer)
    : clock_(clock),
      disk_(disk),
      timeout_(timeout),
      accepts_new_peer_(accepts_new_peer),
      lease_(clock, disk),
      opened_awake_(clock.awake()),
      own_(own),
      holder_(holder),
      is_holder_recalled_(holder.lock != 0) {
  if (disk == nullptr) return;
  const Uptime uptime = disk->uptime();
  const std::optional<Duration> downtime = uptime.since(holder.confirmed);
  own_.lock = disk->lock();
  own_.peer_lock = holder.lock;
  own_.downtime = downtime.value_or(kForever);
  const bool continues_watch = downtime && holder.watched > Duration{} && *downtime - holder.first_downtime < kLease;
  own_.earlier_watch = continues_watch ? holder.watched : Duration{};
  first_downtime_ = continues_watch ? holder.first_downtime : own_.downtime;
  if (downtime) holder_opened_ = opened_ - with_drift(holder.max_age + *downtime);
  const std::optional<Duration> held_for = uptime.since(holder.admitted);
  if (held_for) holder_opened_by_ = opened_ - less_drift(holder.min_age + *held_for);
  if (holder.awaits_expiry) lease_expires_ = opened_awake_ + kSuccessorsWait - held_for.value_or(Duration{});
}

Credentials Fence::present() const {
  Credentials credentials = own_;
  credentials.holder = holder_.incarnation;
  lease_.describe(credentials);
  if (disk_ != nullptr && holder_opened_) credentials.holders_max_age = std::min(now() - *holder_opened_, kForever);
  if (is_retired_) {
    credentials.since_freeze = {};
  } else if (lease_.was_granted() && !accepts_new_peer_) {
    const bool is_leased = lease_.holds() && credentials.longest_freeze < kMaxFreezeWithoutLease;
    credentials.tenure = is_leased ? Tenure::leased : Tenure::closed;
  } else if (own_.peer_lock != 0 && holder_.last_served != SavedHolder::kNobody && !accepts_new_peer_ &&
             can_date_holder()) {
    // Without that date the peer must be the younger, and each end would ask the other to reopen for ever.
    credentials.tenure = Tenure::inherited;
  }
  return credentials;
}

SavedHolder Fence::holder() const {
  SavedHolder holder = holder_;
  holder.awaits_expiry = awaits_expiry();
  return holder;
}

Fence::Verdict Fence::admit(const Credentials& peer, std::optional<Time> made_after, uint64_t floor) {
  if (own_.attempt < peer.peer_attempt) return Verdict::past_attempt;
  if (peer.attempt < own_.peer_attempt) return Verdict::peer_is_past_attempt;
  Verdict verdict = judge_own_lease(peer);
  if (verdict == Verdict::admitted) verdict = judge_peer(peer, made_after);
  if (verdict == Verdict::admitted) verdict = exchange_epochs(peer, floor);
  if (verdict == Verdict::admitted) make_holder(peer);
  return verdict;
}

// The successor may be kept waiting too, so the youngest of those that wait goes first.
bool Fence::awaits_forgotten_successor(const Credentials& peer, Duration unserved) {
  if (disk_ == nullptr || own_.peer_incarnation != 0 || peer.age <= age()) return false;
  const Duration unwatched = unserved + peer.longest_freeze - age();
  const bool may_have_one = peer.lock == own_.peer_lock
                                ? std::min(unwatched, own_.downtime) >= kLease
                                : peer.longest_freeze > Duration{} || unwatched >= kMaxFreezeWithoutLease;
  if (!may_have_one) return false;
  if (const Time opened = now() - peer.age; youngest_.incarnation == 0 || opened > youngest_.time)
    youngest_ = {peer.incarnation, opened};
  const int turn = peer.incarnation == youngest_.incarnation ? 1 : 2;
  return clock_.awake() - opened_awake_ < turn * std::min(kHolderReturnsWithin, timeout_ / 4);
}

void Fence::revoke(const Credentials& peer) {
  own_.peer_epoch = std::min(std::max(own_.peer_epoch, peer.epoch), kMaxCount - 2) + 1;
  own_.peer_incarnation = 0;
}

Duration Fence::patience() const { return timeout_ < kForever ? timeout_ / 2 : kPatienceWithoutTimeout; }

// Credentials that have waited out this end's freeze in a socket understate the peer's age, so only later ones count.
Fence::Verdict Fence::judge_own_lease(const Credentials& peer) {
  if (!has_lapsed(present(), peer)) {
    lapsed_since_.reset();
    return Verdict::admitted;
  }
  lapsed_since_ = lapsed_since_.value_or(clock_.awake());
  return clock_.awake() - *lapsed_since_ < kPeerRepeatsWithin ? Verdict::not_now : Verdict::lapsed;
}

Fence::Verdict Fence::judge_peer(const Credentials& peer, std::optional<Time> made_after) {
  if (is_superseded(peer)) return Verdict::peer_is_superseded;
  const Credentials own = present();
  if (has_lapsed(peer, own)) return refuse(peer, made_after, Verdict::peer_has_lapsed);
  if (is_forgotten(peer, own)) return refuse(peer, made_after, Verdict::peer_is_forgotten);
  if (former_holder_opened_ && peer.incarnation != own_.peer_incarnation) {
    const Verdict order = judge_order(peer, made_after, *former_holder_opened_);
    if (order != Verdict::admitted) return order;
  }
  if (disk_ == nullptr || own_.peer_lock == 0 || peer.incarnation == holder_.incarnation) return Verdict::admitted;
  if (may_be_older_than_holder(peer)) {
    // A holder that may be running gets the time to return for which its successor would wait anyway.
    if (needs_no_date(peer)) return lets_holder_return(peer, std::min(kSuccessorsWait, timeout_ / 2));
    if (const Verdict order = judge_order(peer, made_after, holder_opened_by_); order != Verdict::admitted)
      return order;
  }
  // This end may have forgotten a sleeper's successor, which is given time to come first.
  if (!is_holder_recalled_ || peer.longest_freeze == Duration{}) return Verdict::admitted;
  return lets_holder_return(peer, std::min(kHolderReturnsWithin, timeout_ / 4));
}

// After a reboot nothing dates the holder. That is no loss if it was never served, and the peer follows the last that
// was.
bool Fence::needs_no_date(const Credentials& peer) const {
  if (peer.longest_freeze > Duration{} || can_date_holder()) return false;
  return accepts_new_peer_ || holder_.last_served == SavedHolder::kNobody || descends_from(peer, holder_.last_served);
}

Fence::Verdict Fence::lets_holder_return(const Credentials& peer, Duration time) const {
  return peer.age > age() && clock_.awake() - opened_awake_ < time ? Verdict::not_now : Verdict::admitted;
}

// A peer replaces a holder only if it is certainly the later of the two.
Fence::Verdict Fence::judge_order(const Credentials& peer, std::optional<Time> made_after, Time holder_opened) {
  const auto is_later = [&](Time made) { return made - with_drift(peer.age) >= holder_opened; };
  if (made_after && is_later(*made_after)) return Verdict::admitted;
  if (!is_later(now())) return Verdict::peer_may_be_older;
  // It may seem later only because its packet was delayed, so a quicker round trip must show it.
  if (doubted_.incarnation != peer.incarnation) doubted_ = {peer.incarnation, clock_.awake()};
  return !made_after || clock_.awake() - doubted_.time < patience() ? Verdict::not_now : Verdict::peer_may_be_older;
}

// This end may have forgotten the peer. Its predecessor may then be served already, or may yet come.
Fence::Verdict Fence::refuse(const Credentials& peer, std::optional<Time> made_after, Verdict refusal) {
  if (peer.epoch == 0 || peer.incarnation == holder_.incarnation) return refusal;
  if (!made_after) return Verdict::not_now;
  // The peer may be unknown here only because it has been with this end's successor.
  if (peer.holders_max_age && *made_after - with_drift(*peer.holders_max_age) > opened_) return Verdict::superseded;
  note_former_holder(*made_after, peer.age);
  const bool is_successor = own_.peer_incarnation != 0 && *made_after - with_drift(peer.age) >= holder_opened_by_;
  return is_successor ? Verdict::successor_has_lapsed : refusal;
}

void Fence::note_former_holder(Time sent, Duration age) {
  former_holder_opened_ = std::max(former_holder_opened_.value_or(Time::min()), sent - with_drift(age));
}

Fence::Verdict Fence::exchange_epochs(const Credentials& peer, uint64_t floor) {
  // The state file could hold neither such an epoch nor its successor.
  if (std::max({peer.epoch, peer.highest_epoch, peer.peer_epoch}) >= kMaxCount - 1) return Verdict::not_now;
  const bool known = peer.incarnation == own_.peer_incarnation;
  const bool foreign = is_foreign(peer);
  // Two incarnations hold the same epoch only if the issuer lost its disk. The second to arrive gets a new epoch.
  const bool clashes = own_.peer_incarnation != 0 && peer.epoch == own_.peer_epoch;
  const bool newcomer = !known && (peer.epoch == 0 || clashes || foreign);
  // A new incarnation must quote the epoch that it replaces. This is a compare-and-swap, which a delayed packet from
  // a dead incarnation cannot win.
  if (!known && (newcomer ? peer.highest_epoch : peer.epoch) < own_.peer_epoch) return Verdict::not_now;
  if (peer.peer_incarnation == own_.incarnation) {
    adopt_epoch(peer.peer_epoch);
  } else {
    if (foreign) own_.epoch = 0;  // This end is a newcomer to that peer, too.
    if (observe_epoch(peer.peer_epoch)) return Verdict::superseded;
    if (is_forgotten(present(), peer)) return Verdict::forgotten;
  }
  own_.peer_epoch = newcomer ? std::max(peer.highest_epoch, floor) + 1 : std::max(own_.peer_epoch, peer.epoch);
  return Verdict::admitted;
}

void Fence::make_holder(const Credentials& peer) {
  if (std::exchange(own_.peer_incarnation, peer.incarnation) == peer.incarnation) return;
  own_.peer_identity = peer.identity;
  own_.peer_attempt = peer.attempt;
  if (disk_ == nullptr) return;
  lease_.on_new_peer(peer.age);
  const Time earlier_expiry = lease_expires_;
  if (disregarded_lock_ != 0 && disregarded_lock_ != peer.lock)
    lease_expires_ = std::max(lease_expires_, opened_awake_ + kSuccessorsWait);
  const bool is_presumed = std::exchange(is_holder_presumed_, false);
  const bool tells_of_holder = peer.may_have_rival && holder_.lock == 0;
  if (((is_presumed || tells_of_holder) && peer.epoch == 0) || (own_.peer_lock != 0 && own_.peer_lock != peer.lock)) {
    // If nobody has served or confirmed the holder since this end was opened, its lease has been running out.
    const Duration passed = tells_of_holder || (is_holder_recalled_ && !can_vouch_for_recalled_holder())
                                ? std::min(clock_.awake() - opened_awake_, peer.age)
                                : Duration{};
    lease_expires_ = clock_.awake() - passed + kSuccessorsWait;
  }
  if (peer.lock != holder_.lock) own_.downtime = kForever;
  if (holder_.last_served == 0)
    holder_.last_served = holder_.incarnation != 0 ? holder_.incarnation : SavedHolder::kNobody;
  const bool has_returned = std::exchange(holder_.incarnation, peer.incarnation) == peer.incarnation;
  holder_.lock = own_.peer_lock = peer.lock;
  // The next opening counts a wait from the saved admission, so one that only goes on keeps its date.
  const bool continues_wait = has_returned && awaits_expiry() && lease_expires_ == earlier_expiry && can_date_holder();
  if (!continues_wait) note_min_age(peer.age);
}

void Fence::note_min_age(Duration age) {
  holder_opened_by_ = now() - less_drift(age);
  holder_.admitted = disk_->uptime();
  holder_.min_age = age;
}

void Fence::renew_lease(Duration stamp) {
  holder_.last_served = 0;
  lease_.renew(stamp);
}

// The holder's first packet may have been delayed, and no successor from within that delay could then prove its age.
void Fence::on_heartbeat(const Stamps& peer) {
  if (disk_ == nullptr) return;
  lease_.on_heartbeat(peer);
  if (now() - less_drift(peer.own) < holder_opened_by_ - kMinRedating) note_min_age(peer.own);
}

// Whoever has the holder's lock, or found a state that the holder saved, was opened after it.
bool Fence::may_be_older_than_holder(const Credentials& peer) const {
  const uint64_t holder = disk_ != nullptr ? holder_.incarnation : own_.peer_incarnation;
  return holder != 0 && peer.incarnation != holder && !descends_from(peer, holder) &&
         (peer.lock == 0 || peer.lock != own_.peer_lock);
}

// A packet's delay only makes its sender seem younger, so a true successor is never refused. Of several packets, the
// least delayed one counts.
bool Fence::is_superseded(const Credentials& peer) {
  if (!may_be_older_than_holder(peer) || !holder_opened_) return false;
  const Time opened = now() - less_drift(peer.age);
  if (peer.incarnation == elder_.incarnation && elder_.time <= opened) return elder_.time < *holder_opened_;
  if (opened >= *holder_opened_) return false;
  elder_ = {peer.incarnation, opened};
  return true;
}

bool Fence::is_foreign(const Credentials& peer) const {
  return own_.peer_identity != 0 && own_.peer_identity != peer.identity && peer.peer_identity != 0 &&
         peer.peer_identity != own_.identity;
}

void Fence::note_holders_age(Time sent, Duration age) {
  const bool was_recalled = std::exchange(is_holder_recalled_, false);
  if (was_recalled) holder_opened_.reset();
  holder_opened_ = std::max(holder_opened_.value_or(Time::min()), sent - with_drift(age));
  if (disk_ != nullptr && (was_recalled || dated_.incarnation != holder_.incarnation)) date_holder();
}

bool Fence::confirm_holder(Duration interval) {
  const bool can_vouch = is_holder_recalled_ ? can_vouch_for_recalled_holder()
                                             : dated_.incarnation != 0 && dated_.incarnation == holder_.incarnation;
  if (!can_vouch || !holder_opened_ || now() - std::max(dated_.time, opened_) < interval) return false;
  date_holder();
  return true;
}

// This end may have been opened on a restored state. So until it has met the holder, it passes its downtime on.
void Fence::date_holder() {
  assert(holder_opened_);
  const Duration unwatched = is_holder_recalled_ ? own_.downtime : Duration{};
  holder_.watched = is_holder_recalled_ ? own_.earlier_watch + age() : Duration{};
  holder_.first_downtime = is_holder_recalled_ ? first_downtime_ : Duration{};
  dated_ = {holder_.incarnation, now()};
  holder_.confirmed = disk_->uptime();
  holder_.confirmed.time -= unwatched;
  holder_.max_age = std::clamp(now() - unwatched - holder_opened_.value_or(Time()), Duration{}, kForever);
}

void Fence::disregard_holder(bool may_have_messages) {
  holder_opened_.reset();
  is_holder_recalled_ = false;
  own_.peer_lock = 0;
  may_have_messages ? void(disregarded_lock_ = holder_.lock) : void(lease_expires_ = Time::min());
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
