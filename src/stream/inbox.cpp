#include "stream/inbox.h"

#include <cassert>

#include "base/despite_exceptions.h"
#include "base/ensure.h"
#include "stream/inbox_table.h"

namespace taketurns {
namespace {

// A receiver asks for its Offer once it has fewer of a sender's rounds left than this, since Offers can be lost.
constexpr int kRoundsToSpare = 4;

}  // namespace

Inbox::Inbox(Context& context, std::string name, const ReceiverOptions& options, uint64_t& ephemeral_epoch)
    : StreamEnd(context, std::move(name), options, "receiver"),
      reassembly_(start(), options, digest_function()),
      committing_(reassembly_.handed_over()),
      committed_(committing_),
      prompt_commits_(options.prompt_commits),
      ephemeral_epoch_(ephemeral_epoch),
      is_position_confirmed_(!options.checks_position) {
  if (options.window < Bytes(0) || options.max_message < Bytes(0)) refuse("a size is negative");
  if (context.inboxes.contains(name_)) refuse("a receiver of this name is already open");
  if (durability_) resume(options);
  predecessor_ = context.closed_receivers.take(name_);
  take_attempt();
  if (const auto early = context.early_offers.extract(name_)) early.mapped()->send(Awaited{name_});
  context.inboxes.emplace(name_, this);
}

Inbox::~Inbox() {
  InboxTable* const session = session_;
  despite_exceptions([&] {
    if (session != nullptr && !durability_ && committed_.ended && is_ending())
      session->keep_for(std::min(timeout_, kMaxLastWordsTime));
    if (session != nullptr) session->flush();
    if (peer_heard_ && !durability_ && !committed_.ended) fail(ErrorCode::aborted, "it was closed before its end");
  });
  despite_exceptions([&] {
    detach();
    if (session != nullptr) session->flush();
  });
  despite_exceptions([this] { leave_last_words(); });
  context_.inboxes.erase(name_);
}

PeerDetails Inbox::peer_details() const {
  PeerDetails peer = details();
  peer.sender_acknowledged = sender_acknowledged_;
  return peer;
}

void Inbox::leave_last_words() {
  const Time now = context_.clock.now();
  const uint64_t sender = fence_.credentials().peer_incarnation;
  if (predecessor_ && !durability_ && sender == 0) context_.closed_receivers.add(name_, std::move(*predecessor_), now);
  if (!has_lasting_failure()) return;
  const Reset failure = reset_for({}).value();
  context_.closed_receivers.add(
      name_, {failure.code, std::string(failure.reason), sender, now, now + std::min(timeout_, kMaxLastWordsTime)},
      now);
}

void Inbox::confirm_position() {
  if (!std::exchange(is_position_confirmed_, true)) answer();
}

void Inbox::post(std::span<std::byte> buffer) {
  throw_if_failed();
  if (reassembly_.handed_over().ended) return;
  reassembly_.post(buffer, &context_.spare_buffers);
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
  if (!has_message()) return std::nullopt;
  try {
    Message message = reassembly_.take();
    if (durability_)
      message.end.issuer = issuer_for(fence_.credentials().incarnation, ledger().source_version, message.end);
    uncommitted_.push_back(reassembly_.handed_over());
    context_.received += Bytes(message.payload.bytes.size());
    note_progress();
    waits_.on_received();
    if (folder()) folder()->on_taken(message.end.messages);
    if (message.end.ended) reassembly_.withdraw();  // Unused buffers return to the caller.
    const Credit credit = reassembly_.credit();
    const auto window = static_cast<uint64_t>(reassembly_.window().count());
    if ((window > 0 && credit.starting_below - announced_.starting_below > window / 4) ||
        credit.messages_below - announced_.messages_below > Credit::kMaxMessagesAhead / 4) {
      owe_status({});
    } else if (!reassembly_.has_message() || (durability_ && durability_->minds_repeats)) {
      owe_status(kMaxAckDelay);  // The sender may be waiting for room in its queue, and dates the hand-over.
    }
    return message;
  } catch (const Error& error) {
    fail(error.code(), error.what());
    return std::nullopt;
  }
}

void Inbox::commit(const Cursor& end) {
  if (folder() && end.messages > committing_.messages) folder()->on_commit(end.messages);
  throw_if_failed();
  if (end.messages <= committing_.messages) return;
  const uint64_t count = end.messages - committing_.messages;
  if (count > uncommitted_.size() || uncommitted_[count - 1] != end) {
    refuse("only the end of a received message can be committed");
  }
  committing_ = uncommitted_[count - 1];
  if (durability_ && count > 1 && !sender_seeks_) durability_->committed_ends->save(uncommitted_, count);
  for (uint64_t i = 0; i < count; ++i) uncommitted_.pop_front();
  note_progress();
  waits_.on_committed();
  if (durability_) return save(committing_);
  const bool small = end.bytes - committed_.bytes < Progress::kSmallCommitBytes && !end.ended && !prompt_commits_ &&
                     !sender_awaits_commits_;
  committed_ = committing_;
  if (!end.ended) acknowledged_ = end;  // An ephemeral commit is final, since no later incarnation can resume.
  owe_status(small || (sender_is_patient_ && !end.ended) ? kMaxAckDelay : Duration{});
  notify();
}

// The sender may have finished and exited, and its last Progress may be lost. An ephemeral end is final without it.
bool Inbox::needs_no_peer() const { return committed_.ended && !durability_; }

void Inbox::on_watched(Duration time_left) {
  if (answer_accepted_) return;
  for (const auto& [session, round] : context_.offer_rounds) {
    if (time_left / kRoundsToSpare < round) session->send(Awaited{name_});
  }
}

Waiting::For Inbox::obstacle() const {
  return reassembly_.has_message() || !uncommitted_.empty() ? Waiting::For::application : Waiting::For::nothing;
}

void Inbox::on_reset(const Reset& reset) {
  fail(reset);
  stop_telling();
  detach();
}

void Inbox::on_progress(const Progress& progress) {
  note_presence();
  if (session_ == nullptr) return;
  last_arrival_ = context_.clock.awake();
  stop_telling();
  if (const std::optional<Reset> failure = reset_for(binding_)) return send_failure(*failure);
  // A sender that has not saved this end's epoch could forget it, and would then keep no successor waiting.
  if (progress.receiver_epoch == 0) {
    note_held_back();
    on_opening_heartbeat(progress.waiting.read());
    return session_->send(keepalive(binding_));
  }
  if (durability_) {
    follow_echo(progress.echo);
    if (progress.source_version != Ledger::kUnknownVersion) ledger().source_version = progress.source_version;
  }
  fence_.confirm_holder();
  answer_accepted_ = true;
  replayed_ = progress.replayed;
  impasse_ = progress.impasse;
  sender_awaits_commits_ = progress.awaits_commits;
  fence_.adopt_epoch(progress.receiver_epoch);
  const bool is_heard =
      progress.hears_receiver && (!durability_ || !reassembly_.has_message() || durability_->lease.holds());
  is_heard ? on_heartbeat(progress.waiting.read()) : on_deaf_heartbeat(progress.waiting.read());
  follow_rest(progress);
  if (progress.acknowledged.messages > acknowledged_.messages &&
      progress.acknowledged.messages <= committed_.messages) {
    acknowledged_ = progress.acknowledged;
    if (folder()) folder()->on_acknowledged(acknowledged_.messages);
    notify();
  }
  if (durability_) {
    save_commit();
  } else if (acknowledged_.ended) {
    mark_finished();
  }
  pass_on(progress.blocked);
  owe_status({});
}

// Only a wait for a message depends on the sending application. One for a commit's acknowledgement ends by itself.
void Inbox::pass_on(WaitToken token) {
  if (token.value == 0 || reassembly_.has_message() || committing_.messages > acknowledged_.messages) return;
  token.passed_a_receive = true;
  if (waits_.is_blocked()) context_.waits.pass_on(token, context_.clock.awake(), end_of_reported_wait());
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
  sender_is_patient_ = (header.packet.kind & kind::kPatient) != 0;
  try {
    if (obstacle() == Waiting::For::nothing) note_progress();
    reassembly_.add(message, header, bytes);
    if (reassembly_.has_message()) folder() ? ask_to_hand_over() : notify();
  } catch (const Error& error) {
    fail(error.code(), error.what());
  }
}

void Inbox::assert_invariants() const {
  ensure(acknowledged_.messages <= committed_.messages && committed_.messages <= committing_.messages,
         "only what is committed is acknowledged");
  ensure(is_over() || committing_.messages + uncommitted_.size() == reassembly_.handed_over().messages,
         "each message that was handed over awaits its commit");
  assert(session_ != nullptr || !(answer_accepted_ || status_owed_));
}

std::optional<Status> Inbox::take_status() {
  if (!std::exchange(status_owed_, false)) return std::nullopt;
  ensure(answer_accepted_, "a sender is accepted before it is answered");
  assert_invariants();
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
                liveness_.rest_left(),
                stamp()};
}

bool Inbox::wants_more() const { return waits_.cannot_commit() && !uncommitted_.empty() && !is_saving(); }

WaitToken Inbox::blocked_send() const {
  const Cursor& next = reassembly_.handed_over();
  const bool holds_sender_up = reassembly_.has_message() || !announced_.covers(next.messages, next.bytes);
  return waits_.token(holds_sender_up, !uncommitted_.empty(), context_.clock.awake());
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
  if (const std::optional<Reset> failure = reset_for(binding_)) return send_failure(*failure);
  if (folder() && folder()->is_lost()) send_status();  // Its sender then knows that it ran beside its successor.
  detach();
}

void Inbox::send_status() {
  status_owed_ = answer_accepted_;
  if (const std::optional<Status> status = take_status()) session_->send(*status);
}

// A Status goes before the Reset, because earlier commits still count and their Status may have been lost.
void Inbox::send_failure(const Reset& failure) {
  send_status();
  session_->send(failure);
}

}  // namespace taketurns
