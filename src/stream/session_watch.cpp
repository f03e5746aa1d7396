#include "stream/session_watch.h"

#include "stream/stream_end.h"

namespace taketurns {
namespace {

constexpr Duration kCheckInterval = StreamEnd::kHeartbeat / 4;

}  // namespace

SessionWatch::Place SessionWatch::add(Member& member) {
  timer_.set_by(clock_.now() + kCheckInterval);
  return members_.insert(members_.end(), &member);
}

void SessionWatch::on_heard(Duration ago) {
  last_heard_ = std::max(last_heard_, clock_.awake() - ago);
  if (!is_silent_ || ago >= StreamEnd::kStallAfter) return;
  last_trouble_ = clock_.awake();
  set_silent(false);
}

void SessionWatch::on_peer_deaf() {
  last_trouble_ = clock_.awake();
  last_heard_ = std::min(last_heard_, clock_.awake() - StreamEnd::kStallAfter / 2);
}

// The members take turns, so that one whose other end has gone cannot make the session look silent.
void SessionWatch::check() {
  if (members_.empty()) return;
  timer_.set(clock_.now() + kCheckInterval);
  if (last_heard_ > clock_.awake() - (StreamEnd::kHeartbeat - kCheckInterval)) return;
  if (!is_silent_ && last_heard_ <= clock_.awake() - StreamEnd::kStallAfter) set_silent(true);
  members_.splice(members_.end(), members_, members_.begin());
  members_.back()->probe();
}

void SessionWatch::set_silent(bool silent) {
  is_silent_ = silent;
  for (Member* member : members_) member->on_session_changed();
}

}  // namespace taketurns
