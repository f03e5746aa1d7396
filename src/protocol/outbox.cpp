#include "protocol/outbox.h"

#include <fmt/format.h>

#include <cassert>

#include "base/despite_exceptions.h"
#include "protocol/outbound_flow.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeat = 200ms;
constexpr Duration kMaxRetry = 50ms;
constexpr size_t kManyStreams = 1000;
// How long a sender keeps trying to tell the receiver of a saved end or a failure.
constexpr Duration kLinger = 1s;

bool is_slow_save(const Waiting& waiting) { return waiting.what == Waiting::For::disk && waiting.time >= 100ms; }

}  // namespace

Outbox::Outbox(Context& context, OutboundFlow& flow, std::string name, const SenderOptions& options)
    : StreamEnd(context, std::move(name), options, "sender"),
      flow_(flow),
      urgent_(options.urgent),
      queue_(start_, durable_ ? &context.platform.crypto : nullptr),
      burst_(context.bursts, flow.burst_part()),
      acknowledged_(std::min(start_, saved(), is_before)),
      request_timer_(context.clock, [this] { send_request(); }),
      early_request_timer_(context.clock, [this] { send_request(); }) {
  if (context.outboxes.contains(name_)) refuse("a sender of this name is already open");
  binding_ = flow.add(*this);
  try {
    context.outboxes.emplace(name_, this);
    queue_.set_known_prefix(saved());
    prepare_to_finish_alone();
    request_soon();
  } catch (...) {
    unregister();
    throw;
  }
}

Outbox::~Outbox() {
  despite_exceptions([this] {
    if (!durable_ && !saved().ended) fail(ErrorCode::aborted, "it was closed before its end");
    if (state_ == StreamState::failed || (saved().ended && has_answer())) send_request();
  });
  queue_.reset(queue_.base());
  despite_exceptions([this] { report_to_burst(); });
  unregister();
}

void Outbox::unregister() noexcept {
  context_.outboxes.erase(name_);
  despite_exceptions([this] { flow_.remove(*this); });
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
  if (handed_over() >= queue_.end().messages) unread_since_ = context_.clock.awake();
  if (heartbeat_slack_ > Duration{}) request_timer_.set_by(context_.clock.now() + kHeartbeat);
  queue_.push(std::move(message), is_end);
  if (is_replaying()) reconcile();
  if (is_replaying() && !is_over()) {
    watch_wait();
    request_soon();
  }
  on_queue_changed();
  flow_.on_data_ready(*this);
}

Duration Outbox::note_full_queue() {
  return state_ == StreamState::stalled || is_slow_save(peer_waiting()) ? Duration{}
                                                                        : context_.clock.awake() - unread_since_;
}

void Outbox::seek(const Cursor& place) {
  throw_if_failed();
  if (!seek_request_) refuse("no seek has been requested");
  if (place != *seek_request_) return diverge(*seek_request_);
  seek_request_.reset();
  queue_.reset(place);
  last_verified_commit_.reset();
  acknowledged_ = std::min(acknowledged_, place, is_before);
  handed_over_ = 0;
  if (has_answer()) align();  // The receiver may have moved again meanwhile.
  on_queue_changed();
}

void Outbox::on_new_session() {
  rebind();
  request_soon();
}

void Outbox::rebind() {
  binding_ = flow_.rebind(binding_);
  attachment_ = Attachment::offered;
  verified_commit_ = reported_commit_ = {};
  credit_ = {};
  prepare_to_finish_alone();
}

// Once the end is saved, no receiver need ever answer. So messages are only digested, and checked against that end.
void Outbox::prepare_to_finish_alone() {
  if (saved().ended) queue_.send_from(UINT64_MAX);
  on_queue_changed();
}

void Outbox::on_frame(const Answer& answer) {
  if (has_answer() || is_over()) return;
  switch (fence_.admit(answer.credentials)) {
    case Fence::Verdict::peer_is_stale:
      return rebind();
    case Fence::Verdict::superseded:
      return fail_as_superseded();
    case Fence::Verdict::admitted:
      break;
  }
  attachment_ = Attachment::answered;
  answer_ = answer;
  on_heartbeat({});
  note_progress();
  watch_wait();
  acknowledged_at_attach_ = file_.wanted().cursor;
  receiver_lacks_end_ = !answer.committed.ended;
  stop_lingering();
  if (is_before(answer.committed, acknowledged_at_attach_) && !(seekable_ && answer.seekable)) {
    return fail(
        ErrorCode::history_lost,
        fmt::format("the receiver holds {} bytes in {} messages, but had acknowledged {} in {}", answer.committed.bytes,
                    answer.committed.messages, acknowledged_at_attach_.bytes, acknowledged_at_attach_.messages));
  }
  queue_.set_known_prefix(acknowledged_at_attach_);
  save(acknowledged_at_attach_);
  if (!seek_request_) align();
  on_queue_changed();
  request_soon();
}

