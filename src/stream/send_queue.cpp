#include "stream/send_queue.h"

#include <algorithm>

#include "base/ensure.h"

namespace taketurns {
namespace {

uint32_t bytes_in_both(const Fragment& one, const Fragment& other) {
  const uint32_t start = std::max(one.offset, other.offset);
  const uint32_t end = std::min(one.offset + one.length, other.offset + other.length);
  return one.message == other.message && start < end ? end - start : 0;
}

}  // namespace

bool SendQueue::has_outstanding() const {
  return unreceived_ > (has_unsent() ? Bytes(bytes_from({next_.message, next_.offset})) : Bytes());
}

Bytes SendQueue::recount_unreceived() const {
  Bytes total;
  for (size_t i = 0; i < messages_.size(); ++i) total += Bytes(messages_[i].unreceived);
  return total;
}

void SendQueue::push(Payload payload, bool is_end) {
  const Cursor start = end();
  const auto length = static_cast<uint32_t>(payload.bytes.size());
  const uint32_t unreceived = start.messages < next_.message ? 0 : length;
  messages_.push_back({std::move(payload), {start.messages + 1, start.bytes + length, 0, is_end}, unreceived});
  unreceived_ += Bytes(unreceived);
  if (start.messages < next_.message || known_.must_check(start.bytes)) start_digest_until({start.messages + 1});
}

void SendQueue::reset(const Cursor& start) {
  pins_.revoke_all();
  messages_.clear();
  lost_.clear();
  losses_in_a_row_ = arrived_ = 0;
  base_ = start;
  next_ = digested_ = digest_due_ = left_to_tasks_ = {start.messages};
  parts_.clear();
  running_ = start;
  unreceived_ = {};
  known_.start_at(start);
}

void SendQueue::send_from(uint64_t message) {
  lost_.clear();
  losses_in_a_row_ = arrived_ = 0;
  next_ = {message};
  start_digest_until({std::min(message, end().messages)});
  unreceived_ = {};
  for (size_t i = 0; i < messages_.size(); ++i) {
    Queued& queued = messages_[i];
    queued.unreceived = base_.messages + i < message ? 0 : static_cast<uint32_t>(queued.payload.bytes.size());
    unreceived_ += Bytes(queued.unreceived);
  }
}

void SendQueue::release_before(uint64_t message) {
  while (base_.messages < std::min({message, digested_.message, next_.message})) {
    pins_.wait_for(base_.messages, base_.messages + 1);
    const Queued released = messages_.pop_front();
    base_ = released.end;
    losses_in_a_row_ = 0;
    unreceived_ -= Bytes(released.unreceived);  // The commit has overtaken the Ack of these bytes.
    received_ += Bytes(released.unreceived);
  }
}

std::optional<Fragment> SendQueue::peek(uint32_t max_length, const Credit& credit) {
  drop_needless_losses();
  if (!lost_.empty()) {
    const Fragment& lost = lost_.front();
    return Fragment{lost.message, lost.offset, std::min(lost.length, max_length)};
  }
  if (!has_unsent() || lacks_credit(credit) || is_digesting() || is_held_back()) return std::nullopt;
  const auto left = static_cast<uint32_t>(bytes_of(next_.message).size()) - next_.offset;
  return Fragment{next_.message, next_.offset, std::min(left, max_length)};
}

bool SendQueue::take(const Fragment& fragment, bool is_for_task) {
  if (!lost_.empty()) {
    Fragment& lost = lost_.front();
    lost.offset += fragment.length;
    lost.length -= fragment.length;
    if (lost.length == 0) lost_.pop_front();
    return false;
  }
  const size_t length = bytes_of(next_.message).size();
  ensure(
      fragment.message == next_.message && fragment.offset == next_.offset && fragment.length <= length - next_.offset,
      "fragments are taken in order");
  next_.offset += fragment.length;
  if (next_.offset == length) next_ = {next_.message + 1};
  if (digested_ >= next_) return false;
  if (parts_.function()) return digest_taken(fragment, is_for_task);
  digested_ = next_;
  return false;
}

// Bytes of the known prefix are checked before they leave, so they are never left to a task.
bool SendQueue::digest_taken(const Fragment& fragment, bool is_for_task) {
  const Position start{fragment.message, fragment.offset};
  const bool has_part = known_.ends_by(running_.bytes) && (is_for_task ? digested_ <= start : digested_ < start);
  if (!has_part) {
    digest_until(is_for_task ? next_ : position_in(start.message, kDigestStep + start.offset + fragment.length));
    return false;
  }
  left_to_tasks_ = std::max(left_to_tasks_, next_);
  if (!is_for_task) {
    const ByteSpan bytes = bytes_of(fragment.message).subspan(fragment.offset, fragment.length);
    parts_.add({start, fragment.length, parts_.function().crypto->extend_digest(0, bytes)});
  }
  join_parts();
  return is_for_task;
}

// A task that has failed never gives its part, so only a limited number of later ones may wait for it.
void SendQueue::join_parts() {
  constexpr size_t kMaxWaitingParts = 4096;
  for (auto part = parts_.first_from(digested_); part && (part->start == digested_ || parts_.size() > kMaxWaitingParts);
       part = parts_.first_from(digested_)) {
    digest_until(position_in(part->start.message, part->end()));
  }
}

SendQueue::Position SendQueue::position_in(uint64_t message, uint64_t offset) const {
  return offset < bytes_of(message).size() ? Position{message, static_cast<uint32_t>(offset)} : Position{message + 1};
}

// The short end of a message may pass where nothing else does, while the rest is still in flight. Later packets may be
// smaller than the run's first.
void SendQueue::on_received(const Fragment& fragment) {
  const Fragment& last = last_loss_.fragment;
  last_loss_.repaired += bytes_in_both(fragment, last);
  if (fragment.length >= last.length || (lost_.empty() && last_loss_.repaired >= last.length)) losses_in_a_row_ = 0;
  lost_in_a_row_.datagram = last_loss_.datagram;
  count_as_received(fragment);
}

void SendQueue::on_handed_over(uint64_t messages) {
  if (messages <= arrived_) return;
  arrived_ = messages;
  losses_in_a_row_ = 0;
  drop_needless_losses();
}

// Once its application is far enough ahead, the receiver cannot expand these messages' short numbers, so it would never
// acknowledge another copy.
void SendQueue::drop_needless_losses() {
  while (!lost_.empty() && has_arrived(lost_.front())) count_as_received(lost_.pop_front());
}

void SendQueue::count_as_received(const Fragment& fragment) {
  // A stream that fails drops its queue while packets are still in flight.
  if (fragment.message - base_.messages >= messages_.size()) return;
  ensure(fragment.length <= at(fragment.message).unreceived, "no byte is received twice");
  at(fragment.message).unreceived -= fragment.length;
  unreceived_ -= Bytes(fragment.length);
  received_ += Bytes(fragment.length);
}

// Adjacent lost fragments are merged, because a short fragment from the middle of a message would end its batch.
void SendQueue::on_lost(const Fragment& fragment, const LostData& packet) {
  if (has_arrived(fragment)) return count_as_received(fragment);
  if (losses_in_a_row_++ == 0) lost_in_a_row_ = packet;
  lost_in_a_row_.datagram = std::max(lost_in_a_row_.datagram, packet.datagram);
  last_loss_ = {fragment, packet.datagram};
  lost_in_a_row_.paused_by_last = packet.paused_by_last;
  if (Fragment* last = lost_.empty() ? nullptr : &lost_.back();
      last != nullptr && last->message == fragment.message && last->offset + last->length == fragment.offset) {
    last->length += fragment.length;
  } else {
    lost_.push_back(fragment);
  }
}

void SendQueue::start_digest_until(Position position) {
  digest_due_ = std::max(digest_due_, position);
  parts_.function() ? void(digest_some(0)) : digest_until(digest_due_);
}

size_t SendQueue::digest_some(size_t allowance) {
  size_t left = allowance + kDigestStep;
  while (is_digesting() && left > 0) {
    const size_t rest = bytes_of(digested_.message).size() - digested_.offset;
    digest_until(position_in(digested_.message, digested_.offset + left));
    left -= std::min(rest, left);
  }
  return std::min(left, allowance);
}

void SendQueue::digest_until(Position position) {
  while (digested_ < position) {
    Queued& queued = at(digested_.message);
    const ByteSpan bytes = queued.payload.bytes;
    const size_t stop = digested_.message == position.message ? position.offset : bytes.size();
    if (parts_.function()) {
      const ByteSpan step = bytes.first(stop).subspan(digested_.offset);
      known_.ends_by(running_.bytes) ? parts_.advance(running_, digested_, step)
                                     : known_.digest(parts_.function(), running_, step);
      if (queued.end.ended) known_.on_end(queued.end.bytes);
    }
    if (digested_.message == position.message) {
      digested_ = position;
    } else {
      queued.end.digest = running_.digest;
      digested_ = {digested_.message + 1};
    }
  }
}

}  // namespace taketurns
