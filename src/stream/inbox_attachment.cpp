// The part of Inbox that admits a sender, answers it, and lets it go.
#include <fmt/format.h>

#include "stream/inbox.h"
#include "stream/inbox_table.h"

namespace taketurns {

void Inbox::save_first_addresses() {
  if (is_over()) return;
  ledger_.first_addresses = HostSet::of(context_.platform.network.own_addresses());
  save(committing_);
}

void Inbox::on_offer(InboxTable& session, const Offer& offer) {
  if (!admit(session, offer)) return;
  detach();
  session_ = &session;
  binding_ = offer.binding;
  session.attach(binding_, *this);
  ledger_.peer = {offer.credentials.identity, offer.receiver_name};
  first_wait_.cancel();
  ledger_.first_addresses = {};
  sender_seeks_ = offer.seekable;
  sender_acknowledged_ = offer.acknowledged_bytes;
  peer_heard_ = true;
  reassembly_.forget_incomplete();
  if (reassembly_.whole().messages == 0) ledger_.source_version = offer.source_version;
  answer_ = {.binding = binding_,
             .seekable = seekable_,
             .committed = committed_,
             .held = reassembly_.whole(),
             .handed_over = reassembly_.handed_over().messages,
             .age_at_offer = fence_.age(),
             .crc_bytes = ledger_.crc_bytes,
             .source_version = ledger_.source_version};
  const std::optional<Cursor> commit = ledger_.history().last_within_bytes(offer.acknowledged_bytes);
  if (offer.acknowledged_bytes < committed_.bytes && commit && commit->messages > 0) answer_.last_acknowledged = commit;
  answered_at_.reset();
  announced_ = {};
  save_commit();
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

  if (offer.is_inquiry) {
    if (!durable_ || is_stranger(offer)) return reject(Detached{offer.binding});
    if (offer.credentials.incarnation == own.peer_incarnation) liveness_.excuse_silence_once();
    if (offer.credentials.attempt < own.peer_attempt)
      return reject(reset_for(offer.binding, Fence::Verdict::peer_is_past_attempt).value());
    if (!fence_.is_superseded(offer.credentials)) return reject(Detached{offer.binding});
    return reject(reset_for(offer.binding, Fence::Verdict::peer_is_superseded).value());
  }
  if (offer.durable != durable_) {
    constexpr std::string_view kCause = "one end is durable and the other is not";
    refusal_.emplace(ErrorCode::incompatible,
                     fmt::format("the sender at {} was refused: {}", to_string(session.peer()), kCause));
    return reset(ErrorCode::incompatible, kCause);
  }
  if (is_stranger(offer)) return reject(Detached{offer.binding, Detached::Cause::stranger});
  if (const std::string_view doubt = doubt_about_name(offer); !doubt.empty()) {
    return reject(Detached{.binding = offer.binding, .cause = Detached::Cause::stranger, .reason = doubt});
  }
  if (!durable_) {
    if (offer.credentials.epoch != 0 && offer.credentials.peer_incarnation != own.incarnation) {
      if (predecessor_ && predecessor_->sender == offer.credentials.incarnation)
        return reject(Reset{offer.binding, predecessor_->code, predecessor_->reason});
      return reset(ErrorCode::peer_restarted, kEphemeralPeerRestarted);
    }
    if (own.epoch != 0 && offer.credentials.incarnation != own.peer_incarnation) {
      // The new sender must wait until the application reopens the stream.
      if (offer.credentials.highest_epoch >= own.peer_epoch && !fence_.is_superseded(offer.credentials)) {
        if (needs_no_peer()) mark_finished();
        fail(ErrorCode::peer_restarted, "the sender has restarted, and the stream is ephemeral");
      }
      return reject(not_now);
    }
  }
  if (state_ == StreamState::failed) {
    const std::optional<Reset> failure = reset_for(offer.binding);
    if (!failure) return reject(not_now);
    stop_telling();
    return reject(*failure);
  }
  // One new sender must get its Answer before another may replace it, or two would replace each other for ever.
  const bool answer_pending = session_ != nullptr && settled_epoch() != own.peer_epoch;
  if (answer_pending && offer.credentials.incarnation != own.peer_incarnation) return reject(not_now);
  if (fence_.awaits_forgotten_successor(offer.credentials, offer.unserved)) return reject(not_now);
  const auto made_after = offer.made_after != 0 ? std::optional(Time(Duration(offer.made_after))) : std::nullopt;
  Credentials sender = offer.credentials;
  sender.tenure = tenure_of(offer);
  const Fence::Verdict verdict = admit_peer(sender, made_after, durable_ ? 0 : ephemeral_epoch_);
  if (verdict == Fence::Verdict::peer_is_forgotten) return reject(detached(offer.binding, Detached::Cause::new_peer));
  if (verdict == Fence::Verdict::successor_has_lapsed && !is_over()) {
    fence_.revoke(offer.credentials);
    detach();
    save_commit();
  }
  if (!durable_) ephemeral_epoch_ = std::max(ephemeral_epoch_, own.peer_epoch);
  if (const std::optional<Reset> refusal = reset_for(offer.binding, verdict)) return reject(*refusal);
  return verdict == Fence::Verdict::admitted || reject(detached(offer.binding, not_now.cause));
}

// A lease rules out the sender's successor, but not that this end is another worker. Only its cursor or its address
// speaks against that. A sender that cannot repair a loss is let in, so that both ends report the loss.
Tenure Inbox::tenure_of(const Offer& offer) const {
  const bool has_lost_data = committed_.bytes < offer.acknowledged_bytes;
  if (has_lost_data && !(seekable_ && offer.seekable)) return Tenure::open;
  const bool continues_stream = !has_lost_data && (committed_.messages > 0 || offer.is_for_standby);
  return offer.credentials.tenure == Tenure::leased && !continues_stream ? Tenure::closed : offer.credentials.tenure;
}

// A receiver with another state is taken for the sender's last one on an empty disk, unless its name differs too.
bool Inbox::is_stranger(const Offer& offer) const {
  const bool has_another_name = ledger_.peer.receiver_name != 0 && ledger_.peer.receiver_name != offer.receiver_name;
  return offer.knows_receiver && offer.credentials.peer_identity != fence_.credentials().identity && has_another_name;
}

// Only the name says that a receiver which has never attached is the last one on an empty disk. So the name must have
// been resolved, and a worker that has moved to the last one's address must wait until the name leads elsewhere.
std::string_view Inbox::doubt_about_name(const Offer& offer) const {
  const bool is_new = ledger_.peer.identity == 0 && ledger_.resumed.start == Cursor{};
  if (!is_new || !offer.knows_receiver || offer.credentials.peer_identity == fence_.credentials().identity) return {};
  if (offer.name_is_unconfirmed) return "has another state than the last one, and the name server does not answer";
  if (!offer.same_address) return {};
  const HostSet dialled = HostSet::of({&*offer.same_address, 1});
  const HostSet present = HostSet::of(context_.platform.network.own_addresses());
  const bool has_moved_in = context_.platform.network.listens_at(*offer.same_address) &&
                            !ledger_.first_addresses.includes(dialled) && !present.includes(ledger_.first_addresses);
  return has_moved_in
             ? "has moved to the last one's address with another state, so the name may be out of date. If the "
               "name is right, remove that receiver's state file"
             : "";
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
  if (!can_answer()) return send_keepalive();
  answer_.credentials = fence_.present();
  answered_at_ = answered_at_.value_or(fence_.now());
  session_->send(answer_);
}

void Inbox::send_keepalive() {
  session_->send(Status{.binding = binding_,
                        .committed = is_position_confirmed_ ? committed_ : Cursor{},
                        .waiting = WaitReport::of(waiting()),
                        .stamps = fence_.lease().take_stamps()});
}

// An unsaved epoch could be issued again after a crash, and an old Offer that quoted it would then displace its holder.
// A finished stream is the exception: it cannot report a disk failure, so it answers even if its disk does not.
uint64_t Inbox::settled_epoch() const {
  const bool cannot_save = state_ == StreamState::finished && (ledger_.has_failed() || own_disk_wait() >= kStallAfter);
  return cannot_save ? fence_.credentials().peer_epoch : ledger_.saved().peer_epoch;
}

Detached Inbox::detached(const Binding& binding, Detached::Cause cause) const {
  if (state_ == StreamState::finished && cause == Detached::Cause::closed) cause = Detached::Cause::finished;
  if (state_ == StreamState::failed && cause != Detached::Cause::foreign) cause = Detached::Cause::failed;
  return {binding,
          cause,
          settled_epoch(),
          is_position_confirmed_ ? committed_ : Cursor{},
          {},
          static_cast<uint64_t>(fence_.now().time_since_epoch().count()),
          is_fenced() && fence_.lease().was_granted() ? fence_.age() : Duration{}};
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
