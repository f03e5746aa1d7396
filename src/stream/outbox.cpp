#include "stream/outbox.h"

#include <fmt/format.h>

#include <cassert>

#include "base/despite_exceptions.h"
#include "base/ensure.h"
#include "stream/stream_flow.h"

namespace taketurns {
namespace {

// A replaying application that waits for a message further back than this is acknowledged at the next commit instead.
constexpr size_t kMaxReplayedEnds = 1 << 20;

}  // namespace

Outbox::Outbox(Context& context, StreamFlow& flow, std::string name, const SenderOptions& options)
    : StreamEnd(context, std::move(name), options, "sender"),
      flow_(flow),
      urgent_(options.urgent),
      awaits_confirmation_(options.durable && options.awaits_confirmation),
      queue_(start(), digest_function(),
             durability_ ? KnownPrefix(saved(), ledger().history(), !options.checks_source) : KnownPrefix()),
      burst_(context.bursts, flow.burst_part()),
      resumed_at_(queue_.base()),
      checks_source_(options.checks_source),
      source_version_(durability_ ? checksum_of_version(options.source_version) : 0),
      replayed_(kMaxReplayedEnds),
      request_timer_(context.clock, [this] { on_request_due(); }),
      early_request_timer_(context.clock, [this] { send_request(); }),
      digest_timer_(context.clock, [this] { continue_digest(); }) {
  if (context.outboxes.contains(name_)) refuse("a sender of this name is already open");
  if (durability_) resume();
  binding_ = flow.add(*this);
  try {
    context.outboxes.emplace(name_, this);
    if (durability_ && has_another_version()) fail_for_source();
    on_queue_changed();
    request_soon();
    take_attempt();
  } catch (...) {
    unregister({});
    throw;
  }
}

Outbox::~Outbox() {
  FrameWriter words;
  despite_exceptions([&] {
    const bool is_expected = peer_heard_ || is_over();
    if (!durability_ && !saved().ended) fail(ErrorCode::aborted, "it was closed before its end");
    is_closing_ = true;
    if (state_ == StreamState::failed || (saved().ended && has_answer()) || is_resting()) send_request();
    if (is_expected) words = last_words();
  });
  queue_.reset(queue_.base());
  despite_exceptions([this] { report_to_burst(); });
  unregister(words);
}

void Outbox::unregister(const FrameWriter& last_words) noexcept {
  context_.outboxes.erase(name_);
  const Time now = context_.clock.awake();
  const Time until = std::min(telling_until_.value_or(now + timeout_), now + kMaxLastWordsTime);
  despite_exceptions([&] { flow_.remove(*this, last_words, until); });
}

PeerDetails Outbox::peer_details() const {
  PeerDetails peer = details();
  peer.knows_receiver = knows_receiver();
  peer.is_unconfirmed = is_unconfirmed();
  return peer;
}

void Outbox::report_disk_wait(Duration time) {
  note_disk_wait(time);
  if (is_resting() && time > Duration{}) request_soon();
}

void Outbox::set_split(FlowSplit split) {
  if (!(split.part > 0 && split.part <= 1 && split.bid > 0 && split.bid <= 1))
    refuse("its part of a transfer and that transfer's bid must be above 0 and at most 1");
  split_ = split;
}

void Outbox::finish() {
  if (!queue_.end().ended || seek_request_ || state_ == StreamState::failed) return enqueue({}, true);
  use_source();
}

void Outbox::enqueue(Payload message, bool is_end) {
  throw_if_failed();
  if (seek_request_) refuse("the receiver stands elsewhere, so seek() must come first");
  use_source();
  if (queue_.end().ended) refuse("its end has already been queued");
  const Bytes size(message.bytes.size());
  if (size > kMaxMessageSize) {
    throw Error(ErrorCode::message_too_large,
                fmt::format("a message has {} bytes, and the limit is {}", size.count(), kMaxMessageSize.count()));
  }
  wake_if_asleep();
  // An application that sends again after being idle may know that the peer is back, so reconnect at once.
  if (queue_.unreceived() == Bytes()) flow_.connect_soon();
  if (!queue_.has_unsent()) note_progress();
  last_queued_at_ = context_.clock.awake();
  burst_.on_queued(split_);
  waits_.on_queued();
  if (handed_over() >= queue_.end().messages) unread_since_ = context_.clock.awake();
  if (heartbeat_slack_ > Duration{} || !has_answer()) request_timer_.set_by(context_.clock.now() + kHeartbeat);
  queue_.push(std::move(message), is_end);
  if (is_resting() || (has_answer() && echo_.is_owed())) request_soon();
  on_more_queued();
}

// A message counts as queued anew until it is digested, so that nobody takes the application for idle.
void Outbox::continue_digest() {
  const uint64_t digested = queue_.digested();
  context_.digest_allowance = queue_.digest_some(context_.digest_allowance);
  note_progress();
  last_queued_at_ = unread_since_ = context_.clock.awake();
  if (queue_.digested() == digested) return on_queue_changed();
  notify();
  on_more_queued();
}

void Outbox::on_more_queued() {
  if (is_replaying()) reconcile();
  if (is_replaying() && !is_over()) {
    watch_wait();
    request_soon();
  }
  on_queue_changed();
  flow_.on_data_ready(*this);
}

Cursor Outbox::queued() const {
  Cursor end = queue_.end();
  if (durability_ && end.digest == 0 && end.bytes > 0)
    end.issuer = fence_.credentials().incarnation & Cursor::kMaxIssuer;
  return end;
}

// Messages that wait for their digest are still held, so they must count toward the limit of the queue.
uint64_t Outbox::handed_over() const {
  if (state_ == StreamState::failed) return std::max(handed_over_, acknowledged_.messages);  // The queue is gone.
  const uint64_t known = std::max(handed_over_, queue_.base().messages);
  return queue_.is_digesting() ? std::min(known, queue_.digested()) : known;
}

Duration Outbox::note_full_queue(bool has_grown) {
  waits_.on_full_queue(has_grown);
  const bool is_cut_off = state_ == StreamState::stalled && impasse().kind != Impasse::Kind::all_are_sending;
  return is_cut_off || is_slow_save(peer_waiting()) ? Duration{} : context_.clock.awake() - unread_since_;
}

std::optional<Cursor> Outbox::seek_request() const {
  dropped_unseen_ = {};
  return seek_request_;
}

// Only its first receiver admits an ephemeral sender, so the position cannot have gone back or be of other bytes.
void Outbox::take_ephemeral_position() {
  const Cursor& held = answer_.held;
  const bool is_queued = held.messages >= queue_.base().messages && held.messages <= queue_.digested();
  if (!is_queued || queue_.before(held.messages) != held || is_before(answer_.committed, acknowledged_))
    return fail(ErrorCode::diverged, "the receiver stands elsewhere than the messages that were sent to it");
  attachment_ = Attachment::verified;
  queue_.send_from(held.messages);
  if (std::exchange(handed_over_, answer_.handed_over) != handed_over_) notify();
  take_ephemeral_commit();
  flow_.on_data_ready(*this);
}

// Nothing is saved or compared, so the commit is acknowledged at once.
void Outbox::take_ephemeral_commit() {
  const Cursor& committed = answer_.committed;
  if (committed != acknowledged_) notify();
  if (credit_.messages_below == 0 || (committed.ended && !reported_commit_.ended)) request_soon();
  last_verified_commit_ = acknowledged_ = reported_commit_ = verified_commit_ = committed;
  queue_.release_before(committed.messages);
}

void Outbox::follow_commit(const Cursor& committed) {
  assert(has_answer());
  if (committed.messages <= answer_.committed.messages) return;
  if (is_replaying() && obstacle() == Waiting::For::nothing) {
    note_progress();
    watch_wait();
  }
  answer_.committed = committed;
  early_request_timer_.cancel();
  if (!seek_request_) durability_ ? reconcile() : take_ephemeral_commit();
}

// An ephemeral stream never resends what the receiving application was handed, so it releases those messages.
void Outbox::follow_hand_over(uint64_t messages) {
  if (!(is_verified() || is_replaying()) || messages <= handed_over_) return;
  handed_over_ = messages;
  waits_.end_impasse();
  unread_since_ = context_.clock.awake();
  if (!durability_) queue_.release_before(messages);
  notify();
}

void Outbox::follow_credit(const Credit& credit) {
  const Credit before = credit_;
  credit_ = {std::max(before.posted_below, credit.posted_below), std::max(before.messages_below, credit.messages_below),
             std::max(before.starting_below, credit.starting_below)};
  if (credit_.posted_below != before.posted_below || credit_.messages_below != before.messages_below)
    retry_interval_ = {};
  if (is_verified() && credit_ != before) note_progress();
}

bool Outbox::waits_for_credit() { return is_verified() && queue_.has_unsent() && !peek(1); }

void Outbox::on_queue_changed() {
  // Queued messages are judged once there is a receiver to tell, or the stream has ended. A cursor is judged at once.
  const bool is_due = has_answer() || saved().ended || queue_.end() == queue_.base();
  if (is_due && queue_.contradicts_known_prefix()) diverge(queue_.known_prefix().end());
  if (queue_.is_digesting()) digest_timer_.set_now();
  report_to_burst();
  request_early_if_blocked();
  assert_invariants();
}

void Outbox::assert_invariants() const {
  ensure(queue_.base().messages <= queue_.digested() && queue_.digested() <= queue_.end().messages,
         "only queued messages are digested");
  assert(!seek_request_ || (durability_ && queue_.base() == queue_.end() && !is_verified()));
  assert(has_answer() || (verified_commit_ == Cursor{} && credit_ == Credit{}));
  // Nobody is told of an acknowledgement before it is saved.
  ensure(!durability_ ||
             std::max(acknowledged_.bytes, reported_commit_.bytes) <= std::max(saved().bytes, ledger().former_bytes()),
         "an acknowledgement is saved before it is told");
}

void Outbox::report_to_burst() {
  if (urgent_) return;
  if (flow_.is_local()) {
    queue_.take_received();
    measure(false, {});
    return burst_.update({}, context_.clock.now());
  }
  const bool blocked =
      !is_verified() || state_ == StreamState::stalled || (!queue_.has_outstanding() && waits_for_credit());
  const Bytes delivered = queue_.take_received();
  measure(!blocked && queue_.unreceived() > Bytes(), delivered);
  burst_.update({.backlog = queue_.unreceived(), .acknowledged = delivered, .blocked = blocked}, context_.clock.now());
}

void Outbox::measure(bool is_busy, Bytes delivered) {
  if (!context_.meter || (is_busy == is_metered_ && delivered == Bytes())) return;
  flow_.measure(int{is_busy} - int{std::exchange(is_metered_, is_busy)}, delivered);
}

std::optional<Address> Outbox::peer() const { return flow_.peer(); }

std::string Outbox::describe_peer() const { return flow_.describe_peer(); }

void Outbox::on_failed() {
  if (is_verified()) attachment_ = Attachment::answered;
  seek_request_.reset();
  queue_.reset(queue_.end());  // This keeps queued() showing what was never acknowledged.
  on_queue_changed();
  request_soon();
}

}  // namespace taketurns
