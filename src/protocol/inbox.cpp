#include "protocol/inbox.h"

#include <fmt/format.h>

#include <cassert>

#include "base/despite_exceptions.h"
#include "protocol/inbox_table.h"

namespace taketurns {
namespace {

// A commit of fewer bytes than this cannot be blocking the sender, so its Status is delayed and coalesced.
constexpr uint64_t kSmallCommitBytes = 4096;

}  // namespace

Inbox::Inbox(Context& context, std::string name, const ReceiverOptions& options, uint64_t& ephemeral_epoch)
    : StreamEnd(context, std::move(name), options, "receiver"),
      reassembly_(start_, options, durable_ ? &context.platform.crypto : nullptr),
      committing_(reassembly_.handed_over()),
      committed_(committing_),
      prompt_commits_(options.prompt_commits),
      ephemeral_epoch_(ephemeral_epoch) {
  if (options.window < Bytes(0) || options.max_message < Bytes(0)) refuse("a size is negative");
  if (context.inboxes.contains(name_)) refuse("a receiver of this name is already open");
  if (is_before(committed_, file_.saved().cursor) && !seekable_) {
    fail(ErrorCode::history_lost, fmt::format("the receiving application resumes at byte {}, but had committed {}",
                                              committed_.bytes, file_.saved().cursor.bytes));
  } else if (committed_.ended && file_.saved().finished) {
    mark_finished();
  }
  context.inboxes.emplace(name_, this);
}

Inbox::~Inbox() {
  if (session_ != nullptr) {
    InboxTable& session = *session_;
    despite_exceptions([&] {
      session.flush();
      if (!durable_ && !committed_.ended) fail(ErrorCode::aborted, "it was closed before its end");
    });
    despite_exceptions([&] {
      detach();
      session.flush();
    });
  }
  context_.inboxes.erase(name_);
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
    uncommitted_.push_back(message.end);
    context_.received += Bytes(message.payload.bytes.size());
    note_progress();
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
  for (uint64_t i = 0; i < count; ++i) uncommitted_.pop_front();
  note_progress();
  if (durable_) history_.add(committing_);
  committing_ = end;
  save(committing_);
  if (durable_) return;
  const bool small = end.bytes - committed_.bytes < kSmallCommitBytes && !end.ended && !prompt_commits_;
  committed_ = end;
  if (!end.ended) acknowledged_ = end;  // An ephemeral commit is final, since no later incarnation can resume.
  owe_status(small ? kMaxAckDelay : Duration{});
  notify();
}

void Inbox::on_saved() {
  const SavedState& saved = file_.saved();
  if (saved.cursor.messages > committed_.messages && saved.cursor.messages <= committing_.messages) {
    committed_ = saved.cursor;
  }
  if (saved.finished && committed_.ended) mark_finished();
  answer_accepted_ ? owe_status({}) : answer();
}

// The sender may have finished and exited, and its last Progress may be lost. An ephemeral end is final without it.
bool Inbox::needs_no_peer() const { return !durable_ && committed_.ended; }

Waiting::For Inbox::obstacle() const {
  return reassembly_.has_message() || !uncommitted_.empty() ? Waiting::For::application : Waiting::For::nothing;
}

void Inbox::on_offer(InboxTable& session, const Offer& offer) {
  if (!admit(session, offer)) return;
  detach();
  session_ = &session;
  binding_ = offer.binding;
  session.attach(binding_, *this);
  reassembly_.forget_unreceived();
  answer_ = {binding_, fence_.credentials(), seekable_, committed_, reassembly_.handed_over()};
  announced_ = {};
  save(committing_, file_.wanted().finished && committing_.ended);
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
  const Detached not_now{offer.binding, settled_epoch()};

  if (offer.durable != durable_) {
    constexpr std::string_view kCause = "one end is durable and the other is not";
    refusal_.emplace(ErrorCode::incompatible,
                     fmt::format("the sender at {} was refused: {}", to_string(session.peer()), kCause));
    return reset(ErrorCode::incompatible, kCause);
  }
  if (!durable_) {
    if (offer.credentials.epoch != 0 && offer.credentials.peer_incarnation != own.incarnation) {
      return reset(ErrorCode::peer_restarted, "it has restarted, and the stream is ephemeral");
    }
    if (own.epoch != 0 && offer.credentials.incarnation != own.peer_incarnation) {
      // The new sender must wait until the application reopens the stream.
      if (offer.credentials.highest_epoch >= own.peer_epoch) {
        if (needs_no_peer()) mark_finished();
        fail(ErrorCode::peer_restarted, "the sender has restarted, and the stream is ephemeral");
      }
      return reject(not_now);
    }
  }
  if (state_ == StreamState::failed) {
    const std::optional<Reset> failure = reset_for(offer.binding);
    return failure ? reject(*failure) : reject(not_now);
  }
  // One new sender must get its Answer before another may replace it, or two would replace each other for ever.
  const bool answer_pending = session_ != nullptr && settled_epoch() != own.peer_epoch;
  if (answer_pending && offer.credentials.incarnation != own.peer_incarnation) return reject(not_now);
  const Fence::Verdict verdict = fence_.admit(offer.credentials, durable_ ? 0 : ephemeral_epoch_);
  if (!durable_) ephemeral_epoch_ = std::max(ephemeral_epoch_, own.peer_epoch);
  if (verdict == Fence::Verdict::superseded) fail_as_superseded();
  return verdict == Fence::Verdict::admitted || reject(not_now);
}

// A sender that repeats its Offer after the Answer was sent cannot hear this end, so that does not end the silence.
void Inbox::on_offer_repeated() {
  if (settled_epoch() != fence_.credentials().peer_epoch) on_opening_heartbeat({});
  answer();
}

void Inbox::answer() {
  if (session_ == nullptr) return;
  if (const std::optional<Reset> failure = reset_for(binding_)) return session_->send(*failure);
  settled_epoch() == fence_.credentials().peer_epoch ? session_->send(answer_) : send_keepalive();
}

void Inbox::send_keepalive() { session_->send(Status{.binding = binding_, .waiting = WaitReport::of(waiting())}); }

// An unsaved epoch could be issued again after a crash, and an old Offer that quoted it would then displace its holder.
// A finished stream is the exception: it cannot report a disk failure, so it answers even if its disk does not.
uint64_t Inbox::settled_epoch() const {
  const bool cannot_save = state_ == StreamState::finished && (file_.has_failed() || own_disk_wait() >= kStallAfter);
  return cannot_save ? fence_.credentials().peer_epoch : file_.saved().peer_epoch;
}

void Inbox::on_progress(const Progress& progress) {
  if (const std::optional<Reset> failure = reset_for(binding_)) return send_failure(*failure);
  if (progress.receiver_epoch == 0) {
    on_opening_heartbeat(progress.waiting.read());
    return send_keepalive();
  }
  answer_accepted_ = true;
  replayed_ = progress.replayed;
  fence_.adopt_epoch(progress.receiver_epoch);
  deaf_until_ = progress.hears_receiver ? Time() : context_.clock.now() + kStallAfter;
  progress.hears_receiver ? on_heartbeat(progress.waiting.read()) : on_deaf_heartbeat(progress.waiting.read());
  if (progress.acknowledged.messages > acknowledged_.messages &&
      progress.acknowledged.messages <= committed_.messages) {
    acknowledged_ = progress.acknowledged;
    notify();
  }
  save(committing_, acknowledged_.ended);
  if (acknowledged_.ended && file_.saved().finished) mark_finished();
  owe_status({});
}

void Inbox::on_fragment(uint64_t message, const DataHeader& header, ByteSpan bytes) {
  if (state_ == StreamState::failed) return;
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
  const bool is_replayed = replayed_ > 0 && replayed_ < committed_.messages;
  return Status{binding_,
                committed_,
                announced_,
                state_ == StreamState::finished,
                WaitReport::of(waiting()),
                is_replayed ? history_.find(replayed_) : std::nullopt};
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
  session.detach({binding_, settled_epoch(), durable_ ? std::nullopt : std::optional(committed_)});
}

void Inbox::on_detached() {
  reassembly_.cancel_reservations();
  last_peer_ = peer();
  session_ = nullptr;
  answer_accepted_ = status_owed_ = false;
}

}  // namespace taketurns
