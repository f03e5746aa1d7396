#include "stream/outbox.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "stream/stream_flow.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A replaying application that waits for a message further back than this is acknowledged at the next commit instead.
constexpr size_t kMaxReplayedEnds = 1 << 20;

bool is_slow_save(const Waiting& waiting) { return waiting.what == Waiting::For::disk && waiting.time >= 100ms; }

}  // namespace

Outbox::Outbox(Context& context, StreamFlow& flow, std::string name, const SenderOptions& options)
    : StreamEnd(context, std::move(name), options, "sender"),
      flow_(flow),
      urgent_(options.urgent),
      awaits_confirmation_(options.durable && options.awaits_confirmation),
      queue_(resumed_.start, digest_function(), {saved(), file_.history(), !options.checks_source}),
      burst_(context.bursts, flow.burst_part()),
      resumed_at_(queue_.base()),
      acknowledged_(acknowledged_at_opening()),
      replayed_(kMaxReplayedEnds),
      request_timer_(context.clock, [this] { on_request_due(); }),
      early_request_timer_(context.clock, [this] { send_request(); }),
      digest_timer_(context.clock, [this] { continue_digest(); }) {
  if (context.outboxes.contains(name_)) refuse("a sender of this name is already open");
  if (has_another_receiver()) fence_.disregard_holder();  // That one is no successor of this one.
  if (crc_bytes_ != file_.saved().crc_bytes) forget_digests();
  binding_ = flow.add(*this);
  try {
    context.outboxes.emplace(name_, this);
    prepare_to_finish_alone();
    request_soon();
  } catch (...) {
    unregister({});
    throw;
  }
}

Outbox::~Outbox() {
  FrameWriter words;
  despite_exceptions([&] {
    const bool is_expected = peer_heard_ || is_over();
    if (!durable_ && !saved().ended) fail(ErrorCode::aborted, "it was closed before its end");
    is_closing_ = true;
    if (state_ == StreamState::failed || (saved().ended && has_answer()) || is_resting()) send_request();
    if (is_expected) words = last_words();
  });
  queue_.reset(queue_.base());
  despite_exceptions([this] { report_to_burst(); });
  context_.waits.sends -= blocked_threads_ + int{is_flushing_};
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
  return peer;
}

void Outbox::set_blocked(bool blocked) {
  blocked_threads_ += blocked ? 1 : -1;
  context_.waits.sends += blocked ? 1 : -1;
}

// An event loop may declare only its flush.
void Outbox::set_flushing(bool flushing) {
  if (std::exchange(is_flushing_, flushing) != flushing) context_.waits.sends += flushing ? 1 : -1;
}

void Outbox::report_disk_wait(Duration time) {
  note_disk_wait(time);
  if (is_resting() && time > Duration{}) request_soon();
}

bool Outbox::knows_receiver() const { return known_peer_.receiver_name == flow_.peer_name(); }

uint32_t Outbox::address_checksum() const {
  const std::optional<Address> address = peer();
  if (!durable_ || !flow_.destination().has_name() || !address) return 0;
  return static_cast<uint32_t>(checksum_of_host(*address)) | 1;
}

void Outbox::enqueue(Payload message, bool is_end) {
  throw_if_failed();
  if (seek_request_) refuse("the receiver stands elsewhere, so seek() must come first");
  if (queue_.end().ended) refuse("its end has already been queued");
  const Bytes size(message.bytes.size());
  if (size > kMaxMessageSize) {
    throw Error(ErrorCode::message_too_large,
                fmt::format("a message has {} bytes, and the limit is {}", size.count(), kMaxMessageSize.count()));
  }
  // An application that sends again after being idle may know that the peer is back, so reconnect at once.
  if (queue_.unreceived() == Bytes()) flow_.connect_soon();
  if (!queue_.has_unsent()) note_progress();
  last_queued_at_ = context_.clock.awake();
  mutual_wait_ = Impasse::Kind::none;
  is_full_after_growing_ = has_found_queue_full_ = false;
  sends_while_blocked_ |= blocked_threads_ > 0;
  is_used_during_waits_ |= context_.waits.sends + context_.waits.receives > 0;
  if (handed_over() >= queue_.end().messages) unread_since_ = context_.clock.awake();
  if (heartbeat_slack_ > Duration{} || !has_answer()) request_timer_.set_by(context_.clock.now() + kHeartbeat);
  queue_.push(std::move(message), is_end);
  if (is_resting()) request_soon();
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
  if (is_alone_ && !is_over() && may_rely_on_saved_end())
    needs_no_peer() ? finish_alone() : queue_.release_before(queue_.digested());
  flow_.on_data_ready(*this);
}

