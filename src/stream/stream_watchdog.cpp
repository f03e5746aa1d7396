// The part of StreamEnd that turns silence and waits into stalls and failures.
#include <fmt/format.h>

#include "stream/stream_end.h"

namespace taketurns {
namespace {

// How often a waiting end checks whether its wait has become a stall.
constexpr Duration kWaitCheckInterval = std::chrono::milliseconds(100);

// A stream without a timeout waits this long for a last word that it does not need.
constexpr Duration kLongestFarewell = std::chrono::seconds(10);

std::string_view cause_of(Impasse::Kind kind) {
  switch (kind) {
    case Impasse::Kind::no_commit:
      return "the sender waits for a commit, and the receiver waits for another message before it commits";
    case Impasse::Kind::too_much_uncommitted:
      return "the sender waits for a commit at its uncommitted_limit, and the receiver waits for another message";
    case Impasse::Kind::all_are_sending:
      return "the applications wait for each other in a send or a flush, so none of them receives";
    case Impasse::Kind::deadlock:
      return "the sender waits for the receiver to receive or commit, but that is blocked on another stream, and in "
             "the end waits for this sender";
    default:
      return "the sender has yet to catch up with the receiver, or to answer a request to seek";
  }
}

}  // namespace

Waiting StreamEnd::waiting() const {
  if (is_over()) return {};
  if (is_saving() || own_disk_wait() > Duration{}) return {Waiting::For::disk, own_disk_wait()};
  const Waiting::For what = obstacle();
  return {what, what == Waiting::For::nothing ? Duration{} : context_.clock.awake() - last_progress_};
}

void StreamEnd::note_disk_wait(Duration time) {
  reported_disk_wait_ = time;
  if (time > Duration{}) watchdog_.set_now();
}

void StreamEnd::watch_wait() { watchdog_.set_by(context_.clock.now() + kWaitCheckInterval); }

void StreamEnd::note_peer_waiting(const Waiting& waiting) {
  peer_waiting_ = waiting;
  peer_waiting_heard_ = context_.clock.awake();
  if (is_obstructed()) watchdog_.set_now();
}

void StreamEnd::on_opening_heartbeat(const Waiting& waiting) {
  liveness_.on_opening_heartbeat();
  peer_heard_ = true;
  refusal_.reset();
  note_peer_waiting(waiting);
}

void StreamEnd::note_held_back() {
  held_back_since_ = held_back_since_.value_or(context_.clock.awake());
  if (state_ == StreamState::flowing)
    watchdog_.set_by(context_.clock.now() + (*held_back_since_ + kStallAfter - context_.clock.awake()));
}

void StreamEnd::on_heartbeat(const Waiting& waiting, Duration unheard) {
  held_back_since_.reset();
  on_opening_heartbeat(waiting);
  liveness_.on_heartbeat(unheard);
  const Duration time_left = kStallAfter + heartbeat_slack_ - unheard;
  if (state_ == StreamState::flowing && !is_resting()) watchdog_.set_by(context_.clock.now() + time_left);
  if (time_left <= Duration{}) return;
  if (state_ != StreamState::opening && (state_ != StreamState::stalled || is_obstructed())) return;
  enter(StreamState::flowing);
  watchdog_.set_now();
}

// This end noticed the silence later than the peer did, so it stalls after half the usual time, together with the peer.
void StreamEnd::on_deaf_heartbeat(const Waiting& waiting) {
  note_peer_waiting(waiting);
  if (is_resting() || is_asleep()) return;  // Nothing would end such a stream's stall.
  const bool lasting = liveness_.on_deaf_heartbeat() >= kStallAfter / 2;
  if (lasting && state_ == StreamState::flowing) enter(StreamState::stalled);
}

void StreamEnd::rest(SessionWatch& session, Duration length) {
  liveness_.rest(session, *this, length);
  watchdog_.set_by(context_.clock.now() + length);
}

void StreamEnd::wake() {
  liveness_.on_heartbeat({});
  watchdog_.set_by(context_.clock.now() + kStallAfter + heartbeat_slack_);
}

void StreamEnd::end_rest() {
  if (!is_resting()) return;
  liveness_.end_rest();
  watchdog_.set_now();
}

// Setting a timer for each of thousands of streams would take so long that the peer found this end silent in turn.
void StreamEnd::on_session_changed() {
  const Duration time_left = kStallAfter + heartbeat_slack_ - silence();
  if (time_left <= Duration{}) return enter(StreamState::stalled);
  if (liveness_.rests_on_a_silent_session()) return watchdog_.set_by(context_.clock.now() + time_left);
  if (!is_obstructed()) enter(StreamState::flowing);
}

Duration StreamEnd::own_disk_wait() const {
  return std::max({reported_disk_wait_, is_saving() ? context_.disk.stuck_for(durability_->write_began) : Duration{},
                   folder_wait()});
}

// Most looks end at once, and must not hide what else the end waits for.
Duration StreamEnd::folder_wait() const {
  const Duration time = folder() ? folder()->wait() : Duration{};
  return time >= kWaitCheckInterval ? time : Duration{};
}

// A peer that times out on its disk stops reporting, so a wait that had become a stall is assumed to continue.
Duration StreamEnd::peer_disk_wait() const {
  if (peer_waiting_.what != Waiting::For::disk || peer_waiting_.time < kStallAfter) return {};
  return peer_waiting_.time + (context_.clock.awake() - peer_waiting_heard_);
}

bool StreamEnd::is_obstructed() const {
  const Duration held_back = held_back_since_ ? context_.clock.awake() - *held_back_since_ : Duration{};
  return std::max({own_disk_wait(), peer_disk_wait(), impasse().time, held_back}) >= kStallAfter;
}

std::string StreamEnd::stall_cause() const {
  if (own_disk_wait() >= kStallAfter) return "this end's disk does not answer";
  if (peer_disk_wait() >= kStallAfter) return fmt::format("the {}'s disk does not answer", peer_role_);
  if (state_ != StreamState::stalled) return {};
  if (silence() < kStallAfter && held_back_since_) return "a new process waits for its predecessor's lease to expire";
  if (silence() < kStallAfter && impasse().time >= kStallAfter) return std::string(cause_of(impasse().kind));
  return is_blocked() ? "the data does not reach the receiver" : fmt::format("the {} is silent", peer_role_);
}

void StreamEnd::watch() {
  note_presence();
  fail_at_timeout();
  if (telling_until_ && context_.clock.awake() >= *telling_until_) stop_telling();
  if (telling_until_) watchdog_.set(context_.clock.now() + (*telling_until_ - context_.clock.awake()));
  if (is_over() || is_asleep()) return;
  if (folder()) folder()->watch();
  const Duration silent = silence();
  const Duration time_left = timeout_ - liveness_.unexcused(silent);
  on_watched(time_left);
  const bool obstructed = is_obstructed();
  if (std::exchange(was_obstructed_, obstructed) != obstructed) notify();
  const Duration stall_after = kStallAfter + heartbeat_slack_;
  if (state_ == StreamState::flowing && (silent >= stall_after || obstructed)) enter(StreamState::stalled);
  const Duration next = state_ == StreamState::flowing ? std::min(stall_after - silent, time_left) : time_left;
  // Waking often lets the clock measure a pause of this process closely.
  Duration sleep = std::min({next, stall_after, timeout_ / 4});
  if (is_resting() && !liveness_.rests_on_a_silent_session()) {
    sleep = std::max(sleep, liveness_.rest_left());
  } else if (is_resting() && state_ == StreamState::stalled) {
    sleep = std::min(timeout_ - silent, liveness_.rest_length());
  }
  watchdog_.set(context_.clock.now() + sleep);
  if (obstructed || is_saving() || folder_wait() > Duration{} || impasse().time > Duration{}) watch_wait();
}

void StreamEnd::fail_at_timeout() {
  if (timeout_ == kForever && silence() >= kLongestFarewell && needs_no_peer()) mark_finished();
  const Impasse stuck = impasse();
  const bool is_behind = stuck.kind == Impasse::Kind::sender_is_behind;
  const Duration silent = liveness_.unexcused(silence());
  if (is_over() || std::max({silent, own_disk_wait(), peer_disk_wait(), hopeless_for(stuck)}) < timeout_) return;
  if (needs_no_peer()) return mark_finished();
  const std::string time = to_string(timeout_);
  if (own_disk_wait() >= timeout_) {
    fail(ErrorCode::storage, fmt::format("this end's disk has not answered for {}", time));
  } else if (peer_disk_wait() >= timeout_) {
    fail(ErrorCode::storage, fmt::format("the {}'s disk has not answered for {}", peer_role_, time));
  } else if (silent < timeout_ && !is_behind) {
    fail(ErrorCode::aborted, fmt::format("{}, for {} now", cause_of(stuck.kind), time));
  } else if (silent < timeout_) {
    fail(ErrorCode::aborted, fmt::format("the sender has waited {} for an acknowledgement, but cannot get one until it "
                                         "has queued again enough of its old messages to check them. Queue those first",
                                         time));
  } else if (refusal_) {
    enter_failure(refusal_->code(), refusal_->what());  // No Reset is kept, since a later sender may be compatible.
  } else {
    fail(ErrorCode::peer_silent, describe_silence());
  }
}

std::string StreamEnd::describe_silence() const {
  const std::string time = to_string(timeout_);
  const std::string cause = state_ == StreamState::opening
                                ? fmt::format("no {} with this key and stream answered in {}{}", peer_role_, time,
                                              context_.handshake.last_refusal("; "))
                                : fmt::format("the {} {} for {}", peer_role_,
                                              is_blocked() ? "has taken in none of the data" : "has been silent", time);
  return had_ended_ ? cause + ". An earlier run had finished the stream, but nothing confirms that now" : cause;
}

}  // namespace taketurns
