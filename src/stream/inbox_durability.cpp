// The part of Inbox that only a durable stream runs: resuming, saving commits, and the lease.
#include <fmt/format.h>

#include "durable/issuer.h"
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
  durability_->issuer_of_start = options.resume_from.value_or(Cursor{}).issuer;
  durability_->minds_repeats = !seekable_ && !options.at_least_once;
  if (folder() && durability_->minds_repeats) folder()->mind_repeats_after(committed_.messages);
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
  const uint64_t issuer = durability_->issuer_of_start;
  const bool is_sealed = ledger().source_version == Ledger::kUnknownVersion && reassembly_.whole() == start() &&
                         offer.source_version != 0 && issuer == issuer_for(issuer, offer.source_version, start());
  if (reassembly_.whole().messages == 0 || is_sealed) ledger().source_version = offer.source_version;
  answer_.crc_bytes = ledger().crc_bytes;
  answer_.minds_repeats = durability_->minds_repeats;
  answer_.source_version = ledger().source_version;
  const std::optional<Cursor> commit = ledger().history().last_within_bytes(offer.acknowledged_bytes);
  if (offer.acknowledged_bytes < committed_.bytes && commit && commit->messages > 0) answer_.last_acknowledged = commit;
  save_commit();
}

uint64_t Inbox::issuer_for(uint64_t incarnation, uint64_t version, const Cursor& place) const {
  if (version <= Ledger::kUnknownVersion) return incarnation & Cursor::kMaxIssuer;
  return sealed_issuer(incarnation, crc_of(name_) ^ fence_.receiver_name(), version, place);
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

bool Inbox::holds_lease() const {
  return durability_->lease.holds() && (!folder() || folder()->clears(reassembly_.handed_over().messages));
}

void Inbox::follow_echo(Duration echo) {
  if (reassembly_.has_message() && !has_message()) notify();
  durability_->lease.renew(echo);
  ask_to_hand_over();
}

// A sender that was replaced too would echo for ever. So a shared folder must also show that neither end was.
void Inbox::ask_to_hand_over() {
  if (!folder() || !reassembly_.has_message()) return;
  folder()->on_waiting(reassembly_.whole().messages);
  watch_wait();
}

void Inbox::on_looked() { has_message() ? notify() : ask_to_hand_over(); }

void Inbox::on_peer_replaced() {
  drop_unreceived();
  detach();
}

void Inbox::drop_unreceived() {
  reassembly_.forget_unreceived();
  folder()->on_dropped(reassembly_.handed_over().messages);
}

std::optional<Cursor> Inbox::replayed_place() const {
  if (!durability_ || replayed_ == 0 || replayed_ >= committed_.messages) return std::nullopt;
  const std::optional<Cursor> commit = ledger().history().last_within(replayed_);
  const std::optional<Cursor> end = durability_->committed_ends->last_within(replayed_);
  return end && end->messages > commit.value_or(Cursor{}).messages ? end : commit;
}

}  // namespace taketurns
