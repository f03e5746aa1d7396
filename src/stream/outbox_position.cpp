// The part of a durable Outbox that compares the receiver's position with the sender's own bytes, and acknowledges
// them.
#include <fmt/format.h>

#include <cassert>

#include "stream/outbox.h"
#include "stream/stream_flow.h"

namespace taketurns {
namespace {

bool falls_short_of(const Cursor& a, const Cursor& b) { return is_before(a, b) && !stands_at(a, b); }

}  // namespace

void Outbox::resume() {
  acknowledged_ = acknowledged_at_opening();
  durability_->lease.renew({});
  if (has_another_receiver()) fence_.disregard_holder();
  if (saved().ended && !ledger().is_in_doubt) fence_.discharge_holder();
  if (ledger().crc_bytes != ledger().saved().crc_bytes) forget_digests();
  check_source_before(queue_.base());
}

Cursor Outbox::acknowledged_at_opening() const {
  if (ledger().is_in_doubt || has_another_receiver() || has_another_version()) return {};
  if (!is_before(ledger().resumed.start, saved())) return saved();
  return ledger().history().has(ledger().resumed.start) ||
                 !ledger().history().last_within(ledger().resumed.start.messages)
             ? ledger().resumed.start
             : Cursor{};
}

// Digests that continue from different CRCs cannot be compared.
void Outbox::forget_digests() {
  ledger().forget_digests();
  queue_.known_prefix().forget();
  acknowledged_ = acknowledged_at_attach_ = {};
}

// Only a CRC could link the application's bytes to the receiver's, and checksums in the data can cancel that. An
// earlier release may have been killed before it saved the receiver's last commit, so that is saved for the next run.
void Outbox::fail_before_crc() {
  if (is_over() || !failure_after_saving_.empty()) return;
  const Cursor& place = answer_.committed;
  failure_after_saving_ = fmt::format(
      "the stream began under a release before 0.3, so the sender's bytes cannot be compared with the receiver's. Open "
      "the sender at the receiver's cursor (messages {}, bytes {}, digest {}, ended {})",
      place.messages, place.bytes, place.digest, place.ended);
  const bool has_delivered = ledger().wanted().cursor.bytes > ledger().crc_bytes;
  if (ledger().resumed.is_just_migrated && !has_delivered && !has_another_receiver() && has_answer()) {
    failure_after_saving_ += ", which is now its saved one";
    seek_request_.reset();
    acknowledged_ = {};
    attachment_ = Attachment::behind;
    ledger().move_to(place, answer_.crc_bytes);
    save(place);
  }
  on_saved();
}

// Acts on a new Answer.
void Outbox::take_position() {
  if (has_another_version()) {
    acknowledged_ = {};
    return fail_for_source();
  }
  const Cursor& committed = answer_.committed;
  if (!seekable_ && queue_.base().bytes < answer_.crc_bytes && committed.bytes >= ledger().bytes_ever_saved())
    return fail_before_crc();
  const KnownPeer receiver{answer_.credentials.identity, flow_.peer_name()};
  const bool is_same_receiver = std::exchange(ledger().peer, receiver).identity == receiver.identity;
  acknowledged_at_attach_ = ledger().wanted().cursor;
  const bool has_lost_data = falls_short_of(committed, acknowledged_at_attach_);
  if (stands_at(committed, acknowledged_at_attach_)) {
    ledger().is_in_doubt = false;
  } else if (has_lost_data || acknowledged_at_attach_.ended || !is_same_receiver) {
    ledger().is_in_doubt = acknowledged_at_attach_ != Cursor{};
  }
  save(acknowledged_at_attach_);
  const Cursor shared = answer_.last_acknowledged.value_or(committed);
  const Cursor& own = acknowledged_at_attach_;
  receiver_has_saved_bytes_ = own.bytes == 0 || (shared.bytes == own.bytes && shared.digest == own.digest);
  if (!receiver_has_saved_bytes_ && shared.bytes == own.bytes && ledger().crc_bytes == answer_.crc_bytes) {
    last_verified_commit_.reset();
    acknowledged_ = {};  // The receiver has other bytes there, which shows as a failure once the queue has caught up.
  }
  if (has_lost_data) {
    attachment_ = Attachment::behind;
    last_verified_commit_.reset();
    const bool is_own = ledger().history().has(committed);
    acknowledged_ = is_own ? std::min(acknowledged_, committed, is_before) : Cursor{};
    notify();
  }
  if (attachment_ != Attachment::behind || ledger().saved().is_in_doubt) align();
}

// A receiving application that resumes before its own last commit does not say what it still has.
void Outbox::note_reported_loss() {
  if (!durability_ || ledger().wanted().cursor == Cursor{}) return;
  ledger().is_in_doubt = true;
  save(ledger().wanted().cursor);
  if (is_over()) return;
  last_verified_commit_.reset();
  acknowledged_ = {};
}

// A receiver that has not answered may still show that it lacks the end.
void Outbox::doubt_saved_end(const Cursor& committed) {
  if (!durability_) return;
  const bool lacks_it = saved().ended ? !stands_at(committed, saved()) : committed.bytes < ledger().former_bytes();
  if (!lacks_it || ledger().is_in_doubt) return;
  ledger().is_in_doubt = true;
  save(ledger().wanted().cursor);
}

// Moves the queue to the receiver's position, or asks the application to seek there.
void Outbox::align() {
  assert(has_answer());
  attachment_ = Attachment::answered;
  queue_.settle_digest();
  const Cursor place = answer_.held;
  const bool can_repair = seekable_ && answer_.seekable;
  if (!can_repair && is_before(answer_.committed, acknowledged_at_attach_)) {
    return fail(ErrorCode::history_lost,
                fmt::format("the receiver holds {} bytes in {} messages, but had acknowledged {} in {}",
                            answer_.committed.bytes, answer_.committed.messages, acknowledged_at_attach_.bytes,
                            acknowledged_at_attach_.messages));
  }
  if (!can_repair && answer_.committed.bytes < ledger().former_bytes()) {
    return fail(ErrorCode::history_lost, fmt::format("the receiver holds {} bytes, but had acknowledged {}",
                                                     answer_.committed.bytes, ledger().former_bytes()));
  }
  if (seekable_ ? !can_repair && is_before(place, ledger().resumed.start) : place.messages < queue_.base().messages) {
    return fail(ErrorCode::history_lost,
                fmt::format("the receiver stands at byte {}, but the sender resumes at {}", place.bytes,
                            std::max(ledger().resumed.start.bytes, queue_.base().bytes)));
  }
  queue_.known_prefix().extend_to(acknowledged_at_attach_, queue_.base());
  if (seek_request_) return;
  const bool is_queued = place.messages >= queue_.base().messages && place.messages <= queue_.end().messages &&
                         queue_.before(place.messages).bytes == place.bytes &&
                         queue_.before(place.messages).ended == place.ended;
  const bool is_comparable = ledger().crc_bytes == answer_.crc_bytes || place == queue_.base();
  const bool can_check = is_comparable && queue_.known_prefix().end().bytes >= ledger().former_bytes();
  if (place.bytes < ledger().bytes_ever_saved() && !can_check && queue_.known_prefix().holds_back()) {
    return fail(ErrorCode::history_lost,
                "the receiver has lost data, and a repair cannot be compared with it, since the stream began before "
                "release 0.3. To send it again unchecked, remove the sender's state");
  }
  if (seekable_ && !(is_queued && is_comparable)) return request_seek(place, answer_.crc_bytes);
  if (has_used_source_ && !is_source_known()) return fail_for_source();
  queue_.send_from(place.messages);
  if (std::exchange(handed_over_, answer_.handed_over) != handed_over_) notify();
  reconcile();
  flow_.on_data_ready(*this);
}

void Outbox::request_seek(const Cursor& place, uint64_t crc_bytes) {
  crc_bytes_of_request_ = crc_bytes;
  seek_request_ = place;
  check_source_before(place);
  dropped_unseen_ = queue_.end();
  queue_.reset(queue_.base());
  note_progress();
  watch_wait();
  notify();
}

void Outbox::seek(const Cursor& given) {
  throw_if_failed();
  if (!seek_request_) refuse("no seek has been requested");
  const Cursor place = *seek_request_;
  if (given != place) return crc_bytes_of_request_ > 0 ? fail_before_crc() : diverge(place);
  use_source();
  if (std::exchange(ledger().crc_bytes, crc_bytes_of_request_) != crc_bytes_of_request_) {
    resumed_at_ = {};
    forget_digests();
  }
  seek_request_.reset();
  queue_.reset(place);
  digested_from_ = place.bytes;
  queue_.known_prefix().extend_to(resumed_at_, place);
  replayed_.clear();
  last_verified_commit_.reset();
  acknowledged_ = std::min<Cursor>(acknowledged_, place, is_before);
  handed_over_ = 0;
  if (is_replaying()) align();  // The receiver may have moved again meanwhile.
  on_queue_changed();
}

// Verifies the receiver's cursors against the queue's digests as far as those reach, and saves the verified commit.
void Outbox::reconcile() {
  assert(has_answer());
  queue_.settle_digest(answer_.committed.messages);
  if (!is_verified() && !verify_position()) return;
  const Cursor committed = answer_.committed;
  // A commit within the verified bytes is valid even if the queue splits them into other messages.
  bool checked = is_verified() && committed.messages <= answer_.held.messages;
  if (!checked && committed.messages >= queue_.base().messages && committed.messages <= queue_.digested()) {
    const Cursor own = queue_.before(committed.messages);
    checked = own == committed;
    // A seekable sender may split the bytes differently. The receiver's position then decides, once it is digested.
    const bool awaits_position = seekable_ && !is_verified() && own.bytes != committed.bytes;
    if (!checked && !awaits_position) return diverge(committed);
  }
  if (queue_.contradicts_known_prefix()) return;
  const uint64_t first_held = queue_.base().messages;
  if (checked) {
    last_verified_commit_ = verified_commit_ = committed;
    save_verified_commit();
    if (!replayed_.places().empty()) replayed_.clear();
  } else {
    for (uint64_t message = first_held; message < std::min(committed.messages, queue_.digested()); ++message) {
      replayed_.add(queue_.before(message + 1));
    }
  }
  queue_.release_before(committed.messages);
  if (queue_.base().messages != first_held) notify();
  on_saved();
}

// Verifies the receiver's position if the queue reaches it. Returns false if the stream has diverged or detached.
bool Outbox::verify_position() {
  const Cursor place = answer_.held;
  const bool is_reached = queue_.digested() >= place.messages;
  if (!is_reached && (!queue_.end().ended || queue_.is_digesting())) return true;
  if (is_reached && queue_.before(place.messages) == place) {
    ledger().crc_bytes = std::max(ledger().crc_bytes, answer_.crc_bytes);
    attachment_ = Attachment::verified;
    return true;
  }
  diverge(place);
  return false;
}

void Outbox::save_verified_commit() {
  const Cursor before = ledger().wanted().cursor;
  if (falls_short_of(verified_commit_, before)) return;
  // The saved version would vouch for any later cursor beside it.
  const bool is_known = is_source_known();
  if (!is_known && ledger().source_version > Ledger::kUnknownVersion && verified_commit_.bytes > before.bytes) return;
  ledger().is_in_doubt = false;
  if (is_known && (is_verified() || source_version_ != 0)) ledger().source_version = source_version_;
  if (!falls_short_of(verified_commit_, queue_.known_prefix().end())) has_asked_for_proof_ = false;
  // After a jump past the saved cursor, only the receiver can say that the history is of the same bytes. It may come
  // from a restored state of another run, and would then vouch for what was never delivered.
  if (!std::exchange(receiver_has_saved_bytes_, true) && digested_from_ > before.bytes) ledger().remember({});
  // Each message can then be checked as soon as it is queued again.
  const auto remember = [&](const Cursor& place) {
    if (is_before(before, place) && is_before(place, verified_commit_)) ledger().remember(place);
  };
  const Ring<Cursor>& replayed = replayed_.places();
  const size_t first = replayed.partition_point([&](const Cursor& place) { return !is_before(before, place); });
  for (size_t index = first; index < replayed.size(); ++index) remember(replayed[index]);
  const uint64_t end = std::min(verified_commit_.messages, queue_.digested());
  for (uint64_t message = queue_.base().messages + 1; message < end; ++message) remember(queue_.before(message));
  save(std::max(before, verified_commit_, is_before));
}

// Verifies an old commit within the queued messages, while the receiver is further ahead than the queue.
void Outbox::check_replay(const Cursor& commit) {
  const std::optional<Cursor> own =
      commit.messages == queue_.base().messages ? queue_.base() : replayed_.last_within(commit.messages);
  if (!own || own->messages != commit.messages || own->bytes != commit.bytes || queue_.contradicts_known_prefix())
    return;
  if (commit.messages <= verified_commit_.messages) return;
  if (commit != *own) return diverge(commit);
  verified_commit_ = commit;
  last_verified_commit_ = std::max<Cursor>(last_verified_commit_.value_or(commit), commit, is_before);
  save_verified_commit();
  on_saved();
}

// A receiver that has the bytes up to this end's saved cursor has those up to each earlier place of its history.
void Outbox::check_replay_by_own_history() {
  if (!receiver_has_saved_bytes_) return;
  const uint64_t messages = std::min({queue_.base().messages, answer_.committed.messages, saved().messages});
  if (const std::optional<Cursor> place = ledger().history().last_within(messages)) check_replay(*place);
}

void Outbox::follow_acknowledgement() {
  Cursor place = acknowledged_;
  if (last_verified_commit_ && !is_before(saved(), *last_verified_commit_)) {
    place = *last_verified_commit_;
  } else if (last_verified_commit_ && is_before(acknowledged_at_attach_, saved())) {
    place = saved();  // Commits come faster than they are saved.
  }
  if (std::exchange(acknowledged_, place) != place) notify();
}

void Outbox::on_saved() {
  if (reported_failure_) return fail_as_reported();
  if (!failure_after_saving_.empty()) {
    if (!ledger().is_writing()) fail_alone(ErrorCode::diverged, failure_after_saving_);
    return;
  }
  if (attachment_ == Attachment::behind) {
    if (!ledger().saved().is_in_doubt) return;
    align();
    on_queue_changed();
  }
  follow_acknowledgement();
  const Cursor before = reported_commit_;
  if (!is_before(saved(), verified_commit_)) {
    reported_commit_ = verified_commit_;
  } else if (is_before(acknowledged_at_attach_, saved())) {
    reported_commit_ = saved();  // Commits come faster than they are saved.
  }
  const bool starting = has_answer() && credit_.messages_below == 0;
  if (starting || reported_commit_ != before) request_soon();
}

void Outbox::diverge(const Cursor& place) {
  if (has_answer() && !is_verified() && ledger().crc_bytes > answer_.crc_bytes) return fail_before_crc();
  fail(ErrorCode::diverged,
       fmt::format("the sender's first {} bytes are not the ones that the stream has carried", place.bytes));
}

}  // namespace taketurns
