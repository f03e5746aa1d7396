// The part of Inbox that admits a sender, answers it, and lets it go.
#include <fmt/format.h>

#include "stream/inbox.h"
#include "stream/inbox_table.h"

namespace taketurns {

void Inbox::on_offer(InboxTable& session, const Offer& offer) {
  note_presence();
  if (!admit(session, offer)) return;
  detach();
  if (folder() && folder()->admit(attempt_of(offer.credentials))) drop_unreceived();
  session_ = &session;
  binding_ = offer.binding;
  session.attach(binding_, *this);
  sender_opened_ = context_.clock.now() - offer.age;
  if (offer.has_saved_itself) fence_.confirm_holder();
  sender_acknowledged_ = offer.acknowledged_bytes;
  peer_heard_ = true;
  reassembly_.forget_incomplete();
  answer_ = {.binding = binding_,
             .credentials = fence_.credentials(),
             .seekable = seekable_,
             .committed = committed_,
             .held = reassembly_.whole(),
             .handed_over = reassembly_.handed_over().messages};
  announced_ = {};
  if (durability_) record_sender(offer);
  on_offer_repeated();
}

// Returns whether the Offer is admitted, and sends the rejection if it is not.
bool Inbox::admit(InboxTable& session, const Offer& offer) {
  const Credentials& own = fence_.credentials();
  const auto reject = [&](const Frame& reply) {
    session.send(reply);
    return false;
  };
  const auto reset = [&](ErrorCode code, std::string_view reason) {
    return reject(Reset{offer.binding, static_cast<uint8_t>(code), reason});
  };
  const Detached not_now = detached(
      offer.binding, fence_.is_foreign(offer.credentials) ? Detached::Cause::foreign : Detached::Cause::not_now);
  const auto refuse_options = [&](std::string_view cause) {
    refusal_.emplace(ErrorCode::incompatible,
                     fmt::format("the sender at {} was refused: {}", to_string(session.peer()), cause));
    return reset(ErrorCode::incompatible, cause);
  };

  if ((offer.safeguard != Safeguard::none) != (durability_ != nullptr))
    return refuse_options("one end is durable and the other is not");
  // Each end learns of the other's latest attempt only in its own way. Another worker may have another way.
  const bool names_differ = offer.receiver_name != fence_.receiver_name();
  const bool is_other_worker = names_differ && offer.receiver_name != 0 && fence_.receiver_name() != 0;
  if (offer.safeguard != fence_.safeguard() && !is_other_worker)
    return refuse_options("both ends must have the same one of `no_rivals`, `attempt` and `attempts_folder`");
  if (fence_.is_stranger(offer, durability_ ? ledger().peer.dialled : 0)) {
    const std::string cause = fmt::format("the sender at {} asks for another receiver", to_string(session.peer()));
    refusal_.emplace(ErrorCode::peer_silent, cause + ". Both ends must give the same `receiver_name`");
    return reject(Detached{offer.binding, Detached::Cause::stranger});
  }
  if (!durability_) {
    if (offer.credentials.epoch != 0 && offer.credentials.peer_incarnation != own.incarnation) {
      if (predecessor_ && predecessor_->sender == offer.credentials.incarnation)
        return reject(Reset{offer.binding, predecessor_->code, predecessor_->reason});
      return reset(ErrorCode::peer_restarted, kEphemeralPeerRestarted);
    }
    if (own.epoch != 0 && offer.credentials.incarnation != own.peer_incarnation) {
      // The new sender must wait until the application reopens the stream. One from before the present one has only
      // woken.
      if (offer.credentials.highest_epoch >= own.peer_epoch && context_.clock.now() - offer.age >= sender_opened_) {
        if (needs_no_peer()) mark_finished();
        fail(ErrorCode::peer_restarted, "the sender has restarted, and the stream is ephemeral");
      }
      return reject(not_now);
    }
  }
  // The failure of an attempt that has been replaced is nothing to its successor's sender.
  const std::optional<Reset> failure = reset_for(offer.binding);
  const bool is_replaced = folder() ? folder()->is_lost() : own.origin.attempt < offer.credentials.peer_attempt;
  if (state_ == StreamState::failed ? !failure || is_replaced : folder() && is_replaced) return reject(not_now);
  if (!is_senders_turn(session, offer)) return false;
  if (failure) {
    stop_telling();
    return reject(*failure);
  }
  // One new sender must get its Answer before another may replace it, or two would replace each other for ever.
  const bool answer_pending = session_ != nullptr && settled_epoch() != own.peer_epoch;
  if (answer_pending && offer.credentials.incarnation != own.peer_incarnation) return reject(not_now);
  const Fence::Verdict order = fence_.judge(offer.credentials);
  const bool is_new = (order == Fence::Verdict::admitted || order == Fence::Verdict::unproven) &&
                      fence_.is_new_to(offer, committed_.bytes);
  // No statement would repair this loss, so both ends report it. One that has held the stream is only out of date.
  const bool has_lost_data = committed_.bytes < offer.acknowledged_bytes && !(seekable_ && offer.seekable);
  if ((is_new || order == Fence::Verdict::unproven) && has_lost_data && own.epoch == 0 && !is_over()) {
    fail(ErrorCode::history_lost, fmt::format("the receiver holds {} bytes, but had acknowledged {}", committed_.bytes,
                                              offer.acknowledged_bytes));
    return reject(reset_for(offer.binding).value());
  }
  if (is_new) {  // This may be another worker, which a stray sender must not fail.
    refusal_.emplace(ErrorCode::fenced, fmt::format("this receiver was refused, since {}", kNewReceiver));
    return reject(detached(offer.binding, Detached::Cause::new_peer));
  }
  const Fence::Verdict verdict = admit_peer(offer.credentials, durability_ ? 0 : ephemeral_epoch_);
  if (verdict == Fence::Verdict::unproven) return reject(Detached{offer.binding, Detached::Cause::unproven});
  if (!durability_) ephemeral_epoch_ = std::max(ephemeral_epoch_, own.peer_epoch);
  if (const std::optional<Reset> refusal = reset_for(offer.binding, verdict)) return reject(*refusal);
  return verdict == Fence::Verdict::admitted || reject(detached(offer.binding, not_now.cause));
}

bool Inbox::is_senders_turn(InboxTable& session, const Offer& offer) {
  const std::optional<Standing> standing = standing_of(offer.credentials);
  if (standing == Standing::replaced) session.send(reset_for_replaced(offer.binding));
  if (standing == Standing::absent) session.send(Detached{offer.binding, Detached::Cause::unlisted});
  if (!standing) session.postpone(keepalive(offer.binding));
  if (folder()) return standing == Standing::latest;
  // Without attempts, a sender from before the present one has probably only woken. So it waits while that is heard.
  const bool has_rival = fence_.safeguard() == Safeguard::no_rivals && answer_accepted_ && silence() < kStallAfter &&
                         offer.credentials.incarnation != fence_.credentials().peer_incarnation &&
                         offer.credentials.origin.lock != fence_.credentials().peer_origin.lock;
  const bool waits = has_rival && context_.clock.now() - offer.age < sender_opened_ && offer.credentials.epoch == 0 &&
                     fence_.judge(offer.credentials) == Fence::Verdict::admitted;
  if (waits) session.send(Detached{offer.binding});
  return !waits;
}

// A sender that repeats its Offer after the Answer was sent cannot hear this end, so that does not end the silence.
void Inbox::on_offer_repeated() {
  if (!can_answer()) on_opening_heartbeat({});
  stop_telling();
  answer();
}

void Inbox::answer() {
  if (session_ == nullptr) return;
  if (const std::optional<Reset> failure = reset_for(binding_)) return session_->send(*failure);
  if (!can_answer()) return session_->send(keepalive(binding_));
  answer_.credentials = fence_.credentials();
  answer_.stamp = stamp();
  session_->send(answer_);
}

Status Inbox::keepalive(const Binding& binding) const {
  return {.binding = binding,
          .committed = is_position_confirmed_ ? committed_ : Cursor{},
          .waiting = WaitReport::of(waiting()),
          .stamp = stamp()};
}

Detached Inbox::detached(const Binding& binding, Detached::Cause cause) const {
  if (state_ == StreamState::finished && cause == Detached::Cause::closed) cause = Detached::Cause::finished;
  if (state_ == StreamState::failed && cause != Detached::Cause::foreign) cause = Detached::Cause::failed;
  return {binding, cause, settled_epoch(), is_position_confirmed_ ? committed_ : Cursor{}};
}

void Inbox::detach() {
  if (session_ == nullptr) return;
  InboxTable& session = *session_;
  on_detached();
  session.detach(detached(binding_, Detached::Cause::closed));
}

void Inbox::on_detached() {
  end_rest();
  reassembly_.cancel_reservations();
  last_peer_ = peer();
  session_ = nullptr;
  answer_accepted_ = status_owed_ = false;
  impasse_ = {};
}

}  // namespace taketurns
