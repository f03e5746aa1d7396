#include "shared_memory/ring_link.h"

namespace taketurns {
namespace {

// Data leaves this much of a ring free, so that heartbeats pass while a receiver is slow.
constexpr size_t kRoomForFrames = 64 << 10;

template <class End>
End end_of(LinkMemory& memory, bool forward) {
  return forward ? End(memory.forward_control, memory.forward) : End(memory.reply_control, memory.replies);
}

}  // namespace

RingLink::RingLink(std::unique_ptr<UnixSocket> socket, LinkMemory::Mapping memory, Side side, const Address& peer,
                   std::vector<RingLink*>& links)
    : socket_(std::move(socket)),
      memory_(std::move(memory)),
      side_(side),
      peer_(peer),
      links_(links),
      writer_(end_of<RingWriter>(*memory_, side == Side::initiator)),
      reader_(end_of<RingReader>(*memory_, side == Side::responder)) {
  links.push_back(this);
}

LocalLink::State RingLink::state() const {
  if (writer_.is_corrupt() || reader_.is_corrupt()) return State::corrupt;
  return is_drained_ ? State::closed : State::open;
}

bool RingLink::write(const LinkRecord& record) {
  const bool is_data = record.header.kind == LinkRecord::Kind::data;
  if (!writer_.has_room(record.payload.size(), is_data ? kRoomForFrames : 0)) {
    refused_ = {record.payload.size(), is_data};
    return false;
  }
  if (refused_ && (is_data || !refused_->is_data)) refused_.reset();
  if (writer_.write(record)) socket_->wake_peer();
  return true;
}

std::optional<LinkRecord> RingLink::peek() {
  std::optional<LinkRecord> record = reader_.peek();
  is_drained_ = !record && socket_->has_hung_up();
  return record;
}

void RingLink::consume() {
  if (reader_.consume()) socket_->wake_peer();
}

bool RingLink::announce_sleep() {
  reader_.set_sleeping(true);
  if (refused_) writer_.set_sleeping(true);
  if (refused_ && writer_.has_room(refused_->length, refused_->is_data ? kRoomForFrames : 0)) {
    refused_.reset();  // The data may have been withdrawn since, and must not keep this end awake.
    return false;
  }
  return !peek() && state() == State::open;
}

void RingLink::announce_waking() {
  reader_.set_sleeping(false);
  if (refused_) writer_.set_sleeping(false);
}

}  // namespace taketurns
