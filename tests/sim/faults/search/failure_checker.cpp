#include "faults/search/failure_checker.h"

#include <algorithm>

namespace taketurns::faults {
namespace {

const Incarnation& present(const EndCase& end) {
  return *std::find_if(end.incarnations.rbegin(), std::prev(end.incarnations.rend()),
                       [](const Incarnation& incarnation) { return !incarnation.superseded; });
}

bool seems_older_than_another(const Incarnation& end, const EndCase& own) {
  return end.clock_jumps > Duration{} && std::ranges::any_of(own.incarnations, [&](const Incarnation& rival) {
           return &rival != &end && rival.opened > end.opened - end.clock_jumps && rival.opened <= end.opened;
         });
}

bool says(const Error& error, std::string_view text) {
  return std::string_view(error.what()).find(text) != std::string_view::npos;
}

bool gave_up_a_flush(const StreamCase& stream, const Error& error) {
  return stream.ends[kSender].flushed_behind && error.code() == ErrorCode::aborted &&
         says(error, "for an acknowledgement");
}

}  // namespace

void FailureChecker::on_finished(const Incarnation& end, const Cursor& queued) {
  findings_.require(end.acknowledged.ended, end.label, "a stream finishes only at its end");
  if (end.role == kSender) {
    findings_.require(!end.seeks_absent_receiver && !stream_.ends[kSender].knows_of_loss, end.label,
                      "a sender does not finish toward a receiver that it cannot know to have the end");
  }
  if (end.role == kSender && stream_.durable && queued.ended) {
    findings_.require(end.source->own_form_of(end.acknowledged) == end.acknowledged, end.label,
                      "a sender finishes only if its own bytes were delivered");
  }
}

void FailureChecker::on_failed(const Incarnation& end, const Error& error) {
  const std::string_view cause = to_string(error.code());
  findings_.reach(fmt::format("{} failed: {}", end.role == kSender ? "sender" : "receiver", cause));
  if (says(error, "neither end has a record") && stream_.ends[kReceiver].lost_state()) return;
  if (gave_up_a_flush(stream_, error) || really_happened(end, error.code())) return;
  findings_.require(error.code() == ErrorCode::fenced && has_grounds_for_doubt(end, error), end.label,
                    fmt::format("a failure has a cause that really happened, unlike {} ({})", cause, error.what()));
}

void FailureChecker::on_call_failed(const Incarnation& end, const std::optional<Error>& shown, const Error& thrown,
                                    const Cursor& place) {
  findings_.require(shown && shown->code() == thrown.code(), end.label, "a call throws only its stream's error");
  const ErrorCode cause = thrown.code();
  const bool peer_left = cause == ErrorCode::peer_restarted || cause == ErrorCode::peer_silent ||
                         (cause == ErrorCode::aborted && !stream_.ends[end.role].aborted && end.first_flowed != kNever);
  // A sender must not say that the end was delivered if it has heard no receiver, or that one has lost it.
  const bool delivered =
      end.first_flowed != kNever && place.ended && end.acknowledged.ended && !stream_.ends[kReceiver].lost_position;
  findings_.require(!(peer_left && delivered && end.role == kSender), end.label,
                    "finish() does not fail for a stream that was delivered");
}

bool FailureChecker::really_happened(const Incarnation& end, ErrorCode cause) const {
  const EndCase& own = stream_.ends[end.role];
  const EndCase& peer = stream_.ends[other(end.role)];
  switch (cause) {
    case ErrorCode::peer_silent:
      return may_hear_nothing(end);
    case ErrorCode::peer_restarted:
      return !stream_.durable && peer.incarnations.size() > 1;
    case ErrorCode::aborted:  // An ephemeral end that is closed, or gives up on its peer, says so.
      return own.aborted || peer.aborted ||
             (!stream_.durable && std::ranges::any_of(peer.incarnations, &Incarnation::is_over));
    case ErrorCode::fenced:
      return peer.has_two_histories() || (own.had_two_at_once && !is_clear_successor(end)) ||
             (end.first_flowed == kNever && seems_older_than_another(end, own));
    case ErrorCode::history_lost:
      return stream_.may_have_lost_history();
    case ErrorCode::diverged:
      return stream_.may_have_diverged();
    case ErrorCode::storage:
      return own.disk_was_full || (stream_.durable && (own.disk_hung || peer.disk_hung) && may_hear_nothing(end));
    default:
      return false;
  }
}

// An end may be fenced with no successor, but only for the doubt that its error states.
bool FailureChecker::has_grounds_for_doubt(const Incarnation& end, const Error& error) {
  const auto is_excused = [&](std::string_view text, bool has_grounds, const char* situation) {
    if (!says(error, text) || !has_grounds) return false;
    findings_.reach(situation);
    return true;
  };
  return is_excused("was frozen", may_have_lapsed(end), kFencedByAFreeze) ||
         is_excused("does not name", may_be_forgotten(end), "fenced at a new peer") ||
         is_excused("was forgotten", may_have_lapsed(end) || may_be_forgotten(end), "fenced with its predecessor") ||
         is_excused("may be the later one", may_lack_proof_of_its_age(end, {}), kFencedWithoutProofOfAge) ||
         is_excused("may be the later one", may_lack_proof_of_its_age(end, end.clock_jumps), kFencedByAClockJump);
}

// It was frozen, and for long enough no process of its peer can have seen whether a successor came. A process dates a
// freeze from when it last ran, so the limits are those of the protocol, less its longest sleep.
bool FailureChecker::may_have_lapsed(const Incarnation& end) const {
  using namespace std::chrono_literals;
  const auto& peers = stream_.ends[other(end.role)].incarnations;
  return stream_.durable && std::ranges::any_of(end.freezes, [&](const Freeze& freeze) {
           const bool had_lease = end.first_flowed < freeze.ended;
           const Duration limit = had_lease ? 2200ms : 750ms;
           return std::ranges::any_of(peers, [&](const Incarnation& peer) {
             if (peer.closed_at < freeze.ended) return false;
             const bool was_away =
                 peer.opened >= freeze.began + (had_lease ? limit : -50ms) || peer.lock != peers.front().lock;
             return freeze.lasts(limit) && was_away;
           });
         });
}

// Either the peer has lost its state while this end was attached, or it has come back without one a lease later.
bool FailureChecker::may_be_forgotten(const Incarnation& end) const {
  const EndCase& peer = stream_.ends[other(end.role)];
  if (!stream_.durable || stream_.ends[end.role].accepts_new_peer || !peer.lost_state()) return false;
  const Duration lease = std::chrono::milliseconds(stream_.ages_are_blurred ? 2900 : 3000);
  return (end.first_flowed != kNever && (peer.state_lost_at >= end.opened || peer.had_two_at_once)) ||
         peer.incarnations.back().opened - (end.opened - end.clock_jumps) >= lease;
}

// A rival with another lock may have been the holder, and the peer cannot date it to before this end's opening.
bool FailureChecker::may_lack_proof_of_its_age(const Incarnation& end, Duration seems_older_by) const {
  const EndCase& own = stream_.ends[end.role];
  const EndCase& peer = stream_.ends[other(end.role)];
  const Time opened = end.opened - seems_older_by - std::chrono::milliseconds(stream_.ages_are_blurred ? 50 : 5);
  // Only a peer that has run since the opening, on a host that has rebooted since it knew the rival, lacks its date.
  const auto has_lost_the_date_of = [&](const Incarnation& rival) {
    return std::ranges::any_of(peer.incarnations, [&](const Incarnation& earlier) {
      return earlier.closed_at > rival.opened && std::ranges::any_of(peer.incarnations, [&](const Incarnation& later) {
               return later.opened > std::max(opened, earlier.opened) && later.boot != earlier.boot;
             });
    });
  };
  // A state names its last two incarnations.
  const auto can_name = [&](const Incarnation& rival) {
    const auto is_between = [&](const Incarnation& each) {
      return rival.opened < each.opened && each.opened < end.opened;
    };
    return std::max(own.state_lost_at, peer.state_lost_at) < rival.opened &&
           std::ranges::count_if(own.incarnations, is_between) < 2;
  };
  return stream_.durable && std::ranges::any_of(own.incarnations, [&](const Incarnation& rival) {
           if (rival.lock == end.lock) return false;
           const bool was_heard_late = std::min(rival.first_flowed, rival.closed_at) > opened;
           // The proof is a round trip that is shorter than the time between the two openings.
           const bool needs_quick_trip =
               stream_.ages_are_blurred && rival.opened > opened - std::chrono::milliseconds(100);
           return was_heard_late || needs_quick_trip || (has_lost_the_date_of(rival) && !can_name(rival));
         });
}

// It opened after every other incarnation had first flowed, and the peer remembers them. It is enough to have opened
// well after a rival, if the peer's present incarnation has served this one.
bool FailureChecker::is_clear_successor(const Incarnation& end) const {
  const EndCase& peer = stream_.ends[other(end.role)];
  const bool peer_knows_its_age = end.has_held_the_stream && !stream_.ages_are_blurred && !peer.had_two_at_once &&
                                  peer.incarnations.back().opened < end.first_flowed;
  return !peer.lost_state() && std::ranges::all_of(stream_.ends[end.role].incarnations, [&](const Incarnation& rival) {
    return &rival == &end || rival.first_flowed < end.opened || rival.closed_at <= end.opened ||
           (peer_knows_its_age && rival.opened + std::chrono::milliseconds(50) < end.opened);
  });
}

bool FailureChecker::may_hear_nothing(const Incarnation& end) const {
  if (end.superseded || (stream_.disturbed && !stream_.ends[end.role].outlasts_faults)) return true;
  if (!stream_.durable && seems_older_than_another(present(stream_.ends[kSender]), stream_.ends[kSender])) return true;
  if (end.seeks_absent_receiver || present(stream_.ends[kSender]).seeks_absent_receiver) return true;
  const Incarnation& peer = present(stream_.ends[other(end.role)]);
  const bool still_answers = stream_.durable && peer.role == kReceiver && peer.state == StreamState::finished &&
                             !stream_.ends[kSender].has_two_histories() && !stream_.ends[kReceiver].had_two_at_once;
  return peer.is_closed() || (peer.is_over() && !still_answers);
}

void FailureChecker::on_silence(const Incarnation& end, Time since, Time now) {
  const Duration silence = now - since;
  if (end.is_over() || silence <= std::chrono::seconds(1)) return;
  findings_.require(end.state != StreamState::flowing, end.label, "a stall shows within a second");
  const EndCase& own = stream_.ends[end.role];
  findings_.require(silence <= own.timeout + std::chrono::milliseconds(10), end.label, "a stream fails at its timeout");
}

void FailureChecker::require_over() {
  for (const EndCase& end : stream_.ends) {
    for (const Incarnation& incarnation : end.incarnations) {
      findings_.require(incarnation.is_over(), incarnation.label, "once the faults end, a stream finishes or fails");
    }
  }
}

void FailureChecker::require_finished() {
  require_over();
  if (stream_.may_have_lost_history() || stream_.may_have_diverged()) return;
  for (const EndCase& end : stream_.ends) {
    findings_.require(present(end).state == StreamState::finished, present(end).label,
                      "started afresh, a stream finishes unless its history is lost or its source has changed");
  }
}

}  // namespace taketurns::faults
