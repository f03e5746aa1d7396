#include "session/local_inbound.h"

#include "stream/inbox.h"

namespace taketurns {

// Flushing here lets a commit that a callback has just made leave in the same poll.
bool LocalInbound::transmit(size_t /*budget*/) {
  write_held_frames();
  if (reply_.due() <= context_.clock.now()) flush();
  if (owes_reply_) transmit_reply({});
  return false;
}

void LocalInbound::on_frames(ByteSpan frames) {
  Decoder input(frames);
  for (Frame frame; read_tlv(input, frame);) {
    // A link has no acks, and a note may have no answer. The initiator would then take this end for silent.
    owes_reply_ |= std::holds_alternative<Note>(frame);
    on_stream_frame(frame);
  }
}

void LocalInbound::transmit_reply(ByteSpan frames) {
  owes_reply_ = false;
  write_frames(frames);
}

bool LocalInbound::on_data(const LinkRecord& record) {
  const LinkRecord::Header& header = record.header;
  if (header.slot >= slots_.size()) return false;
  const Slot& slot = slots_[header.slot];
  if (slot.inbox == nullptr || slot.binding != header.binding) return true;  // Its stream has since detached.
  const DataHeader fragment{.packet = {.kind = header.is_end != 0 ? kind::kEnd : uint8_t{0}},
                            .message_length = header.message_length,
                            .offset = header.offset};
  slot.inbox->on_fragment(header.message, fragment, record.payload);
  return true;
}

void LocalInbound::abort_streams(std::string_view cause) {
  for (const Slot& slot : slots_) {
    if (slot.inbox != nullptr) slot.inbox->abort(cause);
  }
}

}  // namespace taketurns
