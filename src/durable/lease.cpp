#include "durable/lease.h"

#include <algorithm>
#include <utility>

namespace taketurns {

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

void Freezes::note() {
  const Clock::Freezes& freezes = clock_.freezes();
  const Duration total = freezes.at_most - std::exchange(noted_, freezes.at_most);
  if (total == Duration{}) return;
  const Duration length = total - freezes.last < kMaxFreezeWithoutLease ? freezes.last : total;
  ++counts_.own;
  longest_ = std::max(longest_, length);
  if (!first_began_ && length >= kMaxFreezeWithoutLease) first_began_ = freezes.last_ended - length;
}

void Freezes::describe(Credentials& own) const {
  Freezes present = *this;
  present.note();
  own.longest_freeze = present.longest_;
  own.since_freeze = clock_.now() - present.first_began_.value_or(clock_.now());
}

void Freezes::on_heartbeat(const WakeCounts& peer) {
  note();
  counts_.echoed = peer.own;
  if (peer.echoed != counts_.own) return;
  longest_ = {};
  first_began_.reset();
}

}  // namespace taketurns