// Messages that wait for their digest are still held, so they must count toward the limit of the queue.
uint64_t Outbox::handed_over() const {
  const uint64_t known = std::max(handed_over_, queue_.base().messages);
  return queue_.is_digesting() ? std::min(known, queue_.digested()) : known;
}

Duration Outbox::note_full_queue(bool has_grown) {
  is_full_after_growing_ = has_grown;
  has_found_queue_full_ = true;
  const bool is_cut_off = state_ == StreamState::stalled && impasse().kind != Impasse::Kind::all_are_sending;
  return is_cut_off || is_slow_save(peer_waiting()) ? Duration{} : context_.clock.awake() - unread_since_;
}

// One invitation proves nothing, since the session may be with a process that has only just been replaced.
void Outbox::on_invitation(const Address& from, uint64_t identity) {
  const bool is_elsewhere = flow_.is_answered() && flow_.responder() != identity;
  const bool was_elsewhere = std::exchange(was_invited_elsewhere_, is_elsewhere);
  misdirection_ = is_elsewhere && was_elsewhere ? std::optional(from) : std::nullopt;
  flow_.on_invitation(from);
}

std::optional<Cursor> Outbox::seek_request() const {
  dropped_unseen_ = {};
  return seek_request_;
}

void Outbox::seek(const Cursor& given) {
  throw_if_failed();
  if (!seek_request_) refuse("no seek has been requested");
  const Cursor place = *seek_request_;
  if (given != place) return crc_bytes_of_request_ > 0 ? fail_before_crc() : diverge(place);
  if (std::exchange(crc_bytes_, crc_bytes_of_request_) != crc_bytes_of_request_) {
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

void Outbox::on_new_session() {
  was_refused_ = has_refused_receiver_ = false;
  refusal_time_ = 0;
  rebind();
  request_soon();
}

void Outbox::rebind() {
  if (is_resting()) request_soon();
  binding_ = flow_.rebind(binding_);
  attachment_ = Attachment::offered;
  reported_commit_ = verified_commit_ = {};
  credit_ = {};
  offered_at_.reset();
  mutual_wait_ = Impasse::Kind::none;
  prepare_to_finish_alone();
}

// Once the end is saved, no receiver need ever answer. So messages are only digested, and checked against that end.
void Outbox::prepare_to_finish_alone() {
  if (saved().ended) queue_.send_from(UINT64_MAX);
  on_queue_changed();
}

void Outbox::on_frame(const Answer& answer) {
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
  age_at_answer_ = fence_.age();
  linger_until_.reset();
  receiver_has_left_ = is_alone_ = false;
  last_reached_ = context_.clock.awake();
  on_heartbeat({});
  note_progress();
  watch_wait();
  if (!seekable_ && queue_.base().bytes < answer.crc_bytes && answer.committed.bytes >= bytes_ever_acknowledged())
    return fail_before_crc();
  const KnownPeer before =
      std::exchange(known_peer_, {answer.credentials.identity, flow_.peer_name(), address_checksum()});
  take_position(before.identity == known_peer_.identity);
  on_queue_changed();
  request_soon();
}

bool Outbox::admit(const Answer& answer) {
  using Verdict = Fence::Verdict;
  const Verdict verdict = admit_peer(answer.credentials, offered_at_);
  if (verdict == Verdict::admitted) {
    has_refused_receiver_ = false;
    if (offered_at_) fence_.note_holders_age(*offered_at_, answer.age_at_offer);
    return true;
  }
  if (const std::string reason = reason_to_fence(verdict); !reason.empty()) {
    has_refused_receiver_ = true;
    send_reset(static_cast<uint8_t>(ErrorCode::fenced), reason);
  }
  verdict == Verdict::superseded || verdict == Verdict::lapsed ? stop_telling() : rebind();
  return false;
}

void Outbox::on_frame(const Status& status) {
  if (is_over()) {
    if (state_ == StreamState::finished && status.finished) stop_telling();
    return;
  }
  if (has_answer()) fence_.freezes().on_heartbeat(status.wakes);
  const Waiting receiver = status.waiting.read();
  if (status.credit.messages_below == 0) {
    has_answer() ? note_progress() : doubt_saved_end(status.committed);
    linger_until_.reset();
    if (!has_refused_receiver_) on_opening_heartbeat(receiver);
    return;
  }
  if (!has_answer() || attachment_ == Attachment::behind) return;
  is_alone_ = false;
  const uint64_t handed_over = status.credit.messages_below - Credit::kMaxMessagesAhead;
  queue_.on_handed_over(handed_over);
  on_heartbeat(receiver, note_silence(status.silence));
  flow_.watch().on_heard(status.silence);
  await_next_heartbeat(status);
  follow_credit(status.credit);
  follow_commit(status.committed);
  if (status.replayed && is_replaying()) check_replay(*status.replayed);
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
  const std::optional<LostData> lost = queue_.blocked_since();
  return std::max(now - last_reached_, lost ? flow_.blocked_for(*lost) : Duration{});
}

void Outbox::follow_credit(const Credit& credit) {
  const Credit before = credit_;
  credit_ = {std::max(before.posted_below, credit.posted_below), std::max(before.messages_below, credit.messages_below),
             std::max(before.starting_below, credit.starting_below)};
  if (credit_.posted_below != before.posted_below || credit_.messages_below != before.messages_below)
    retry_interval_ = {};
  if (is_verified() && credit_ != before) note_progress();
}

void Outbox::on_frame(const Detached& detached) {
  using Cause = Detached::Cause;
  if (is_over()) return on_detached_when_over(detached);
  if (!durable_ && has_answer() && detached.committed) follow_commit({*detached.committed});
  if (detached.committed) doubt_saved_end(*detached.committed);
  receiver_has_left_ |= has_answer() && detached.committed;
  // The receiver has closed after committing everything, or another one has its address by now.
  if (has_delivered_end() && (!durable_ || detached.cause == Cause::finished || detached.cause == Cause::stranger)) {
    mark_finished();
  }
  if (!durable_ && !is_over() && responder_ != 0 && responder_ != flow_.responder()) {
    return on_frame(Reset{binding_, static_cast<uint8_t>(ErrorCode::peer_restarted), kEphemeralPeerRestarted});
  }
  if (!detached.reason.empty()) {
    // It may be the right receiver after all.
    peer_heard_ = true;
    doubt_saved_end({});
    refusal_.emplace(ErrorCode::peer_silent, fmt::format("the receiver there {}", detached.reason));
  } else if (detached.cause == Cause::stranger) {
    refusal_.emplace(ErrorCode::peer_silent, "the receiver there is not this stream's, and is known by another name");
  }
  was_refused_ |= !has_answer();
  refusal_time_ = detached.time;
  refusal_heard_ = context_.clock.awake();
  const bool news = has_answer() || detached.sender_epoch > fence_.credentials().highest_epoch;
  // An ephemeral sender is not fenced, because the receiver decides which sender it accepts.
  if (fence_.observe_epoch(detached.sender_epoch) && durable_ && detached.cause != Cause::foreign) {
    return fail_as_superseded();
  }
  rebind();
  if (news) request_soon();
}

void Outbox::on_detached_when_over(const Detached& detached) {
  using Cause = Detached::Cause;
  const bool is_superseded =
      durable_ && fence_.observe_epoch(detached.sender_epoch) && detached.cause != Cause::foreign;
  // A durable receiver that has closed or failed may be opened again, and would then wait for the end's confirmation.
  const bool is_gone =
      (has_answer() || detached.cause == Cause::failed) && (state_ == StreamState::failed || !durable_);
  if (is_superseded || is_gone || detached.cause == Cause::finished || detached.cause == Cause::stranger)
    stop_telling();
  rebind();
}

void Outbox::on_frame(const Reset& reset) {
  if (has_answer() && !is_over()) send_reset(reset.code, {});  // The receiver then knows that it was heard.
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

// The process may end as soon as the stream has failed, so a doubt is saved first.
void Outbox::fail_as_reported() {
  if (!reported_failure_ || (is_in_doubt_ && !file_.saved().is_in_doubt)) return;
  fail(Reset{binding_, static_cast<uint8_t>(reported_failure_->code()), reported_failure_->what()});
}

bool Outbox::waits_for_credit() { return is_verified() && queue_.has_unsent() && !peek(1); }

void Outbox::on_queue_changed() {
  // Queued messages are judged once there is a receiver to tell, or none is needed. A cursor is judged at once.
  const bool is_due = has_answer() || saved().ended || queue_.end() == queue_.base();
  if (is_due && queue_.contradicts_known_prefix()) diverge(queue_.known_prefix().end());
  if (queue_.is_digesting()) digest_timer_.set_now();
  report_to_burst();
  request_early_if_blocked();
}

void Outbox::report_to_burst() {
  if (urgent_) return;
  if (flow_.is_local()) {
    queue_.take_received();
    return burst_.update({}, context_.clock.now());
  }
  const bool blocked =
      !is_verified() || state_ == StreamState::stalled || (!queue_.has_outstanding() && waits_for_credit());
  burst_.update({.backlog = queue_.unreceived(), .acknowledged = queue_.take_received(), .blocked = blocked},
                context_.clock.now());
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
