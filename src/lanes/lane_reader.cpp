#include "lanes/lane_reader.h"

#include "base/prefetch.h"

namespace taketurns {
namespace {

constexpr int kReadsPerLane = 2;

}  // namespace

LaneReader::LaneReader(SocketNetwork& network, LanePool& lanes, Ingest ingest)
    : network_(network), lanes_(lanes), ingest_(std::move(ingest)) {}

LaneReader::~LaneReader() {
  for (Read& read : reads_) {
    if (read.state == Read::State::submitted) lanes_.withdraw(read);
  }
}

void LaneReader::on_read_alone(Bytes batch) {
  if (!lanes_.wants(batch)) return;
  if (buffers_.empty()) {
    std::vector<Buffer> buffers(lanes_.count() * kBuffersPerLane);
    const std::shared_ptr all = std::make_shared_for_overwrite<std::byte[]>(buffers.size() * kMaxReceivedBytes);
    for (size_t index = 0; index < buffers.size(); ++index) {
      // Each has an owner of its own, whose count shows whether the core still holds it.
      buffers[index].bytes = {all.get() + index * kMaxReceivedBytes, [all](const std::byte*) {}};
    }
    lent_.reserve(buffers.size());
    while (std::ssize(reads_) < lanes_.count() * kReadsPerLane + 2) reads_.emplace_back(*this);
    buffers_ = std::move(buffers);
  }
  read_ahead_ = 2;
}

void LaneReader::replenish() {
  std::erase_if(lent_, [](Buffer* buffer) {
    if (buffer->bytes.use_count() > 1) return false;
    buffer->is_taken.store(false, std::memory_order_release);
    return true;
  });
  for (Read& read : reads_) {
    if (reading_ >= read_ahead_) return;
    if (read.state != Read::State::idle) continue;
    lanes_.submit(read, lanes_.first_with_room());
    read.state = Read::State::submitted;
    ++reading_;
  }
}

void LaneReader::Read::run(LaneIndex on_lane) {
  const std::span own = std::span(reader.buffers_).subspan(on_lane * kBuffersPerLane, kBuffersPerLane);
  const auto free =
      std::ranges::find_if(own, [](const Buffer& each) { return !each.is_taken.load(std::memory_order_acquire); });
  lane = on_lane;
  buffer = free != own.end() ? &*free : nullptr;
  sequence = reader.reads_started_++;
  if (buffer == nullptr) return;
  reader.network_.socket().read({buffer->bytes.get(), kMaxReceivedBytes}, reading);
  if (reading.length > 0) buffer->is_taken.store(true, std::memory_order_relaxed);
}

// Batches go to the core in the order that they were read, so that a slow lane does not make a gap that looks like
// loss.
void LaneReader::on_finished(Read& read) {
  prefetch(std::as_bytes(std::span(&read, 1)));
  read.state = Read::State::reported;
  const auto is_next = [this](const Read& each) {
    return each.state == Read::State::reported && each.sequence == next_sequence_;
  };
  for (auto next = std::ranges::find_if(reads_, is_next); next != reads_.end();
       next = std::ranges::find_if(reads_, is_next)) {
    hand_over(*next);
  }
}

void LaneReader::hand_over(Read& read) {
  read.state = Read::State::idle;
  --reading_;
  ++next_sequence_;
  const bool has_read = read.buffer != nullptr && read.reading.length > 0;
  if (has_read) lent_.push_back(read.buffer);
  const std::optional<ReceivedBatch> batch = read.buffer != nullptr ? network_.finish(read.reading) : std::nullopt;
  const bool is_large = batch && Bytes(batch->datagrams.size()) >= LanePool::kMinTask;
  if (!batch) {
    read_ahead_ /= 2;
  } else if (is_large) {
    read_ahead_ = std::min(read_ahead_ + 1, static_cast<int>(reads_.size()));
  } else if (read_ahead_ > 0) {
    --read_ahead_;
  }
  for (size_t at = 0; is_large && batch->stride > 0 && at < batch->datagrams.size(); at += batch->stride) {
    __builtin_prefetch(&batch->datagrams[at]);  // The core reads each datagram's header.
  }
  if (batch) ingest_(*batch, is_large ? BatchLoan{read.buffer->bytes, read.lane} : BatchLoan{});
}

}  // namespace taketurns
