#include "context/open_task.h"

#include <cassert>

#include "base/despite_exceptions.h"
#include "base/flagged_lines.h"
#include "base/prefetch.h"

namespace taketurns {

bool Arrival::open(PacketKeys& keys) const {
  Cipher& cipher = keys.cipher(number);
  if (!is_watched) return cipher.open(number, bytes_of(covered), sealed, place);
  const std::span<std::byte> plain = keys.scratch(length());
  prefetch({place, length()});
  if (!cipher.open(number, bytes_of(covered), sealed, plain.data())) return false;
  publish_lines(plain, place);
  return true;
}

void OpenTask::begin(Owner& owner, LaneKeys& keys, const Rail& from, Time arrived) {
  owner_ = &owner;
  keys_ = &keys;
  state_ = State::gathering;
  from_ = from;
  arrived_ = arrived;
  reserved_in_ = nullptr;
  packets_.clear();
  tried_ = 0;
}

void OpenTask::add_reserved(const Arrival& packet, const BatchLoan& loan, Pins& pins, DigestParts& digest) {
  assert(is_gathering() && can_add(pins));
  if (std::exchange(reserved_in_, &pins) == nullptr) {
    loan_ = loan;
    digester_.begin(digest);
  }
  hold(pins, packet.covered.message);
  packets_.push_back(packet);
}

void OpenTask::submit() {
  if (is_held()) lanes_.submit(*this, loan_.lane);
  state_ = is_held() ? State::submitted : State::done;
}

void OpenTask::run(LaneIndex lane) {
  PacketKeys& keys = keys_->on(lane);
  prefetch(std::as_bytes(std::span(packets_)));
  for (; tried_ < packets_.size(); ++tried_) {
    Arrival& packet = packets_[tried_];
    if (packet.kind != Arrival::Kind::reserved) continue;
    if (packet.open(keys)) {
      digester_.add({packet.covered.message, packet.covered.header.offset}, {packet.place, packet.length()});
    } else {
      packet.kind = Arrival::Kind::forged;
    }
  }
}

std::span<const Arrival> OpenTask::run_from(size_t first) const {
  const auto is_followed = [this](const Arrival& packet, const Arrival& next) {
    const DataHeader& header = packet.covered.header;
    return has_opened(packet) && has_opened(next) && (header.packet.kind & ~kind::kPatient) == kind::kData &&
           next.number == packet.number + 1 && next.covered.message == packet.covered.message &&
           next.covered.header.offset == packet.end() && next.covered.header.message_length == header.message_length;
  };
  size_t end = first + 1;
  while (end < packets_.size() && is_followed(packets_[end - 1], packets_[end])) ++end;
  return packets().subspan(first, end - first);
}

// A packet that could not be opened stays unacknowledged, and is sent again.
void OpenTask::finish_with_buffers() {
  if (state_ == State::gathering) despite_exceptions([this] { run(kServingLane); });
  if (state_ == State::submitted) lanes_.wait(*this);
}

void OpenTask::on_finished() {
  state_ = State::done;
  loan_ = {};
  if (is_held()) digester_.finish();
  owner_->on_opened();
}

void OpenTask::retire() {
  if (std::exchange(state_, State::done) == State::submitted) lanes_.withdraw(*this);
  loan_ = {};
  release();
  prefetch_to_write(std::as_bytes(std::span(packets_)));
}

}  // namespace taketurns
