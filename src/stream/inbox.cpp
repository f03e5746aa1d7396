#include "stream/inbox.h"

#include <fmt/format.h>

#include <cassert>

#include "base/despite_exceptions.h"
#include "stream/inbox_table.h"

namespace taketurns {
namespace {

// A commit of fewer bytes than this cannot be blocking the sender, so its Status is delayed and coalesced.
constexpr uint64_t kSmallCommitBytes = 4096;
// A sender that is up attaches within this time, and need not wait for an extra save.
constexpr Duration kFirstWait = std::chrono::milliseconds(100);
// A receiver asks for its Offer once it has fewer of a sender's rounds left than this, since Offers can be lost.
constexpr int kRoundsToSpare = 4;

}  // namespace

Inbox::Inbox(Context& context, std::string name, const ReceiverOptions& options, uint64_t& ephemeral_epoch)
    : StreamEnd(context, std::move(name), options, "receiver"),
      reassembly_(resumed_.start, options, digest_function()),
      committing_(reassembly_.handed_over()),
      committed_(committing_),
      prompt_commits_(options.prompt_commits),
      ephemeral_epoch_(ephemeral_epoch),
      is_position_confirmed_(!options.checks_position) {
  if (options.window < Bytes(0) || options.max_message < Bytes(0)) refuse("a size is negative");
  if (context.inboxes.contains(name_)) refuse("a receiver of this name is already open");
  if (is_before(committed_, file_.saved().cursor) && !seekable_) {
    fail(ErrorCode::history_lost, fmt::format("the receiving application resumes at byte {}, but had committed {}",
                                              committed_.bytes, file_.saved().cursor.bytes));
  } else if (committed_.ended && file_.saved().finished && is_position_confirmed_) {
    mark_finished();
  }
  if (!resumed_.is_linked) file_.remember({});
  if (durable_ && resumed_.start == Cursor{} && file_.saved() == SavedState{})
    first_wait_.set(context.clock.now() + kFirstWait);
  predecessor_ = context.closed_receivers.take(name_);
  context.inboxes.emplace(name_, this);
}

Inbox::~Inbox() {
  InboxTable* const session = session_;
  despite_exceptions([&] {
    if (session != nullptr && !durable_ && committed_.ended && is_ending())
      session->keep_for(std::min(timeout_, kMaxLastWordsTime));
    if (session != nullptr) session->flush();
    if (peer_heard_ && !durable_ && !committed_.ended) fail(ErrorCode::aborted, "it was closed before its end");
  });
  despite_exceptions([&] {
    detach();
    if (session != nullptr) session->flush();
  });
  despite_exceptions([this] { leave_last_words(); });
  context_.waits.receives -= blocked_threads_;
  context_.inboxes.erase(name_);
}

void Inbox::set_blocked(bool blocked) {
  blocked_threads_ += blocked ? 1 : -1;
  context_.waits.receives += blocked ? 1 : -1;
}

PeerDetails Inbox::peer_details() const {
  PeerDetails peer = details();
  peer.sender_acknowledged = sender_acknowledged_;
  return peer;
}

void Inbox::leave_last_words() {
  const Time now = context_.clock.now();
  const uint64_t sender = fence_.credentials().peer_incarnation;
  if (predecessor_ && !durable_ && sender == 0) context_.closed_receivers.add(name_, std::move(*predecessor_), now);
  if (!has_lasting_failure()) return;
  const Reset failure = reset_for({}).value();
  context_.closed_receivers.add(
      name_, {failure.code, std::string(failure.reason), sender, now, now + std::min(timeout_, kMaxLastWordsTime)},
      now);
}

void Inbox::save_first_addresses() {
  if (is_over()) return;
  first_addresses_ = HostSet::of(context_.platform.network.own_addresses());
  save(committing_);
}

void Inbox::confirm_position() {
  if (!std::exchange(is_position_confirmed_, true)) answer();
}

void Inbox::post(std::span<std::byte> buffer) {
  throw_if_failed();
  if (reassembly_.handed_over().ended) return;
  reassembly_.post(buffer);
  while (!caller_continues_posts_ && reassembly_.continue_post()) {
  }
  // The new credit is sent at once only if the old credit may not cover this buffer's message. The estimate assumes
  // that the earlier buffers have the same size, and a wrong guess costs one ack delay.
  const Cursor& next = reassembly_.handed_over();
  const uint64_t earlier = reassembly_.credit().posted_below - next.messages - 1;
  const auto margin = static_cast<uint64_t>(reassembly_.window().count()) / 2;
  const bool covered = announced_.starting_below > next.bytes + margin && earlier * buffer.size() < margin;
  owe_status(covered ? kMaxAckDelay : Duration{});
}

std::optional<Message> Inbox::receive() {
  if (!reassembly_.has_message()) return std::nullopt;
  try {
    Message message = reassembly_.take();
    if (durable_) message.end.issuer = issuer_ & Cursor::kMaxIssuer;
    uncommitted_.push_back(reassembly_.handed_over());
    context_.received += Bytes(message.payload.bytes.size());
    note_progress();
    receives_while_sending_ |= context_.waits.sends > 0;
    is_used_during_waits_ |= context_.waits.sends + context_.waits.receives > blocked_threads_;
    if (message.end.ended) reassembly_.withdraw();  // Unused buffers return to the caller.
    const Credit credit = reassembly_.credit();
    const auto window = static_cast<uint64_t>(reassembly_.window().count());
    if ((window > 0 && credit.starting_below - announced_.starting_below > window / 4) ||
        credit.messages_below - announced_.messages_below > Credit::kMaxMessagesAhead / 4) {
      owe_status({});
    } else if (!reassembly_.has_message()) {
      owe_status(kMaxAckDelay);  // The sender may be waiting for room in its queue.
    }
    return message;
  } catch (const Error& error) {
    fail(error.code(), error.what());
    return std::nullopt;
  }
}

void Inbox::commit(const Cursor& end) {
  throw_if_failed();
  if (end.messages <= committing_.messages) return;
  const uint64_t count = end.messages - committing_.messages;
  if (count > uncommitted_.size() || uncommitted_[count - 1] != end) {
    refuse("only the end of a received message can be committed");
  }
  committing_ = uncommitted_[count - 1];
  for (uint64_t i = 0; i < count; ++i) uncommitted_.pop_front();
  note_progress();
  commits_while_waiting_ |= blocked_threads_ > 0;
  is_used_during_waits_ |= context_.waits.sends + context_.waits.receives > 0;
  save(committing_);
  if (durable_) return;
  const bool small = end.bytes - committed_.bytes < kSmallCommitBytes && !end.ended && !prompt_commits_;
  committed_ = committing_;
  if (!end.ended) acknowledged_ = end;  // An ephemeral commit is final, since no later incarnation can resume.
  owe_status(small ? kMaxAckDelay : Duration{});
  notify();
}

void Inbox::save_commit() {
  save(committing_, acknowledged_.ended || (file_.wanted().finished && committing_.ended));
  if (acknowledged_.ended && file_.saved().finished) mark_finished();
}

void Inbox::on_saved() {
  const SavedState& saved = file_.saved();
  if (saved.cursor.messages > committed_.messages && saved.cursor.messages <= committing_.messages) {
    committed_ = saved.cursor;
  }
  if (saved.finished && acknowledged_.ended) mark_finished();
  answer_accepted_ ? owe_status({}) : answer();
}

// The sender may have finished and exited, and its last Progress may be lost. An ephemeral end is final without it,
// and so is one that an earlier run finished, unless only another stream's sender has come.
bool Inbox::needs_no_peer() const {
  return committed_.ended && (!durable_ || (file_.saved().finished && is_position_confirmed_ && !refusal_));
}

void Inbox::on_watched(Duration time_left) {
  if (answer_accepted_) return;
  for (const auto& [session, round] : context_.offer_rounds) {
    if (time_left / kRoundsToSpare < round) session->send(Awaited{name_});
  }
}

Waiting::For Inbox::obstacle() const {
  return reassembly_.has_message() || !uncommitted_.empty() ? Waiting::For::application : Waiting::For::nothing;
}

void Inbox::on_offer(InboxTable& session, const Offer& offer) {
  if (!admit(session, offer)) return;
  detach();
  session_ = &session;
  binding_ = offer.binding;
  session.attach(binding_, *this);
  known_peer_ = {offer.credentials.identity, offer.receiver_name};
  first_wait_.cancel();
  first_addresses_ = {};
  sender_acknowledged_ = offer.acknowledged_bytes;
  peer_heard_ = true;
  reassembly_.forget_incomplete();
  answer_ = {.binding = binding_,
             .seekable = seekable_,
             .committed = committed_,
             .held = reassembly_.whole(),
             .handed_over = reassembly_.handed_over().messages,
             .age_at_offer = fence_.age(),
             .crc_bytes = crc_bytes_};
  const std::optional<Cursor> commit = file_.history().last_within_bytes(offer.acknowledged_bytes);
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
  const auto made_after = offer.made_after != 0 ? std::optional(Time(Duration(offer.made_after))) : std::nullopt;
  const Fence::Verdict verdict = admit_peer(offer.credentials, made_after, durable_ ? 0 : ephemeral_epoch_);
  if (!durable_) ephemeral_epoch_ = std::max(ephemeral_epoch_, own.peer_epoch);
  if (const std::string reason = reason_to_fence(verdict); !reason.empty()) return reset(ErrorCode::fenced, reason);
  return verdict == Fence::Verdict::admitted || reject(not_now);
}

// A receiver with another state is taken for the sender's last one on an empty disk, unless its name differs too.
bool Inbox::is_stranger(const Offer& offer) const {
  const bool has_another_name = known_peer_.receiver_name != 0 && known_peer_.receiver_name != offer.receiver_name;
  return offer.knows_receiver && offer.credentials.peer_identity != fence_.credentials().identity && has_another_name;
}

// Only the name says that a receiver which has never attached is the last one on an empty disk. So the name must have
// been resolved, and a worker that has moved to the last one's address must wait until the name leads elsewhere.
std::string_view Inbox::doubt_about_name(const Offer& offer) const {
  const bool is_new = known_peer_.identity == 0 && resumed_.start == Cursor{};
  if (!is_new || !offer.knows_receiver || offer.credentials.peer_identity == fence_.credentials().identity) return {};
  if (offer.name_is_unconfirmed) return "has another state than the last one, and the name server does not answer";
  if (!offer.same_address) return {};
  const HostSet dialled = HostSet::of({&*offer.same_address, 1});
  const HostSet present = HostSet::of(context_.platform.network.own_addresses());
  const bool has_moved_in = context_.platform.network.listens_at(*offer.same_address) &&
                            !first_addresses_.includes(dialled) && !present.includes(first_addresses_);
  return has_moved_in
             ? "has moved to the last one's address with another state, so the name may be out of date. If the "
               "name is right, remove that receiver's state file"
             : "";
}

Detached Inbox::detached(const Binding& binding, Detached::Cause cause) const {
  if (state_ == StreamState::finished && cause == Detached::Cause::closed) cause = Detached::Cause::finished;
  if (state_ == StreamState::failed && cause != Detached::Cause::foreign) cause = Detached::Cause::failed;
  return {binding,
          cause,
          settled_epoch(),
          is_position_confirmed_ ? committed_ : Cursor{},
          {},
          static_cast<uint64_t>(context_.clock.now().time_since_epoch().count())};
}

void Inbox::on_confirmation(const Confirmation& confirmation) {
  const bool is_own = durable_ && confirmation.receiver_identity == fence_.credentials().identity;
  if (!is_own || is_over() || !is_position_confirmed_ || !committed_.ended || confirmation.end != committed_) return;
  peer_heard_ = true;
  acknowledged_ = committed_;
  save_commit();
}

void Inbox::on_reset(const Reset& reset) {
  fail(reset);
  stop_telling();
  detach();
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
  answered_at_ = answered_at_.value_or(context_.clock.now());
  session_->send(answer_);
}

void Inbox::send_keepalive() {
  session_->send(Status{.binding = binding_,
                        .committed = is_position_confirmed_ ? committed_ : Cursor{},
                        .waiting = WaitReport::of(waiting()),
                        .wakes = fence_.freezes().wake_counts()});
}

// An unsaved epoch could be issued again after a crash, and an old Offer that quoted it would then displace its holder.
// A finished stream is the exception: it cannot report a disk failure, so it answers even if its disk does not.
uint64_t Inbox::settled_epoch() const {
  const bool cannot_save = state_ == StreamState::finished && (file_.has_failed() || own_disk_wait() >= kStallAfter);
  return cannot_save ? fence_.credentials().peer_epoch : file_.saved().peer_epoch;
}

void Inbox::on_progress(const Progress& progress) {
  last_arrival_ = context_.clock.awake();
  stop_telling();
  if (const std::optional<Reset> failure = reset_for(binding_)) return send_failure(*failure);
  if (answered_at_ && progress.age_at_answer > Duration{})
    fence_.note_holders_age(*answered_at_, progress.age_at_answer);
  fence_.freezes().on_heartbeat(progress.wakes);
  if (progress.receiver_epoch == 0 || fence_.awaits_expiry()) {
    if (fence_.awaits_expiry()) save_holder();
    on_opening_heartbeat(progress.waiting.read());
    return send_keepalive();
  }
  answer_accepted_ = true;
  replayed_ = progress.replayed;
  impasse_ = progress.impasse;
  fence_.adopt_epoch(progress.receiver_epoch);
  deaf_until_ = progress.hears_receiver ? Time() : context_.clock.now() + kStallAfter;
  progress.hears_receiver ? on_heartbeat(progress.waiting.read()) : on_deaf_heartbeat(progress.waiting.read());
  follow_rest(progress);
  if (progress.acknowledged.messages > acknowledged_.messages &&
      progress.acknowledged.messages <= committed_.messages) {
    acknowledged_ = progress.acknowledged;
    notify();
  }
  save_commit();
  pass_on(progress.blocked);
  owe_status({});
}

// Only a wait for a message depends on the sending application. One for a commit's acknowledgement ends by itself.
void Inbox::pass_on(WaitToken token) {
  if (token.value == 0 || reassembly_.has_message() || committing_.messages > acknowledged_.messages) return;
  token.passed_a_receive = true;
  if (blocked_threads_ > 0) context_.waits.pass_on(token, context_.clock.awake(), end_of_reported_wait());
}

// A notice that is lost during a rest is made up for only at its end, so the rest is well within the timeout.
void Inbox::follow_rest(const Progress& progress) {
  SessionWatch& watch = session_->watch();
  if (progress.hears_receiver) watch.on_heard();
  if (progress.rest <= Duration{} || is_over() || waiting().what != Waiting::For::nothing) return end_rest();
  progress.hears_receiver ? rest(watch, std::min(progress.rest, timeout_ / 2)) : watch.on_peer_deaf();
}

void Inbox::report_disk_wait(Duration time) {
  note_disk_wait(time);
  if (!is_resting() || time <= Duration{}) return;
  last_arrival_ = context_.clock.awake() - silence();
  end_rest();
  owe_status({});
}

void Inbox::on_fragment(uint64_t message, const DataHeader& header, ByteSpan bytes) {
  if (state_ == StreamState::failed) return;
  last_arrival_ = context_.clock.awake();
  try {
    if (obstacle() == Waiting::For::nothing) note_progress();
    reassembly_.add(message, header, bytes);
    if (reassembly_.has_message()) notify();
  } catch (const Error& error) {
    fail(error.code(), error.what());
  }
}

std::optional<Status> Inbox::take_status() {
  if (!std::exchange(status_owed_, false)) return std::nullopt;
  assert(answer_accepted_);
  assert(acknowledged_.messages <= committed_.messages && committed_.messages <= committing_.messages &&
         committing_.messages <= reassembly_.handed_over().messages);
  announced_ = reassembly_.credit();
  const Duration unheard = context_.clock.awake() - last_arrival_;
  return Status{binding_,
                committed_,
                announced_,
                state_ == StreamState::finished,
                WaitReport::of(waiting()),
                replayed_place(),
                is_resting() ? std::min(unheard, silence()) : unheard,
                wants_more(),
                blocked_send(),
                rest_left(),
                fence_.freezes().wake_counts()};
}

std::optional<Cursor> Inbox::replayed_place() const {
  if (replayed_ == 0 || replayed_ >= committed_.messages) return std::nullopt;
  return file_.history().last_within(replayed_);
}

bool Inbox::wants_more() const {
  return blocked_threads_ > 0 && !commits_while_waiting_ && !uncommitted_.empty() && !file_.is_writing();
}

WaitToken Inbox::blocked_send() const {
  const Cursor& next = reassembly_.handed_over();
  const bool holds_sender_up = reassembly_.has_message() || !announced_.covers(next.messages, next.bytes);
  const WaitToken token = context_.waits.token(context_.clock.awake());
  if (holds_sender_up && !token.passed_a_receive && !receives_while_sending_) return token;
  return (holds_sender_up || !uncommitted_.empty()) && !is_used_during_waits_ ? token : WaitToken{};
}

void Inbox::owe_status(Duration within) {
  if (!answer_accepted_) return;
  status_owed_ = true;
  session_->owe_status(binding_, within);
}

std::optional<Address> Inbox::peer() const { return session_ != nullptr ? session_->peer() : last_peer_; }

void Inbox::on_failed() {
  reassembly_.forget_unreceived();
  reassembly_.withdraw();
  if (session_ == nullptr) return;
  const std::optional<Reset> failure = reset_for(binding_);
  failure ? send_failure(*failure) : detach();
}

// A Status goes before the Reset, because earlier commits still count and their Status may have been lost.
void Inbox::send_failure(const Reset& failure) {
  status_owed_ = answer_accepted_;
  if (const std::optional<Status> status = take_status()) session_->send(*status);
  session_->send(failure);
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
