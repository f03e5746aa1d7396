#include "context/send_task.h"

#include "base/prefetch.h"

namespace taketurns {

void PlannedPacket::seal(PacketKeys& keys, std::byte* batch) const {
  std::fill(batch + padding_from, batch + start, std::byte{kind::kPadding});
  std::memcpy(batch + start, &covered.header, sizeof(DataHeader));
  keys.cipher(number).seal(number, bytes_of(covered), payload, batch + start + sizeof(DataHeader));
}

SendTask::SendTask(Lanes& lanes, std::unique_ptr<Transmitter> transmitter)
    : lanes_(lanes), transmitter_(std::move(transmitter)) {
  packets_.reserve(kMaxBatchDatagrams);
}

void SendTask::begin(Owner& owner, LaneKeys& keys, DigestParts& digest) {
  owner_ = &owner;
  keys_ = &keys;
  packets_.clear();
  sent_.store(kNever, std::memory_order_relaxed);
  digester_.begin(digest);
}

PlannedPacket& SendTask::add(uint64_t message, Pins& pins) {
  hold(pins, message);
  return packets_.emplace_back();
}

void SendTask::submit(PortIndex from, const Rail& to, size_t length, size_t stride) {
  length_ = length;
  stride_ = stride;
  transmitter_->prepare(from, to, length);
  lanes_.submit(*this, kAnyLane);
  is_submitted_ = true;
}

void SendTask::run(LaneIndex lane) {
  prefetch(std::as_bytes(std::span(packets_)));
  std::byte* const batch = transmitter_->buffer(lane);
  PacketKeys& keys = keys_->on(lane);
  for (const PlannedPacket& packet : packets_) {
    if (packet.needs_digest) digester_.add({packet.covered.message, packet.covered.header.offset}, packet.payload);
    packet.seal(keys, batch);
  }
  left_ = transmitter_->transmit({batch, length_}, stride_, sent_);
}

std::optional<Time> SendTask::sent() const {
  const Time sent = sent_.load(std::memory_order_acquire);
  return sent != kNever ? std::optional(sent) : std::nullopt;
}

// The payload is no longer needed once the batch is sent. So an Ack or a commit waits only for a spurious
// retransmission.
void SendTask::finish_with_buffers() {
  if (is_submitted_ && !sent()) lanes_.wait(*this);
}

void SendTask::on_finished() {
  is_submitted_ = false;
  if (is_held()) digester_.finish();
  owner_->on_finished(*this);
}

void SendTask::retire() {
  if (std::exchange(is_submitted_, false)) lanes_.withdraw(*this);
  transmitter_->finish();
  release();
  prefetch_to_write(std::as_bytes(std::span(packets_)));
}

}  // namespace taketurns