// Moves the queue to the receiver's position, or asks the application to seek there.
void Outbox::align() {
  assert(has_answer());
  const Cursor place = answer_.handed_over;
  const bool held = place.messages >= queue_.base().messages && place.messages <= queue_.end().messages &&
                    queue_.before(place.messages).bytes == place.bytes &&
                    queue_.before(place.messages).ended == place.ended;
  if (seekable_ && !held) {
    seek_request_ = place;
    queue_.reset(queue_.base());
    return notify();
  }
  if (place.messages < queue_.base().messages) {
    return fail(ErrorCode::history_lost, fmt::format("the receiver stands at byte {}, but the sender resumes at {}",
                                                     place.bytes, queue_.base().bytes));
  }
  queue_.send_from(place.messages);
  if (std::exchange(handed_over_, place.messages) != place.messages) notify();
  reconcile();
  flow_.on_data_ready(*this);
}

// Verifies the receiver's cursors against the queue's digests as far as those reach, and saves the verified commit.
void Outbox::reconcile() {
  assert(has_answer());
  const Cursor& handed_over = answer_.handed_over;
  const Cursor committed = answer_.committed;
  if (!is_verified() && queue_.digested() >= handed_over.messages) {
    if (queue_.before(handed_over.messages) != handed_over) return diverge(handed_over);
    attachment_ = Attachment::verified;
  }
  if (!is_verified() && queue_.end().ended) return diverge(handed_over);
  // A commit within the verified bytes is valid even if the queue splits them into other messages. An ephemeral stream
  // is never replayed, so all its commits are valid.
  bool checked = is_verified() && (committed.messages <= handed_over.messages || !durable_);
  if (!checked && committed.messages >= queue_.base().messages && committed.messages <= queue_.digested()) {
    if (queue_.before(committed.messages) != committed) return diverge(committed);
    checked = true;
  }
  if (queue_.contradicts_known_prefix()) return;
  if (checked) last_verified_commit_ = verified_commit_ = committed;
  receiver_lacks_end_ = !committed.ended;
  const uint64_t first_held = queue_.base().messages;
  queue_.release_before(committed.messages);
  if (is_before(file_.wanted().cursor, verified_commit_)) save(verified_commit_);
  if (queue_.base().messages != first_held) notify();
  on_saved();
}

// Verifies an old commit that ended exactly at the queue's end, while the receiver is further ahead than the queue.
void Outbox::check_replay(const Cursor& commit) {
  const Cursor end = queue_.end();
  if (commit.messages != end.messages || commit.bytes != end.bytes || queue_.contradicts_known_prefix()) return;
  if (commit != end) return diverge(commit);
  last_verified_commit_ = verified_commit_ = commit;
  if (is_before(file_.wanted().cursor, commit)) save(commit);
  on_saved();
}

void Outbox::follow_commit(const Cursor& committed) {
  assert(has_answer());
  if (committed.messages <= answer_.committed.messages) return;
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
  if (needs_no_peer() && !queue_.contradicts_known_prefix()) place = saved();
  if (std::exchange(acknowledged_, place) != place) notify();
}

// An ephemeral stream never resends what the receiving application was handed, so it releases those messages.
void Outbox::follow_hand_over(uint64_t messages) {
  if (!is_verified() || messages <= handed_over_) return;
  handed_over_ = messages;
  unread_since_ = context_.clock.awake();
  if (!durable_) queue_.release_before(messages);
  notify();
}

