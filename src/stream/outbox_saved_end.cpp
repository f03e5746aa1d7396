// The part of Outbox that finishes a stream without its receiver, if an earlier run delivered the end.
#include <fmt/format.h>

#include "stream/outbox.h"
#include "stream/stream_flow.h"

namespace taketurns {

// Once the end is saved, no receiver need ever answer. So messages are only digested, and checked against that end.
void Outbox::prepare_to_finish_alone() {
  if (saved().ended) queue_.send_from(UINT64_MAX);
  on_queue_changed();
}

// A receiver that has not answered may still show that it lacks the end.
void Outbox::doubt_saved_end(const Cursor& committed) {
  const bool lacks_it = saved().ended ? !stands_at(committed, saved()) : committed.bytes < ledger_.former_bytes();
  if (!durable_ || !lacks_it || ledger_.is_in_doubt) return;
  ledger_.is_in_doubt = true;
  save(ledger_.wanted().cursor);
}

// Without a word from the receiver, a saved end counts only for the very same messages, toward the very same peer.
bool Outbox::may_rely_on_saved_end() const {
  return saved().ended && !has_another_receiver() && !ledger_.is_in_doubt && !seek_request_;
}

bool Outbox::needs_no_peer() const {
  return has_delivered_end() || (may_rely_on_saved_end() && queue_.end() == saved());
}

// A receiver that has finished exits at once, while its sender may have all its messages to repeat. They are let go
// unacknowledged, so that the queue's limit cannot keep the application from reaching the end.
std::optional<Time> Outbox::go_on_alone() {
  if (!may_rely_on_saved_end() || queue_.end().messages == ledger_.resumed.start.messages || queue_.end().ended)
    return std::nullopt;
  if (!std::exchange(is_alone_, true)) warn_of_no_receiver();
  const uint64_t first_held = queue_.base().messages;
  queue_.release_before(queue_.digested());
  if (queue_.base().messages == first_held) return last_queued_at_;
  notify();
  return waits_.wants_room() ? context_.clock.awake() : last_queued_at_;
}

void Outbox::finish_alone() {
  if (!has_delivered_end()) {
    queue_.reset(saved());
    acknowledged_ = saved();
    last_verified_commit_.reset();
    ledger_.peer.receiver_name = flow_.peer_name();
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

}  // namespace taketurns
