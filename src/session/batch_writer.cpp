#include "session/batch_writer.h"

#include "stream/outbox.h"

namespace taketurns {
namespace {

/// Computes the offsets of the packets in a batch. The kernel cuts a batch into datagrams of one size, of which only
/// the last may be shorter. So a short packet ends the batch unless another packet can fill the rest of its datagram.
class Layout {
 public:
  Layout(size_t stride, size_t limit) : stride_(stride), limit_(limit), datagram_end_(std::min(stride, limit)) {}

  /// These describe the packets that have been added so far.
  size_t length() const { return length_; }
  size_t datagrams() const { return datagrams_; }
  size_t last_datagram() const { return length_ - (datagrams_ - 1) * stride_; }
  /// The offset of the next packet, and the payload that it could carry, which is zero if the batch is complete.
  size_t next_start() const { return next_start_; }
  uint32_t room() const { return next_start_ < limit_ ? datagram_end_ - next_start_ - kDataOverhead : 0; }

  /// Pads ahead of the next packet, so that it ends its datagram with this payload.
  void pad_for(size_t payload) { next_start_ += room() - payload; }

  void add(size_t payload, bool may_be_followed) {
    if (next_start_ == datagrams_ * stride_) ++datagrams_;
    next_start_ = length_ = next_start_ + kDataOverhead + payload;
    if (length_ < datagram_end_ && !may_be_followed) {
      next_start_ = limit_;
    } else if (length_ + kDataOverhead >= datagram_end_) {
      next_start_ = std::exchange(datagram_end_, datagram_end_ + stride_);
    }
  }