void Outbox::on_saved() {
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

bool Outbox::needs_no_peer() const {
  return saved().ended && queue_.end().ended && queue_.digested() == queue_.end().messages && !seek_request_ &&
         !receiver_lacks_end_;
}

Waiting::For Outbox::obstacle() const {
  if (is_replaying() && queue_.end().messages > acknowledged_.messages) return Waiting::For::application;
  return is_verified() && queue_.lacks_credit(credit_) ? Waiting::For::credit : Waiting::For::nothing;
}

void Outbox::diverge(const Cursor& place) {
  fail(ErrorCode::diverged,
       fmt::format("the sender's first {} bytes are not the ones that the stream has carried", place.bytes));
}

void Outbox::on_frame(const Status& status) {
  if (is_over()) return;
  const Waiting receiver = status.waiting.read();
  if (status.credit.messages_below == 0) return on_opening_heartbeat(receiver);
  if (!has_answer()) return;
  const uint64_t handed_over = status.credit.messages_below - Credit::kMaxMessagesAhead;
  queue_.on_handed_over(handed_over);
  // Heartbeats do not count as life on a path that loses all the data.
  if (!queue_.is_blocked()) on_heartbeat(receiver);
  if (std::exchange(awaits_status_, false)) {
    const bool idle = status.committed.messages == queue_.end().messages;
    request_timer_.set(flow_.next_heartbeat(idle ? kHeartbeat + heartbeat_slack_ : kHeartbeat));
  }
  const Credit before = credit_;
  credit_ = {std::max(before.posted_below, status.credit.posted_below),
             std::max(before.messages_below, status.credit.messages_below),
             std::max(before.starting_below, status.credit.starting_below)};
  if (credit_.posted_below != before.posted_below || credit_.messages_below != before.messages_below)
    retry_interval_ = {};
  if (is_verified() && credit_ != before) note_progress();
  follow_commit(status.committed);
  if (status.replayed && is_replaying()) check_replay(*status.replayed);
  // Messages must be kept until their commit is saved, so while the receiver's disk is slow they free no queue space.
  if (!is_slow_save(receiver)) follow_hand_over(handed_over);
  if (status.finished && reported_commit_.ended) mark_finished();
  on_queue_changed();
}

void Outbox::on_frame(const Detached& detached) {
  if (is_over()) {
    if (has_answer()) closing_ = Closing::done;
    return rebind();
  }
  if (!durable_ && has_answer() && detached.committed) follow_commit(*detached.committed);
  if (!durable_ && acknowledged_.ended) mark_finished();  // The receiver closed after committing everything.
  const bool news = has_answer() || detached.sender_epoch > fence_.credentials().highest_epoch;
  // An ephemeral sender is not fenced, because the receiver decides which sender it accepts.
  if (fence_.observe_epoch(detached.sender_epoch) && durable_) return fail_as_superseded();
  rebind();
  if (news) request_soon();
}

void Outbox::on_frame(const Reset& reset) {
  closing_ = Closing::done;
  // A Reset does not fail a finished transfer if the receiver has shown that it holds the end.
  const bool has_end = needs_no_peer() && (has_answer() || (last_verified_commit_ && last_verified_commit_->ended));
  has_end ? mark_finished() : fail(reset);
}

bool Outbox::waits_for_credit() { return is_verified() && queue_.has_unsent() && !peek(1); }

void Outbox::on_queue_changed() {
  if (queue_.contradicts_known_prefix()) diverge(saved());
  if (saved().ended && !is_over()) follow_acknowledgement();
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

// The receiver sends each update only once. If that is lost, a blocked sender must not wait for the next heartbeat.
void Outbox::request_early_if_blocked() {
  const bool waits_for_commit = !durable_ && !queue_.has_unsent() && queue_.unreceived() == Bytes() &&
                                queue_.end().messages > verified_commit_.messages;
  if (!has_answer() || !(waits_for_commit || waits_for_credit())) return;
  retry_interval_ = std::max(retry_interval_, flow_.reply_time() + 2 * kMaxAckDelay);
  early_request_timer_.set_by(context_.clock.now() + retry_interval_);
}

void Outbox::request_soon() {
  retry_interval_ = {};
  awaits_status_ = false;
  request_timer_.set_now();
}

void Outbox::stop_lingering() {
  if (closing_ == Closing::lingering) closing_ = Closing::not_begun;
}

void Outbox::send_request() {
  early_request_timer_.cancel();
  report_to_burst();
  const Time now = context_.clock.now();
  const std::optional<Reset> failure = reset_for(binding_);
  if (closing_ == Closing::done || (is_over() && !failure)) return;
  if (failure || needs_no_peer()) {
    if (std::exchange(closing_, Closing::lingering) == Closing::not_begun) {
      linger_until_ = context_.clock.awake() + kLinger;
    }
    if (context_.clock.awake() >= linger_until_) {
      closing_ = Closing::done;
      return mark_finished();
    }
  }
  FrameWriter frames;
  if (!has_answer()) frames.add(Offer{binding_, name_, durable_, fence_.credentials()});
  if (failure) {
    frames.add(*failure);
  } else if (has_answer()) {
    const uint64_t epoch = fence_.credentials().peer_epoch;
    frames.add(Progress{binding_, file_.saved().peer_epoch == epoch ? epoch : 0, reported_commit_,
                        silence() < 2 * kHeartbeat + heartbeat_slack_, WaitReport::of(waiting()),
                        is_replaying() ? queue_.end().messages : 0});
  }
  flow_.request(frames);
  awaits_status_ = true;
  retry_interval_ = std::min(std::max(2 * retry_interval_, flow_.reply_time()), kHeartbeat);
  // The retries of thousands of streams would themselves keep a busy peer from answering.
  request_timer_.set(now + std::min(retry_interval_, context_.outboxes.size() < kManyStreams ? kMaxRetry : kHeartbeat));
}

std::string_view Outbox::describe_silence() const {
  return queue_.is_blocked() ? "has taken in none of the data" : StreamEnd::describe_silence();
}

std::optional<Address> Outbox::peer() const { return flow_.peer(); }

std::string Outbox::describe_peer() const { return flow_.describe_peer(); }

void Outbox::on_failed() {
  if (is_verified()) attachment_ = Attachment::answered;
  seek_request_.reset();
  stop_lingering();
  queue_.reset(queue_.end());  // This keeps queued() showing what was never acknowledged.
  on_queue_changed();
  request_soon();
}

}  // namespace taketurns
