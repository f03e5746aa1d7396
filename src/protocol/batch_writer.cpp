#include "protocol/batch_writer.h"

#include "protocol/outbox.h"

namespace taketurns {
namespace {

// Sending in place takes more system calls, which only a large batch repays.
constexpr size_t kSmallestLoan = 32 << 10;

}  // namespace

// The kernel segments a batch, so all its datagrams have the first one's size, except that the last may be shorter.
BatchWriter::Sent BatchWriter::send(Outbox& outbox, Bytes packet_size, Bytes budget, const AsksForAck& asks_for_ack) {
  SendQueue& queue = outbox.queue();
  const size_t framing = network_overhead(peer_);
  const auto longest = static_cast<uint32_t>(
      std::min(static_cast<size_t>(packet_size.count()) - framing, kMaxBatchBytes) - kDataOverhead);
  std::optional<Fragment> next = outbox.peek(longest);
  const size_t stride = next->length + kDataOverhead;
  const size_t most = std::clamp<size_t>(static_cast<size_t>(budget.count()) / (stride + framing), 1,
                                         std::min(kMaxBatchDatagrams, kMaxBatchBytes / stride));
  const size_t rest_of_message = queue.bytes_of(next->message).size() - next->offset;
  std::byte* const loan = std::min(most * stride, rest_of_message) >= kSmallestLoan ? network_.lend_buffer() : nullptr;
  std::byte* const out = loan != nullptr ? loan : network_.batch_buffer().data();

  size_t length = 0;
  size_t count = 0;
  for (bool last = false; !last;) {
    const Fragment fragment = *next;
    totals_.sent += Bytes(fragment.length);
    if (queue.has_lost()) totals_.retransmitted += Bytes(fragment.length);
    queue.take(fragment);
    next = outbox.peek(longest);
    const size_t datagram = fragment.length + kDataOverhead;
    last = ++count == most || datagram < stride || !next || next->length + kDataOverhead > stride;

    const size_t on_wire = length + datagram + count * framing;
    const uint8_t flags = (queue.is_end(fragment.message) ? kind::kEnd : 0) | (last ? kind::kTimed : 0) |
                          (last && asks_for_ack(Bytes(on_wire), next.has_value()) ? kind::kAckNow : 0);
    const PacketNumber number = recovery_.next_number();
    const ByteSpan message = queue.bytes_of(fragment.message);
    const DataContext covered{
        {packet_header(kind::kData | flags, session_, number), outbox.binding().slot,
         static_cast<uint16_t>(fragment.message), static_cast<uint32_t>(message.size()), fragment.offset},
        outbox.binding().number,
        fragment.message};
    std::memcpy(&out[length], &covered.header, sizeof(DataHeader));
    sealer_.cipher(number).seal(number, bytes_of(covered), message.subspan(fragment.offset, fragment.length),
                                &out[length + sizeof(DataHeader)]);
    recovery_.on_sent({.fragment = fragment,
                       .binding = outbox.binding(),
                       .size = static_cast<uint32_t>(datagram + framing),
                       .batch_size = static_cast<uint32_t>(on_wire),
                       .urgent = outbox.urgent()});
    length += datagram;
  }

  if (loan != nullptr) loans_.push_back({loan, recovery_.next_number() - 1});
  const Time sent = loan != nullptr ? network_.transmit_lent(peer_, {loan, length}, stride)
                                    : network_.transmit(peer_, length, stride);
  recovery_.stamp_latest(count, sent);
  return {sent, Bytes(length + count * framing)};
}

void BatchWriter::give_back_below(PacketNumber number) {
  while (!loans_.empty() && loans_.front().last_packet < number) network_.give_back(loans_.pop_front().buffer);
}

}  // namespace taketurns