 private:
  size_t stride_;
  size_t limit_;
  size_t datagram_end_;
  size_t datagrams_ = 0;
  size_t length_ = 0;
  size_t next_start_ = 0;
};

}  // namespace

BatchWriter::BatchWriter(Context& context, SessionId session, PacketKeys& sealer, LossRecovery& recovery,
                         FlowStatistics& totals)
    : context_(context),
      network_(context.platform.network),
      session_(session),
      sealer_(sealer),
      lane_keys_(sealer),
      recovery_(recovery),
      totals_(totals) {}

BatchWriter::~BatchWriter() {
  for (const auto& [task, mtu] : tasks_) context_.send_tasks.retire(*task);
}

BatchWriter::Sent BatchWriter::send(Route route, Outbox* leader, Outbox& outbox, Bytes budget, bool may_use_lanes,
                                    const AsksForAck& asks_for_ack) {
  const size_t framing = network_overhead(route.rail);
  const size_t largest = std::min(static_cast<size_t>(route.mtu.current().count()) - framing, kMaxBatchBytes);
  const size_t stride = kDataOverhead + outbox.usable(largest - kDataOverhead);
  std::optional<Fragment> next = outbox.peek(stride - kDataOverhead);
  const auto allowed = static_cast<size_t>(budget.count());
  const size_t datagrams = std::min({allowed / (stride + framing), kMaxBatchDatagrams, kMaxBatchBytes / stride});
  const size_t limit =
      datagrams > 0 ? datagrams * stride : std::max(allowed, next->length + kDataOverhead + framing) - framing;
  const bool uses_gso = route.mtu.uses_gso();
  const size_t expected = std::min(limit, outbox.queue().bytes_from(*next));
  Lanes* const lanes = uses_gso && may_use_lanes && leader == nullptr ? context_.platform.lanes : nullptr;
  SendTask* const task = lanes != nullptr && lanes->wants(Bytes(expected))
                             ? &begin_task(outbox.queue().digest_parts(), route.mtu)
                             : nullptr;
  std::byte* const out = network_.batch_buffer().data();

  Layout layout(stride, limit);
  size_t on_wire = 0;
  PlannedPacket own_packet;
  if (leader != nullptr) next = leader->peek(stride - kDataOverhead);
  for (bool last = false; !last;) {
    Outbox& source = leader != nullptr ? *std::exchange(leader, nullptr) : outbox;
    SendQueue& queue = source.queue();
    const Fragment fragment = *next;
    totals_.sent += Bytes(fragment.length);
    if (queue.has_lost()) totals_.retransmitted += Bytes(fragment.length);
    const bool needs_digest = queue.take(fragment, task != nullptr);
    const auto padding_from = static_cast<uint32_t>(layout.length());
    const auto start = static_cast<uint32_t>(layout.next_start());
    layout.add(fragment.length, queue.ends_message(fragment));
    const uint32_t room = outbox.usable(layout.room());
    next = outbox.peek(room);
    last = !next || room == 0;
    if (!last && next->length == room) layout.pad_for(room);  // Whole lines may not fill the rest of a datagram.

    const size_t before = std::exchange(on_wire, layout.length() + layout.datagrams() * framing);
    const bool ack_now = last && asks_for_ack(Bytes(on_wire), next.has_value());
    PlannedPacket& packet = task != nullptr ? task->add(fragment.message, queue.pins()) : own_packet;
    plan(packet, source, fragment, (last ? kind::kTimed : 0) | (ack_now ? kind::kAckNow : 0));
    packet.padding_from = padding_from;
    packet.start = start;
    packet.needs_digest = needs_digest;
    if (task == nullptr) packet.seal(sealer_, out);
    recovery_.on_packet_built({.fragment = fragment,
                               .binding = source.binding(),
                               .size = static_cast<uint32_t>(on_wire - before),
                               .datagram_size = static_cast<uint32_t>(layout.last_datagram() + framing),
                               .urgent = source.urgent(),
                               .segmented = uses_gso && (last ? layout.datagrams() > 1 : layout.next_start() >= stride),
                               .takes_detour = route.is_detour});
  }

  if (!uses_gso) return {transmit_singly(route, layout.length(), stride), Bytes(on_wire)};
  if (task != nullptr) {
    task->submit(route.port, route.rail, layout.length(), stride);
    return {context_.clock.now(), Bytes(on_wire), true};
  }
  return {network_.transmit(route.port, route.rail, layout.length(), stride), Bytes(on_wire)};
}

// Returns the send time of the last datagram, because that is the one whose arrival the responder times.
Time BatchWriter::transmit_singly(const Route& route, size_t length, size_t stride) {
  std::byte* const batch = network_.batch_buffer().data();
  Time sent;
  for (size_t start = 0; start < length; start += stride) {
    const size_t size = std::min(stride, length - start);
    std::memmove(batch, batch + start, size);
    sent = network_.transmit(route.port, route.rail, size, size);
    if (network_.exceeded_mtu()) break;
  }
  return sent;
}

// The fields are written in their final place. A wide copy of them would stall until every earlier store is done.
void BatchWriter::plan(PlannedPacket& packet, Outbox& outbox, const Fragment& fragment, uint8_t flags) const {
  const PacketNumber number = recovery_.next_number();
  const ByteSpan message = outbox.queue().bytes_of(fragment.message);
  if (outbox.queue().is_end(fragment.message)) flags |= kind::kEnd;
  if (outbox.is_patient()) flags |= kind::kPatient;
  const Binding binding = outbox.binding();
  packet.number = number;
  packet.payload = message.subspan(fragment.offset, fragment.length);
  packet.covered.binding = binding.number;
  packet.covered.message = fragment.message;
  DataHeader& header = packet.covered.header;
  header.packet = packet_header(kind::kData | flags, session_, number);
  header.slot = binding.slot;
  header.message = static_cast<uint16_t>(fragment.message);
  header.message_length = static_cast<uint32_t>(message.size());
  header.offset = fragment.offset;
}

SendTask& BatchWriter::begin_task(DigestParts& digest, MtuDiscovery& mtu) {
  Lanes& lanes = *context_.platform.lanes;
  lane_keys_.ready_for(lanes);
  tasks_.reserve(std::bit_ceil(tasks_.size() + 1));
  SendTask& task =
      context_.send_tasks.take([&] { return std::make_unique<SendTask>(lanes, network_.make_transmitter()); });
  tasks_.push_back({&task, &mtu});
  task.begin(*this, lane_keys_, digest);
  return task;
}

void BatchWriter::note_departures() {
  for (const auto& [task, mtu] : tasks_) {
    if (const std::optional<Time> sent = task->sent()) {
      recovery_.on_leaving(task->first_number(), task->last_number(), *sent);
    }
  }
}

// A task that threw has sent nothing, and its packets count as lost.
void BatchWriter::on_finished(SendTask& task) {
  const Time now = context_.clock.now();
  const std::optional<Time> sent = task.sent();
  recovery_.on_left(task.first_number(), task.last_number(), sent.value_or(now), sent ? task.left() : now);
  const auto entry = std::ranges::find(tasks_, &task, &InLane::task);
  MtuDiscovery& mtu = *entry->mtu;
  tasks_.erase(entry);
  context_.send_tasks.retire(task);
  mtu.on_sent();
}

}  // namespace taketurns
