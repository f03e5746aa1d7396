// The part of Inbox that only a durable stream runs: resuming, saving commits, and the lease.
#include <fmt/format.h>

#include "stream/inbox.h"

namespace taketurns {

void Inbox::resume(const ReceiverOptions& options) {
  // Nothing in a state folder tells a restart from a restore, or a first run from one whose folders were both wiped.
  if (!options.resume_from && !seekable_ && !options.at_least_once) {
    refuse(
        "a durable receiver must say where it resumes. Pass the cursor that you save with your own state as "
        "`resume_from`, and a zero cursor at first. Or set `at_least_once`, if messages may come again after a crash "
        "or a restore");
  }
  if (is_before(committed_, ledger().saved().cursor) && !seekable_) {
    fail(ErrorCode::history_lost, fmt::format("the receiving application resumes at byte {}, but had committed {}",
                                              committed_.bytes, ledger().saved().cursor.bytes));
  }
  if (!ledger().resumed.is_linked) {
    ledger().remember({});
    ledger().source_version = Ledger::kUnknownVersion;
  }
  durability_->committed_ends.emplace(context_.disk, name_, ledger().history(), ledger().resumed.start, timeout_);
}

// Notes the admitted sender, and completes the Answer.
void Inbox::record_sender(const Offer& offer) {
  ledger().peer = {offer.credentials.identity, offer.dialled};
  sender_seeks_ = offer.seekable;
  if (reassembly_.whole().messages == 0) ledger().source_version = offer.source_version;
  answer_.crc_bytes = ledger().crc_bytes;
  answer_.source_version = ledger().source_version;
  const std::optional<Cursor> commit = ledger().history().last_within_bytes(offer.acknowledged_bytes);
  if (offer.acknowledged_bytes < committed_.bytes && commit && commit->messages > 0) answer_.last_acknowledged = commit;
  save_commit();
}

void Inbox::save_commit() {
  save(committing_, acknowledged_.ended || (ledger().wanted().finished && committing_.ended));
  if (acknowledged_.ended && ledger().saved().finished) mark_finished();
}

void Inbox::on_saved() {
  const SavedState& saved = ledger().saved();
  if (saved.cursor.messages > committed_.messages && saved.cursor.messages <= committing_.messages) {
    committed_ = saved.cursor;
  }
  if (saved.finished && acknowledged_.ended) mark_finished();
  answer_accepted_ ? owe_status({}) : answer();
  assert_invariants();
}

// An unsaved epoch could be issued again after a crash, and an old Offer that quoted it would then displace its holder.
// A finished stream is the exception: it cannot report a disk failure, so it answers even if its disk does not.
uint64_t Inbox::settled_epoch() const {
  // A sender that is let go must not learn its rival's epoch so soon that it could replace that one in turn.
  if (!durability_) return answer_.credentials.peer_epoch;
  const bool cannot_save = state_ == StreamState::finished && (ledger().has_failed() || own_disk_wait() >= kStallAfter);
  return cannot_save ? fence_.credentials().peer_epoch : ledger().saved().peer_epoch;
}

void Inbox::on_confirmation(const Confirmation& confirmation) {
  const bool is_own = durability_ && confirmation.receiver_identity == fence_.credentials().identity;
  if (!is_own || is_over() || !is_position_confirmed_ || !committed_.ended || confirmation.end != committed_) return;
  peer_heard_ = true;
  acknowledged_ = committed_;
  save_commit();
}

// A sender that was replaced too would echo for ever. So with a shared folder, that must also show no successor.
void Inbox::follow_echo(Duration echo) {
  Durability& own = *durability_;
  if (!own.guard) return renew_lease(echo);
  own.last_echo = echo;
  if (!own.lease.would_gain_by(echo) || std::exchange(own.is_checking_attempt, true)) return;
  own.guard->check([this, &own, echo](const std::optional<Error>& error) {
    own.is_checking_attempt = false;
    if (error) return fail(error->code(), error->what());
    renew_lease(echo);
    if (own.last_echo > echo) follow_echo(own.last_echo);
  });
}

void Inbox::renew_lease(Duration echo) {
  if (reassembly_.has_message() && !has_message()) notify();
  durability_->lease.renew(echo);
}

std::optional<Cursor> Inbox::replayed_place() const {
  if (!durability_ || replayed_ == 0 || replayed_ >= committed_.messages) return std::nullopt;
  const std::optional<Cursor> commit = ledger().history().last_within(replayed_);
  const std::optional<Cursor> end = durability_->committed_ends->last_within(replayed_);
  return end && end->messages > commit.value_or(Cursor{}).messages ? end : commit;
}

}  // namespace taketurns
