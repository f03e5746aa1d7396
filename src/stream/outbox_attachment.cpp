// The part of Outbox that attaches to a receiver, and takes its frames.
#include <fmt/format.h>

#include "stream/outbox.h"
#include "stream/stream_flow.h"

namespace taketurns {

bool Outbox::knows_receiver() const { return durability_ && ledger().peer.dialled == flow_.peer_name(); }

// One invitation proves nothing, since the session may be with a process that has only just been replaced.
void Outbox::on_invitation(const Address& from, uint64_t identity) {
  const bool is_elsewhere = flow_.is_answered() && flow_.responder() != identity;
  const bool was_elsewhere = std::exchange(was_invited_elsewhere_, is_elsewhere);
  misdirection_ = is_elsewhere && was_elsewhere ? std::optional(from) : std::nullopt;
  flow_.on_invitation(from);
}

void Outbox::on_new_session() {
  was_refused_ = has_refused_receiver_ = false;
  if (!durability_ && attached_at_ && flow_.responder() != responder_) {
    refusal_.emplace(ErrorCode::peer_restarted,
                     "the receiver is silent, another process answers under its name, and the stream is ephemeral");
  }
  rebind();
  request_soon();
}

void Outbox::rebind() {
  wake_if_asleep();
  if (is_resting()) request_soon();
  binding_ = flow_.rebind(binding_);
  attachment_ = Attachment::offered;
  reported_commit_ = verified_commit_ = {};
  credit_ = {};
  waits_.end_impasse();
  on_queue_changed();
}

void Outbox::on_frame(const Answer& answer) {
  note_presence();
  // A finished sender attaches again only to confirm the end.
  const bool confirms = state_ == StreamState::finished && telling_until_;
  if (has_answer() || reported_failure_ || !failure_after_saving_.empty() || (is_over() && !confirms)) return;
  if (confirms && answer.committed != last_verified_commit_) {
    doubt_saved_end(answer.committed);
    return stop_telling();
  }
  if (!admit(answer)) return;
  attachment_ = Attachment::answered;
  answer_ = answer;
  responder_ = flow_.responder();
  attached_at_ = peer();
  echo_ = LeaseEcho(answer.stamp);
  linger_until_.reset();
  receiver_has_left_ = false;
  last_reached_ = context_.clock.awake();
  on_heartbeat({});
  note_progress();
  watch_wait();
  durability_ ? take_position() : take_ephemeral_position();
  on_queue_changed();
  request_soon();
}

bool Outbox::admit(const Answer& answer) {
  using Verdict = Fence::Verdict;
  if (!is_latest(answer)) return false;
  if (repeats_predecessors_messages(answer)) {
    refuse_receiver({binding_, static_cast<uint8_t>(ErrorCode::history_lost), kPredecessorTookMore});
    return false;
  }
  const Verdict verdict = admit_peer(answer.credentials);
  if (verdict == Verdict::admitted) {
    if (folder()) folder()->admit(attempt_of(answer.credentials));
    has_refused_receiver_ = false;
    fence_.confirm_holder();  // A receiver answers only once it has saved its state.
    return true;
  }
  if (const std::optional<Reset> refusal = reset_for(binding_, verdict)) {
    refuse_receiver(*refusal);
  } else {
    verdict == Verdict::not_now ? rebind() : stop_telling();
  }
  return false;
}

void Outbox::on_frame(const Status& status) {
  note_presence();
  if (is_over()) {
    if (state_ == StreamState::finished && status.finished) stop_telling();
    return;
  }
  if (has_answer()) echo_.on_stamp(status.stamp);
  if (durability_ && has_answer() && ledger().wanted().holder.awaits_expiry) save_holder();
  const Waiting receiver = status.waiting.read();
  if (has_answer() && !renew_lease(status)) {
    if (has_answer() && status.silence < kStallAfter) on_opening_heartbeat(receiver);
    return;
  }
  if (status.credit.messages_below == 0) {
    if (has_answer()) {
      note_progress();
      note_held_back();
    } else {
      doubt_saved_end(status.committed);
    }
    linger_until_.reset();
    if (!has_refused_receiver_) on_opening_heartbeat(receiver);
    return;
  }
  if (!has_answer() || attachment_ == Attachment::behind) return;
  const uint64_t handed_over = status.credit.messages_below - Credit::kMaxMessagesAhead;
  queue_.on_handed_over(handed_over);
  note_hand_over(status, handed_over);
  on_heartbeat(receiver, note_silence(status.silence));
  flow_.watch().on_heard(status.silence);
  await_next_heartbeat(status);
  if (echo_.is_owed() && handed_over < queue_.end().messages) request_soon();
  follow_credit(status.credit);
  follow_commit(status.committed);
  if (status.replayed && is_replaying()) check_replay(*status.replayed);
  if (is_replaying() && !is_over()) check_replay_by_own_history();
  // Messages must be kept until their commit is saved, so while the receiver's disk is slow they free no queue space.
  if (!is_slow_save(receiver)) follow_hand_over(handed_over);
  watch_for_impasse(status, handed_over);
  if (status.finished && reported_commit_.ended) mark_finished();
  on_queue_changed();
}

// A Status shows life only as far as heartbeats and data get through to the receiver. Its silence includes any time for
// which this process was frozen, so it never undoes what an earlier Status has shown.
Duration Outbox::note_silence(Duration at_receiver) {
  const Time now = context_.clock.awake();
  last_reached_ = std::max(last_reached_, now - at_receiver);
  return std::max(now - last_reached_, blocked_for());
}

Duration Outbox::blocked_for() const {
  const std::optional<LostData> lost = queue_.blocked_since();
  return lost ? flow_.blocked_for(*lost) : Duration{};
}

void Outbox::on_frame(const Detached& detached) {
  using Cause = Detached::Cause;
  if (is_over()) return on_detached_when_over(detached);
  if (!durability_ && has_answer() && detached.committed) follow_commit({*detached.committed});
  if (detached.committed) doubt_saved_end(*detached.committed);
  receiver_has_left_ |= has_answer() && detached.committed;
  // The receiver has closed after committing everything, or another one has its address by now.
  if (has_delivered_end() && (!durability_ || detached.cause == Cause::finished || detached.cause == Cause::stranger)) {
    mark_finished();
  }
  if (!durability_ && !is_over() && responder_ != 0 && responder_ != flow_.responder()) {
    return on_frame(Reset{binding_, static_cast<uint8_t>(ErrorCode::peer_restarted), kEphemeralPeerRestarted});
  }
  if (detached.cause == Cause::new_peer && !flow_.destination().has_others())
    return fail_at_new_peer(detached.committed.value_or(Cursor{}));
  if (detached.cause == Cause::stranger) {
    refusal_.emplace(
        ErrorCode::peer_silent,
        "the receiver there is not this stream's. It has another `receiver_name`, or is known by another name");
  } else if (detached.cause == Cause::new_peer) {
    refusal_.emplace(ErrorCode::fenced, fmt::format("the receiver says: {}", kNewReceiver));
  } else if (detached.cause == Cause::unlisted) {
    refusal_.emplace(ErrorCode::storage, fmt::format("the receiver says: {}", kUnlistedPeer));
  } else if (detached.cause == Cause::unproven) {
    refusal_.emplace(ErrorCode::fenced,
                     "the receiver there is a new process on another folder, and needs a higher `attempt`");
  }
  was_refused_ |= !has_answer();
  const bool news = has_answer() || detached.sender_epoch > fence_.credentials().highest_epoch;
  if (is_superseded_by(detached)) return fail_as_superseded();
  rebind();
  if (news) request_soon();
}

// An ephemeral sender is not fenced, because the receiver decides which sender it accepts. A receiver that lets go of a
// sender before its Answer may name the epoch that it has just issued to that very sender.
bool Outbox::is_superseded_by(const Detached& detached) {
  const bool is_verdict = has_answer() || detached.cause == Detached::Cause::not_now;
  return fence_.observe_epoch(detached.sender_epoch) && durability_ && is_verdict;
}

void Outbox::on_detached_when_over(const Detached& detached) {
  using Cause = Detached::Cause;
  const bool is_superseded = is_superseded_by(detached);
  // A durable receiver that has closed or failed may be opened again, and would then wait for the end's confirmation.
  const bool is_gone =
      (has_answer() || detached.cause == Cause::failed) && (state_ == StreamState::failed || !durability_);
  if (is_superseded || is_gone || detached.cause == Cause::finished || detached.cause == Cause::stranger)
    stop_telling();
  rebind();
}

void Outbox::on_frame(const Reset& reset) {
  if (has_answer() && !is_over()) send_reset({binding_, reset.code});  // The receiver then knows that it was heard.
  const auto code = static_cast<ErrorCode>(reset.code);
  if (code == ErrorCode::history_lost) note_reported_loss();
  // A Reset does not fail a finished transfer if the receiver has shown that it holds the end.
  if (has_delivered_end()) {
    mark_finished();
  } else if (!is_over()) {
    if (code == ErrorCode::aborted || code == ErrorCode::diverged) doubt_saved_end({});
    reported_failure_.emplace(code, std::string(reset.reason));
    fail_as_reported();
  }
  stop_telling();
}

void Outbox::fail_at_new_peer(const Cursor& committed) {
  peer_heard_ = true;
  if (durability_ && is_before(committed, ledger().wanted().cursor)) note_reported_loss();
  on_frame(Reset{binding_, static_cast<uint8_t>(ErrorCode::fenced), kNewReceiver});
}

// The process may end as soon as the stream has failed, so a doubt is saved first.
void Outbox::fail_as_reported() {
  if (!reported_failure_ || (durability_ && ledger().is_in_doubt && !ledger().saved().is_in_doubt)) return;
  fail(Reset{binding_, static_cast<uint8_t>(reported_failure_->code()), reported_failure_->what()});
}

}  // namespace taketurns
