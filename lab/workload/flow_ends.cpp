#include "workload/flow_ends.h"

#include <algorithm>

namespace taketurns {
namespace {

/// Enough for the bytes in flight on any path that real processes can fill, and on any simulated one.
constexpr uint64_t kMaxRealBuffers = 64;
constexpr uint64_t kMaxHollowBuffers = 2048;

std::span<std::byte> hollow_buffer() {
  thread_local std::vector<std::byte> buffer(FlowContent::kMaxMessage);
  return buffer;
}

uint64_t buffer_size(const FlowContent& content) { return std::min(content.largest_burst(), FlowContent::kMaxMessage); }
uint64_t buffers_for_burst(const FlowContent& content) { return content.largest_burst() / buffer_size(content) + 3; }

}  // namespace

FlowEnd::FlowEnd(const FlowHost& host, FlowContent content, uint32_t peer, const Kinds& kinds)
    : host_(host), content_(std::move(content)), peer_(peer), kinds_(kinds) {}

void FlowEnd::fill_in(StreamOptions& options, std::function<void()> on_change) const {
  options.durable = host_.durable;
  options.timeout = kForever;  // A job waits through any outage.
  options.accepts_new_peer = true;
  options.no_rivals = true;  // A worker is dead before its successor starts, and a stream's name is its own.
  options.on_change = std::move(on_change);
}

void FlowEnd::record_event(LogKind kind, const Cursor& place, uint8_t error) {
  const bool ends_burst = kind == LogKind::sent || kind == LogKind::held || kind == kinds_.acknowledged;
  host_.log.append({.kind = kind,
                    .error = error,
                    .peer = peer_,
                    .generation = content_.generation(),
                    .iteration = content_.iteration_at(place.bytes - (ends_burst ? 1 : 0)),
                    .offset = place.bytes,
                    .digest = place.digest});
}

bool FlowEnd::watch(const Stream& stream) {
  const Cursor acknowledged = stream.acknowledged();
  const bool has_advanced = acknowledged.bytes > acknowledged_.bytes;
  if (has_advanced) {
    acknowledged_ = acknowledged;
    record_event(kinds_.acknowledged, acknowledged_);
  }
  const StreamState before = std::exchange(state_, stream.state());
  if (state_ == before) return has_advanced;
  if (state_ == StreamState::stalled) record_event(kinds_.stalled, acknowledged_);
  if (state_ == StreamState::flowing) record_event(kinds_.flowing, acknowledged_);
  if (state_ == StreamState::failed) {
    const std::optional<Error> error = stream.status().error;
    const ErrorCode code = error ? error->code() : ErrorCode::aborted;
    record_event(kinds_.failed, acknowledged_, static_cast<uint8_t>(code));
    // A broken disk would break every generation, so it ends the run.
    if (error && code == ErrorCode::storage) throw Error(*error);
    has_lost_history_ = true;
  }
  return true;
}

Outflow::Outflow(const FlowHost& host, FlowContent content, uint32_t peer, const Peer& address)
    : FlowEnd(host, std::move(content), peer,
              {LogKind::acknowledged, LogKind::sender_stalled, LogKind::sender_flowing, LogKind::sender_failed}) {
  SenderOptions options;
  options.source_version = content_.stream_name();  // The name decides every byte.
  fill_in(options, [this] {
    if (watch(*stream_)) host_.on_change();
  });
  stream_ = host_.transport.open_sender(address, content_.stream_name(), std::move(options));
  acknowledged_ = stream_->queued();  // What the state file holds, even if the receiver has a new address.
  queued_ = acknowledged_.bytes;
  record_event(LogKind::sender_opened, acknowledged_);
}

Bytes Outflow::unqueued_before(uint64_t iteration) const {
  return Bytes(std::max(content_.offset_of(iteration), queued_) - queued_);
}

void Outflow::queue_before(uint64_t iteration) {
  const uint64_t end = content_.offset_of(iteration);
  while (queued_ < end && stream_->state() != StreamState::failed) {
    const std::span<const std::byte> message = content_.message_at(queued_);
    stream_->send({.bytes = message});
    queued_ += message.size();
  }
}

void Outflow::hand_over(uint64_t iteration) {
  if (next_iteration() > iteration || stream_->state() == StreamState::failed) return;
  record_event(LogKind::sent, {.bytes = content_.offset_of(iteration + 1)});
  queue_before(iteration + 1);
}

Inflow::Inflow(const FlowHost& host, FlowContent content, uint32_t peer, std::shared_ptr<std::byte[]> burst_buffer)
    : FlowEnd(host, std::move(content), peer,
              {LogKind::committed, LogKind::receiver_stalled, LogKind::receiver_flowing, LogKind::receiver_failed}),
      checks_after_burst_(burst_buffer != nullptr),
      memory_(std::move(burst_buffer)) {
  ReceiverOptions options;
  options.window = Bytes(0);
  options.at_least_once = true;  // A burst has no effect but its record, which the audit checks.
  fill_in(options, [this] {
    const bool has_changed = watch(*stream_);
    if (take_messages() || has_changed) host_.on_change();
  });
  stream_ = host_.transport.open_receiver(content_.stream_name(), std::move(options));
  acknowledged_ = stream_->committed();
  received_ = acknowledged_.bytes;
  next_iteration_ = content_.iteration_at(received_);
  record_event(LogKind::receiver_opened, acknowledged_);
  post_buffers();
}

size_t Inflow::burst_buffer_size(const FlowContent& content) {
  return (buffers_for_burst(content) + kMaxRealBuffers) * buffer_size(content);
}

/// Posts buffers for a whole burst and the start of the next, so that no sender waits for one.
void Inflow::post_buffers() {
  const uint64_t size = buffer_size(content_);
  const uint64_t most = content_.is_hollow() ? kMaxHollowBuffers : kMaxRealBuffers;
  const uint64_t count =
      checks_after_burst_ ? burst_buffer_size(content_) / size : std::min(buffers_for_burst(content_), most);
  if (!memory_ && !content_.is_hollow()) memory_ = std::make_unique<std::byte[]>(count * size);
  for (uint64_t index = 0; index < count && stream_->state() != StreamState::failed; ++index) {
    posted_.push_back(content_.is_hollow() ? hollow_buffer() : std::span(memory_.get() + index * size, size));
    stream_->post(posted_.back());
  }
}

/// Says whether a burst was completed.
bool Inflow::take_messages() {
  const uint64_t before = next_iteration_;
  while (stream_->state() != StreamState::failed) {
    const std::optional<Message> message = stream_->receive();
    if (!message) break;
    const uint64_t offset = std::exchange(received_, received_ + content_.message_at(received_).size());
    const bool ends_burst = received_ == content_.offset_of(next_iteration_ + 1);
    unchecked_.push_back({offset, *message, ends_burst});
    if (ends_burst) {
      ++next_iteration_;
      record_event(LogKind::held, {.bytes = received_, .digest = message->end.digest});
    }
    if (unchecked_.size() > (checks_after_burst_ ? posted_.size() - kMaxRealBuffers : 0)) check_oldest();
    if (ends_burst) check_between_passes();
  }
  return next_iteration_ != before;
}

/// A burst is committed only once all of it has been checked.
void Inflow::check_oldest() {
  const auto [offset, message, ends_burst] = unchecked_.front();
  unchecked_.pop_front();
  const std::span<const std::byte> bytes = message.payload.bytes;
  if (message.end.bytes != offset + bytes.size() || !content_.matches(offset, bytes)) {
    record_event(LogKind::corrupt, {.bytes = offset});
  }
  if (stream_->state() == StreamState::failed) return;
  posted_.push_back(posted_.front());
  posted_.pop_front();
  stream_->post(posted_.back());
  if (ends_burst) stream_->commit(message.end);
}

void Inflow::check_between_passes() {
  if (unchecked_.empty()) return;
  host_.transport.call_at(host_.transport.now(), [this, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired() || unchecked_.empty()) return;
    check_oldest();
    check_between_passes();
  });
}

}  // namespace taketurns
