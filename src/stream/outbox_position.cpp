// The part of Outbox that compares the receiver's position with the sender's own bytes, and acknowledges them.
#include <fmt/format.h>

#include <cassert>

#include "stream/outbox.h"
#include "stream/stream_flow.h"

namespace taketurns {
namespace {

// After a repair, the same bytes may end after another number of messages.
bool stands_at(const Cursor& a, const Cursor& b) {
  return a == b || (a.ended && b.ended && a.bytes == b.bytes && a.digest == b.digest);
}

bool falls_short_of(const Cursor& a, const Cursor& b) { return is_before(a, b) && !stands_at(a, b); }

}  // namespace

Cursor Outbox::acknowledged_at_opening() const {
  if (is_in_doubt_ || has_another_receiver()) return {};
  if (!is_before(start_, saved())) return saved();
  return file_.history().has(start_) || !file_.history().last_within(start_.messages) ? start_ : Cursor{};
}

// A receiver with another kind of digest got its bytes before this end's state began, or has converted its cursor. The
// saved places cannot be compared with it, so this end keeps only their count of bytes, to detect a loss.
void Outbox::adopt_digest() {
  const DigestKind kind = answer_.digest_kind;
  const bool lacks_data = answer_.committed.bytes < bytes_ever_acknowledged() && !(seekable_ && answer_.seekable);
  if (kind != digest_kind_ && !lacks_data) {
    const auto is_own = [&](const Cursor& place) { return place.bytes > 0 && file_.history().has(place); };
    const auto is_of_other_kind = [&](const Cursor& place) {
      return is_own(place) || (place.bytes > 0 && (place.digest >= kFingerprintLimit) != (kind == DigestKind::crc64));
    };
    if (!seekable_ && is_own(queue_.base())) {
      return fail(ErrorCode::diverged,
                  "the receiver's digest is of another kind, since one end began under an earlier release. To compare "
                  "them, open the sender at the stream's start, or as seekable");
    }
    if (seekable_ && (seek_request_ || is_of_other_kind(queue_.base()))) queue_.reset({});
    if (is_of_other_kind(resumed_at_)) resumed_at_ = {};
    former_bytes_ = bytes_ever_acknowledged();
    file_.restate({}, kind);
    set_digest_kind(kind);
    queue_.known_prefix().forget();
    replayed_.clear();
    if (seek_request_) replaced_requests_.push_back(*seek_request_);
    seek_request_.reset();
    last_verified_commit_.reset();
    acknowledged_ = {};
    notify();
  }
  queue_.set_digest(digest_function(answer_.tail_start), answer_.before_first_message);
}

// Acts on a new Answer.
void Outbox::take_position(bool is_same_receiver) {
  const Cursor& committed = answer_.committed;
  acknowledged_at_attach_ = file_.wanted().cursor;
  const bool has_lost_data = falls_short_of(committed, acknowledged_at_attach_);
  if (stands_at(committed, acknowledged_at_attach_)) {
    is_in_doubt_ = false;
  } else if (has_lost_data || acknowledged_at_attach_.ended || !is_same_receiver) {
    is_in_doubt_ = acknowledged_at_attach_ != Cursor{};
  }
  save(place_of(acknowledged_at_attach_));
  find_shared_history();
  if (has_lost_data) {
    attachment_ = Attachment::behind;
    last_verified_commit_.reset();
    const bool is_own = file_.history().has(committed);
    acknowledged_ = is_own ? std::min(acknowledged_, committed, is_before) : Cursor{};
    notify();
  }
  if (attachment_ != Attachment::behind || file_.saved().is_in_doubt) align();
}

// A commit that both ends remember shows that the receiver has the messages which led up to it at this end.
void Outbox::find_shared_history() {
  const Place commit = answer_.last_acknowledged.value_or(answer_.committed);
  const Place own = place_of(acknowledged_at_attach_);
  const bool has_same_bytes = commit.bytes == own.bytes && !commit.has_other_bytes_than(own);
  // That commit is chosen by its bytes, so it may take in empty messages that were never acknowledged.
  const Place& shared = has_same_bytes && is_before(own, commit) ? own : commit;
  const std::optional<Place> first = file_.history().start_of_run_to(shared);
  shared_history_ = {first ? first->messages : 0, first ? shared.messages : 0};
  receiver_has_saved_bytes_ = own.bytes == 0 || has_same_bytes;
}

// A receiver that has not answered may still show that it lacks the end.
void Outbox::doubt_saved_end(const Cursor& committed) {
  if (!durable_ || !saved().ended || stands_at(committed, saved()) || is_in_doubt_) return;
  is_in_doubt_ = true;
  save(place_of(file_.wanted().cursor));
}

// A receiving application that resumes before its own last commit does not say what it still has.
void Outbox::note_reported_loss() {
  if (!durable_ || file_.wanted().cursor == Cursor{}) return;
  is_in_doubt_ = true;
  save(place_of(file_.wanted().cursor));
  if (is_over()) return;
  last_verified_commit_.reset();
  acknowledged_ = {};
}

// Moves the queue to the receiver's position, or asks the application to seek there.
void Outbox::align() {
  assert(has_answer());
  attachment_ = Attachment::answered;
  const Place place = answer_.held;
  const bool can_repair = seekable_ && answer_.seekable;
  if (!can_repair && is_before(answer_.committed, acknowledged_at_attach_)) {
    return fail(ErrorCode::history_lost,
                fmt::format("the receiver holds {} bytes in {} messages, but had acknowledged {} in {}",
                            answer_.committed.bytes, answer_.committed.messages, acknowledged_at_attach_.bytes,
                            acknowledged_at_attach_.messages));
  }
  if (!can_repair && answer_.committed.bytes < former_bytes_) {
    return fail(ErrorCode::history_lost, fmt::format("the receiver holds {} bytes, but had acknowledged {}",
                                                     answer_.committed.bytes, former_bytes_));
  }
  if (seekable_ ? !can_repair && is_before(place, start_) : place.messages < queue_.base().messages) {
    return fail(ErrorCode::history_lost, fmt::format("the receiver stands at byte {}, but the sender resumes at {}",
                                                     place.bytes, std::max(start_.bytes, queue_.base().bytes)));
  }
  queue_.known_prefix().extend_to(place_of(acknowledged_at_attach_), queue_.base());
  if (seek_request_) return;
  const bool is_queued = place.messages >= queue_.base().messages && place.messages <= queue_.end().messages &&
                         queue_.before(place.messages).bytes == place.bytes &&
                         queue_.before(place.messages).ended == place.ended;
  if (seekable_ && !is_queued) return request_seek(place);
  queue_.send_from(place.messages);
  if (std::exchange(handed_over_, answer_.handed_over) != handed_over_) notify();
  reconcile();
  flow_.on_data_ready(*this);
}

void Outbox::request_seek(const Place& place) {
  show_digest(place);
  seek_request_ = place;
  dropped_unseen_ = queue_.end();
  as_fingerprints_.clear();
  queue_.reset(queue_.base());
  note_progress();
  watch_wait();
  notify();
}

// Verifies the receiver's cursors against the queue's digests as far as those reach, and saves the verified commit.
void Outbox::reconcile() {
  assert(has_answer());
  if (!is_verified() && !verify_position()) return;
  const Place committed = answer_.committed;
  // A commit within the verified bytes is valid even if the queue splits them into other messages. An ephemeral stream
  // is never replayed, so all its commits are valid.
  bool checked = is_verified() && (committed.messages <= answer_.held.messages || !durable_);
  if (!checked && committed.messages >= queue_.base().messages && committed.messages <= queue_.digested()) {
    const Place own = queue_.before(committed.messages);
    checked = own.matches(committed);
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
  if (!checked) check_replay_by_own_history();
}

// Verifies the receiver's position if the queue reaches it. Returns false if the stream has diverged or detached.
bool Outbox::verify_position() {
  const Place place = answer_.held;
  const bool is_reached = queue_.digested() >= place.messages;
  if (!is_reached && (!queue_.end().ended || queue_.is_digesting())) return true;
  if (is_reached && queue_.before(place.messages).matches(place)) {
    attachment_ = Attachment::verified;
    return true;
  }
  if (is_reached && place == answer_.committed && has_fingerprint(place)) {
    queue_.release_before(place.messages);
    queue_.restate_base(place);
    notify();
    report_fingerprint(place);
  } else {
    diverge(place);
  }
  return false;
}

// A tail that covers all the bytes is their fingerprint.
bool Outbox::has_fingerprint(const Place& place) const {
  const Place own = queue_.before(place.messages);
  if (own.bytes == place.bytes && as_fingerprints_.has(place)) return true;
  return own.tail.length > 0 && own.tail_start() == 0 &&
         place == Cursor{own.messages, own.bytes, own.tail.fingerprint, own.ended};
}

void Outbox::continue_as_fingerprint(ByteSpan message, bool is_end) {
  if (as_fingerprints_.places().empty()) return;
  if (is_verified() || digest_kind_ != DigestKind::crc64) return as_fingerprints_.clear();
  const Place last = as_fingerprints_.places().back();
  const uint64_t digest = context_.platform.crypto.extend_digest(last.digest, message);
  as_fingerprints_.add({{last.messages + 1, last.bytes + message.size(), digest, is_end}});
}

// A receiver on a state from before the upgrade takes its application's fingerprint for a CRC. The next Offer makes it
// convert that state.
void Outbox::report_fingerprint(const Cursor& place) {
  fingerprinted_ = place;
  rebind();
  request_soon();
}

void Outbox::save_verified_commit() {
  const Place before = place_of(file_.wanted().cursor);
  if (falls_short_of(verified_commit_, before)) return;
  is_in_doubt_ = false;
  if (!falls_short_of(verified_commit_, queue_.known_prefix().end())) has_asked_for_proof_ = false;
  // After a jump past the saved cursor, only the receiver can say that the history is of the same bytes. It may come
  // from a restored state of another run, and would then vouch for what was never delivered.
  if (!std::exchange(receiver_has_saved_bytes_, true) && digested_from_ > before.bytes) file_.remember({});
  // Each message can then be checked as soon as it is queued again.
  const auto remember = [&](const Place& place) {
    if (is_before(before, place) && is_before(place, verified_commit_)) file_.remember(place);
  };
  const Ring<Place>& replayed = replayed_.places();
  const size_t first = replayed.partition_point([&](const Cursor& place) { return !is_before(before, place); });
  for (size_t index = first; index < replayed.size(); ++index) remember(replayed[index]);
  const uint64_t end = durable_ ? std::min(verified_commit_.messages, queue_.digested()) : 0;
  for (uint64_t message = queue_.base().messages + 1; message < end; ++message) remember(queue_.before(message));
  save(std::max(before, verified_commit_, is_before));
}

// Verifies an old commit within the queued messages, while the receiver is further ahead than the queue.
void Outbox::check_replay(const Place& commit) {
  const std::optional<Place> own =
      commit.messages == queue_.base().messages ? queue_.base() : replayed_.last_within(commit.messages);
  if (!own || own->messages != commit.messages || own->bytes != commit.bytes || queue_.contradicts_known_prefix())
    return;
  if (commit.messages <= verified_commit_.messages) return;
  if (!commit.matches(*own)) return diverge(commit);
  verified_commit_ = commit;
  last_verified_commit_ = std::max<Cursor>(last_verified_commit_.value_or(commit), commit, is_before);
  save_verified_commit();
  on_saved();
}

// The receiver remembers only its commits, and the application may flush between two of them.
void Outbox::check_replay_by_own_history() {
  const std::optional<Place> place =
      file_.history().last_within(std::min(queue_.base().messages, shared_history_.last));
  if (place && place->messages >= shared_history_.first) check_replay(*place);
}

void Outbox::follow_commit(const Place& committed) {
  assert(has_answer());
  if (committed.messages <= answer_.committed.messages) return;
  if (is_replaying() && obstacle() == Waiting::For::nothing) {
    note_progress();
    watch_wait();
  }
  answer_.committed = committed;
  early_request_timer_.cancel();
  if (!seek_request_) reconcile();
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

// An ephemeral stream never resends what the receiving application was handed, so it releases those messages.
void Outbox::follow_hand_over(uint64_t messages) {
  if (!(is_verified() || is_replaying()) || messages <= handed_over_) return;
  handed_over_ = messages;
  mutual_wait_ = Impasse::Kind::none;
  unread_since_ = context_.clock.awake();
  if (!durable_) queue_.release_before(messages);
  notify();
}

void Outbox::on_saved() {
  if (reported_failure_) return fail_as_reported();
  if (attachment_ == Attachment::behind) {
    if (!file_.saved().is_in_doubt) return;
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
  if (starting || (reported_commit_ != before && (durable_ || reported_commit_.ended))) request_soon();
}

// Without a word from the receiver, a saved end counts only for the very same messages, toward the very same peer.
bool Outbox::may_rely_on_saved_end() const {
  return saved().ended && !has_another_receiver() && !is_in_doubt_ && !(refusal_ && label_ != 0) && !seek_request_;
}

bool Outbox::needs_no_peer() const {
  return has_delivered_end() || (may_rely_on_saved_end() && queue_.end() == saved());
}

// A receiver that has finished exits at once, while its sender may have all its steps to repeat, and flush each.
std::optional<Time> Outbox::go_on_alone() {
  if (!may_rely_on_saved_end() || queue_.end().messages == start_.messages) return std::nullopt;
  const uint64_t first_held = queue_.base().messages;
  const Replay replay = replay_alone();
  if (replay != Replay::differs && !std::exchange(is_alone_, true)) warn_of_no_receiver();
  const bool unblocks_a_send = queue_.base().messages > first_held && blocked_threads_ > 0 && !is_flushing_;
  if (replay == Replay::acknowledged || unblocks_a_send) return context_.clock.awake();
  return is_alone_ ? std::optional(last_queued_at_) : std::nullopt;
}

// Messages in a gap of the history are let go unacknowledged, so that the queue's limit cannot keep the application
// from reaching the next place. A receiver that turns out to lack them has lost data, and needs a seek in any case.
Outbox::Replay Outbox::replay_alone() {
  const std::optional<Place> place = file_.history().last_within(queue_.digested());
  const bool is_held = place && place->messages >= queue_.base().messages;
  if (queue_.contradicts_known_prefix() || (place && place->ended) ||
      (is_held && !queue_.before(place->messages).matches(*place))) {
    return Replay::differs;
  }
  const bool is_news = is_held && is_before(acknowledged_, *place);
  if (is_news) last_verified_commit_ = acknowledged_ = *place;
  const uint64_t first_held = queue_.base().messages;
  queue_.release_before(queue_.digested());
  if (is_news || queue_.base().messages != first_held) notify();
  return is_held && place->messages == queue_.end().messages ? Replay::acknowledged : Replay::in_a_gap;
}

void Outbox::finish_alone() {
  if (!has_delivered_end()) {
    queue_.reset(place_of(saved()));
    acknowledged_ = saved();
    last_verified_commit_.reset();
    known_peer_.receiver_name = flow_.peer_name();
    save(queue_.base());
    if (!is_alone_) warn_of_no_receiver();
  }
  mark_finished();
}

void Outbox::warn_of_no_receiver() {
  context_.events.record(LogLevel::warning, EventKind::stream, peer(), [this] {
    return fmt::format("stream \"{}\" was delivered in an earlier run, but no receiver has confirmed it now", name_);
  });
}

void Outbox::diverge(const Cursor& place) {
  fail(ErrorCode::diverged,
       fmt::format("the sender's first {} bytes are not the ones that the stream has carried", place.bytes));
}

}  // namespace taketurns
