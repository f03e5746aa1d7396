#include "faults/search/failure_checker.h"

#include <algorithm>

#include "durable/lease.h"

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
  if (says(error, "another `source_version`")) findings_.reach("version refused");
  const EndCase& receiver = stream_.ends[kReceiver];
  const bool is_on_record = receiver.saves_cursor && stream_.statement == Statement::attempts;
  if (says(error, "neither end has a record") && receiver.lost_state() && !is_on_record) return;
  if (says(error, "was frozen for") && stream_.statement == Statement::attempts &&
      end.time_away > std::max(stream_.ends[end.role].timeout, kSuccessorsWait))
    return;
  if (says(error, "predecessor was still running") && receiver.had_two_at_once && receiver.saves_cursor) return;
  if (gave_up_a_flush(stream_, error) || really_happened(end, error.code())) return;
  if (error.code() == ErrorCode::fenced && stream_.lacks_a_statement() && says(error, "`attempt`"))
    return findings_.reach("refused without a statement");
  findings_.require(false, end.label,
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
      return peer.has_two_histories() || (own.had_two_at_once && !is_clear_successor(end));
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

// It has the latest attempt. Or it opened after every other incarnation had first flowed, and the peer remembers them.
bool FailureChecker::is_clear_successor(const Incarnation& end) const {
  if (stream_.statement == Statement::attempts) return !end.superseded;
  return !stream_.ends[other(end.role)].lost_state() &&
         std::ranges::all_of(stream_.ends[end.role].incarnations, [&](const Incarnation& rival) {
           return &rival == &end || rival.first_flowed < end.opened || rival.closed_at <= end.opened;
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
