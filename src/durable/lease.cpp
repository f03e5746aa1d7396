#include "durable/lease.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// Two readings of the time suspended differ by far less than this, unless the host was.
constexpr Duration kMinSuspension = std::chrono::milliseconds(250);

}  // namespace

bool has_lapsed(const Credentials& end, const Credentials& peer) {
  const bool is_ephemeral = end.lock == 0;
  if (is_ephemeral || end.peer_incarnation == peer.incarnation) return false;
  const bool is_known = peer.peer_lock == end.lock;
  Duration unwatched = std::min(end.longest_freeze, end.since_freeze);
  // A peer with another lock vouches for nothing, since the last one may have lived on and admitted a successor.
  if (end.peer_lock == 0 || end.peer_lock == peer.lock) {
    const Duration watched = peer.age + (is_known ? peer.earlier_watch : Duration{});
    unwatched = std::min({unwatched, end.since_freeze - watched, is_known ? peer.downtime : kForever});
  }
  return is_known || end.epoch != 0 ? unwatched >= kLease : unwatched > Duration{};
}

Lease::Lease(const Clock& clock, const Disk* disk)
    : clock_(clock),
      disk_(disk),
      frozen_(clock.freezes().at_most),
      suspended_(disk != nullptr ? disk->time_suspended() : Duration{}) {}

void Lease::note_freezes() {
  if (disk_ == nullptr) return;
  const Time last_noted = std::exchange(noted_at_, now());
  const Clock::Freezes& freezes = clock_.freezes();
  const Duration total = freezes.at_most - std::exchange(frozen_, freezes.at_most);
  const Duration length = total - freezes.last < kMaxFreezeWithoutLease ? freezes.last : total;
  if (const Duration suspension = disk_->time_suspended() - suspended_; suspension >= kMinSuspension) {
    suspended_ += suspension;
    add_freeze(suspension + total, last_noted);
  } else if (total > Duration{}) {
    add_freeze(length, noted_at_ - (clock_.now() - freezes.last_ended) - length);
  }
}

bool Lease::was_lost(Duration silence) {
  if (holds() || !was_granted()) return false;
  note_freezes();
  return longest_freeze_ + silence >= kLease;
}

void Lease::add_freeze(Duration length, Time began) {
  woke_at_ = std::chrono::floor<std::chrono::microseconds>(noted_at_ - opened_);  // A stamp is no more exact.
  length = std::min(length, woke_at_);
  longest_freeze_ = std::max(longest_freeze_, length);
  if (!first_freeze_began_ && length >= kMaxFreezeWithoutLease) first_freeze_began_ = std::max(began, opened_);
}

void Lease::describe(Credentials& own) const {
  Lease present = *this;
  present.note_freezes();
  const Time time = now();
  own.age = time - opened_;
  own.longest_freeze = present.longest_freeze_;
  own.since_freeze = time - present.first_freeze_began_.value_or(time);
}

Stamps Lease::take_stamps() { return disk_ != nullptr ? Stamps{age(), echoed_ = peers_stamp_} : Stamps{}; }

// A heartbeat that echoes an earlier stamp may have waited out the freeze in a socket.
void Lease::on_heartbeat(const Stamps& peer) {
  note_freezes();
  peers_stamp_ = std::max(peers_stamp_, peer.own);
  if (peer.echoed < woke_at_) return;
  longest_freeze_ = {};
  first_freeze_began_.reset();
}

void Lease::renew(Duration stamp) {
  if (disk_ != nullptr && stamp <= age()) renewed_at_ = std::max(renewed_at_.value_or(stamp), stamp);
}

}  // namespace taketurns
