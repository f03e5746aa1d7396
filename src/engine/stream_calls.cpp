#include "engine/stream_calls.h"

#include "stream/outbox.h"

namespace taketurns {
namespace {

constexpr Duration kGrowAfter = std::chrono::seconds(1);

// Bookkeeping counts too, so that empty and unowned messages cannot pile up without end.
Bytes cost_of(Bytes owned) { return owned + Bytes(192); }

Bytes default_uncommitted_limit(Bytes queue_limit) {
  return std::clamp(queue_limit, Bytes(16 << 20), Bytes(256 << 20)) * 16;
}

// The copy shares no memory with the stream, since another thread may catch it.
Error failure_of(const Stream& stream) {
  const Error error = *stream.status().error;
  return {error.code(), error.what()};
}

void require_working(const Stream& stream) {
  if (stream.state() == StreamState::failed) throw failure_of(stream);
}

bool is_acknowledged(const Stream& stream, const Cursor& place) {
  if (place.ended) return stream.state() == StreamState::finished;
  // The receiver may have lost what it acknowledged to an earlier run.
  if (place.messages > 0 && (stream.state() == StreamState::opening || stream.peer_details().is_unconfirmed))
    return false;
  const Cursor acknowledged = stream.acknowledged();
  return acknowledged.messages >= place.messages && acknowledged.bytes >= place.bytes;
}

/// Returns whether `place` is acknowledged. Throws the stream's error if it never will be, or if the error casts doubt
/// on earlier acknowledgements. A peer that leaves does not, since it may close once it has committed all that it
/// expects.
bool has_reached(const Stream& stream, const Cursor& place) {
  const bool reached = is_acknowledged(stream, place);
  if (stream.state() != StreamState::failed) return reached;
  const ErrorCode code = failure_of(stream).code();
  const bool peer_left =
      code == ErrorCode::aborted || code == ErrorCode::peer_silent || code == ErrorCode::peer_restarted;
  if (reached && peer_left && place.messages > 0) return true;
  throw failure_of(stream);
}

}  // namespace

SendCalls::SendCalls(SendStream& stream, Bytes queue_limit, Bytes grown_limit, std::optional<Bytes> uncommitted_limit)
    : stream_(stream),
      outbox_(dynamic_cast<Outbox&>(stream)),
      queue_limit_(queue_limit),
      grown_limit_(grown_limit),
      uncommitted_limit_(std::max(uncommitted_limit.value_or(default_uncommitted_limit(queue_limit)), Bytes())),
      last_queued_(stream.queued()) {}

void SendCalls::follow_stream() {
  const auto count_from = [this](uint64_t message) {
    return last_queued_.messages - std::min(message, last_queued_.messages);
  };
  const uint64_t kept = count_from(outbox_.released());
  for (const uint64_t unread = count_from(stream_.handed_over()); costs_.size() > unread;) {
    if (costs_.size() <= kept) {
      uncommitted_.push_back(costs_.front());
      uncommitted_cost_ += costs_.front();
    }
    total_cost_ -= costs_.pop_front();
  }
  while (!uncommitted_.empty() && uncommitted_.size() + costs_.size() > kept)
    uncommitted_cost_ -= uncommitted_.pop_front();
}

bool SendCalls::is_ready_for(Bytes size) {
  require_working(stream_);
  follow_stream();
  if (stream_.seek_request()) return true;
  if (awaits_commit()) {
    outbox_.note_full_queue(false);
    return false;
  }
  const Bytes needed = total_cost_ + cost_of(size);
  if (costs_.empty() || needed <= queue_limit_) return true;
  if (outbox_.note_full_queue(has_grown_) >= kGrowAfter && queue_limit_ < grown_limit_) {
    queue_limit_ = grown_limit_;
    has_grown_ = true;
  }
  return needed <= queue_limit_;
}

bool SendCalls::send(Payload message) {
  if (is_seek_requested()) return false;
  const Cursor start = stream_.queued();
  const Cursor end{start.messages + 1, start.bytes + message.bytes.size()};
  const Bytes cost = cost_of(owned_size(message));
  stream_.send(std::move(message));
  last_queued_ = end;
  costs_.push_back(cost);
  total_cost_ += cost;
  return true;
}

bool SendCalls::finish() {
  require_working(stream_);
  if (is_seek_requested()) return false;
  stream_.finish();
  last_queued_.ended = true;
  return true;
}

void SendCalls::seek(const Cursor& place) {
  stream_.seek(place);
  if (stream_.state() == StreamState::failed) return;  // A wait must throw, and not take the queue for empty.
  ++seeks_;
  reported_request_.reset();
  last_queued_ = place;
  costs_.clear();
  uncommitted_.clear();
  total_cost_ = uncommitted_cost_ = {};
}

bool SendCalls::is_seek_requested() const {
  const std::optional<Cursor> request = stream_.seek_request();
  if (request) reported_request_ = request;
  return request.has_value();
}

std::optional<Cursor> SendCalls::seek_request() const {
  return is_seek_requested() || stream_.state() == StreamState::failed ? reported_request_ : std::nullopt;
}

Cursor SendCalls::queued() const {
  const Cursor held = stream_.queued();
  return held.messages < last_queued_.messages ? last_queued_ : held;
}

std::optional<bool> SendCalls::acknowledgement_of(const Cursor& place) const {
  if (is_seek_requested()) return false;
  const bool is_reached = has_reached(stream_, place);
  if (place.messages > 0 || place.ended) outbox_.require_known_source();
  return is_reached ? std::optional(true) : std::nullopt;
}

std::optional<Message> ReceiveCalls::take() {
  require_working(stream_);
  std::optional<Message> message = stream_.receive();
  if (message) {
    if (buffers_posted_ > 0) --buffers_posted_;
    if (message->end.ended) end_received_ = message->end;
    return message;
  }
  if (!is_ready()) return std::nullopt;
  return Message{.end = end_received_.value_or(stream_.committed())};
}

bool ReceiveCalls::is_ready() const {
  require_working(stream_);
  if (stream_.has_message() || end_received_ || stream_.committed().ended) return true;
  if (const Waiting sender = lacks_any_room() ? stream_.status().peer_waiting : Waiting{};
      sender.what == Waiting::For::credit && sender.time >= timeout_) {
    throw Error(
        ErrorCode::invalid_argument,
        "the stream's window is zero, so no message can come until a buffer is posted or given to receive into");
  }
  return false;
}

void ReceiveCalls::post(std::span<std::byte> buffer) {
  stream_.post(buffer);
  ++buffers_posted_;
}

bool ReceiveCalls::post_next(std::span<std::byte> buffer) {
  require_working(stream_);
  if (end_received_ || stream_.committed().ended) return false;
  if (buffers_posted_ > 0) {
    throw Error(ErrorCode::invalid_argument, "the next message has a posted buffer already, so call receive()");
  }
  post(buffer);
  return true;
}

void ReceiveCalls::withdraw() {
  if (std::exchange(buffers_posted_, 0) > 0 && stream_.state() != StreamState::failed) stream_.withdraw();
}

void ReceiveCalls::commit(const Cursor& end) {
  if (!is_acknowledged(stream_, end)) stream_.commit(end);
}

bool ReceiveCalls::holds(const Cursor& end) const { return has_reached(stream_, end); }

}  // namespace taketurns
