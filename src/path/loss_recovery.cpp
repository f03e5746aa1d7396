#include "path/loss_recovery.h"

#include <algorithm>
#include <cassert>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A packet is declared lost after this long even if no later one arrives, as in an outage. That bounds the records.
constexpr Duration kLossTimeout = 1s;
constexpr Duration kMaxLossTimeout = 30s;
// If a lane's send takes longer, the thread was descheduled. Its batch is not timed, as the delay would look like a
// queue.
constexpr Duration kMaxTimedSend = 100us;

uint64_t bits_below(uint64_t count) { return count >= 64 ? UINT64_MAX : (uint64_t{1} << count) - 1; }

}  // namespace

bool LossRecovery::Run::can_append(const SentPacket& packet) const {
  const Fragment& next = packet.fragment;
  return count < kMaxCount && packet.binding == all.binding && next.message == all.fragment.message &&
         all.fragment.length == count * part && next.offset == all.fragment.offset + all.fragment.length &&
         next.length <= part && (packet.size - next.length) * count == all.size - all.fragment.length;
}

SentPacket LossRecovery::Run::packets(uint32_t from, uint32_t to) const {
  if (to - from == count) return all;
  SentPacket some = all;
  some.fragment.offset += from * part;
  some.fragment.length = std::min(to * part, all.fragment.length) - from * part;
  some.size = some.fragment.length + (to - from) * ((all.size - all.fragment.length) / count);
  some.datagram_size = std::min(all.datagram_size, some.size);
  return some;
}

size_t LossRecovery::run_at(PacketNumber number) const {
  return runs_.partition_point([&](const Run& run) { return run.end() <= number; });
}

Bytes LossRecovery::recount(const std::function<bool(const SentPacket&)>& counts) const {
  Bytes total;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    for (uint32_t at = 0; at < run.count && run.all.is_data() && counts(run.all); ++at) {
      if ((run.outstanding >> at & 1) != 0) total += Bytes(run.packets(at, at + 1).size);
    }
  }
  return total;
}

LossRecovery::PendingTiming* LossRecovery::pending_timing_at(PacketNumber number) {
  const size_t index =
      pending_timings_.partition_point([&](const PendingTiming& pending) { return pending.number < number; });
  return index < pending_timings_.size() && pending_timings_[index].number == number ? &pending_timings_[index]
                                                                                     : nullptr;
}

std::optional<SentBatch> LossRecovery::take_timed(PacketNumber number) {
  PendingTiming* const pending = pending_timing_at(number);
  return pending != nullptr ? std::exchange(pending->batch, std::nullopt) : std::nullopt;
}

void LossRecovery::count(const SentPacket& packets, Bytes change) noexcept {
  if (!packets.is_data()) return;
  in_flight_ += change;
  if (packets.urgent) urgent_in_flight_ += change;
  if (packets.takes_detour) on_detours_ += change;
}

SentPacket LossRecovery::settle(Run& run, uint32_t from, uint32_t to) noexcept {
  run.outstanding &= ~(bits_below(to) & ~bits_below(from));
  const SentPacket packets = run.packets(from, to);
  count(packets, Bytes() - Bytes(packets.size));
  return packets;
}

void LossRecovery::on_packet_built(const SentPacket& packet) {
  // A batch that an exception cut short may have timed out since.
  if (next_ > batch_begins_ && !runs_.empty() && runs_.back().can_append(packet)) {
    Run& run = runs_.back();
    run.outstanding |= uint64_t{1} << run.count++;
    run.all.fragment.length += packet.fragment.length;
    run.all.size += packet.size;
  } else {
    runs_.push_back({.first = next_, .outstanding = 1, .count = 1, .part = packet.fragment.length, .all = packet});
  }
  ++next_;
  count(packet, Bytes(packet.size));
}

void LossRecovery::on_sent(const SentBatch& batch, bool is_in_lane) {
  for (size_t left = runs_.size(); left > 0 && runs_[left - 1].first >= batch_begins_; --left) {
    runs_[left - 1].is_in_lane = is_in_lane;
    runs_[left - 1].all.sent = batch.sent;
    runs_[left - 1].all.port = batch.port;
    runs_[left - 1].all.rail = batch.rail;
    runs_[left - 1].all.batch_size = static_cast<uint32_t>(batch.size.count());
  }
  batch_begins_ = next_;
  pending_timings_.push_back({next_ - 1, batch});
  if (!batch.is_path_probe)
    pending_timings_.back().batch->since_last = batch.sent - std::exchange(last_sent_, batch.sent);
}

void LossRecovery::on_leaving(PacketNumber first, PacketNumber last, Time sent) {
  for (size_t index = run_at(first); index < runs_.size() && runs_[index].first <= last; ++index) {
    runs_[index].all.sent = sent;
  }
  if (PendingTiming* const pending = pending_timing_at(last); pending != nullptr && pending->batch)
    pending->batch->sent = sent;
}

void LossRecovery::on_left(PacketNumber first, PacketNumber last, Time sent, Time left) {
  const bool is_timed = left - sent <= kMaxTimedSend;
  on_leaving(first, last, is_timed ? sent : left);
  if (!is_timed) take_timed(last);
  for (size_t index = run_at(first); index < runs_.size() && runs_[index].first <= last; ++index) {
    runs_[index].is_in_lane = false;
  }
}

void LossRecovery::on_ack(const Ack& ack, Time now) {
  if (ack.next > next_) return;
  spread_ -= spread_ / 128;
  overtaken_below_ = received_below_;
  if (ack.next > received_below_ && ack.next > settled_below()) {
    received_below_ = ack.next;
    const Time sent = runs_[run_at(ack.next - 1)].all.sent;
    newest_received_sent_ = std::max(newest_received_sent_, sent);
    latest_round_trip_ = now - sent;
    extended_timeout_ = std::min(2 * latest_round_trip_, kMaxLossTimeout);
  } else if (ack.next > received_below_) {
    extended_timeout_ =
        kMaxLossTimeout;  // The round trip was longer than the timeout, so measuring it takes a longer timeout.
  }
  PacketNumber edge = ack.next;
  for (size_t run = 0; run < ack.run_count; ++run) {
    const PacketNumber begin = edge - std::min<uint64_t>(ack.runs[run], edge);
    if (run % 2 == 0) on_range(begin, edge, now);
    edge = begin;
  }
}

void LossRecovery::widen(Duration& window, Duration round_trip) const {
  window = std::clamp((round_trip - latest_round_trip_) * 5 / 4, window, kMaxReorderWindow);
}

void LossRecovery::on_range(PacketNumber begin, PacketNumber end, Time now) {
  for (size_t index = lost_.partition_point([&](const Lost& lost) { return lost.number < begin; });
       index < lost_.size() && lost_[index].number < end; ++index) {
    if (std::exchange(lost_[index].was_spurious, true)) continue;
    widen(reorder_window_, now - lost_[index].sent);
    observer_.on_spurious_loss(lost_[index].sent);
  }
  for (size_t index = run_at(begin); index < runs_.size() && runs_[index].first < end; ++index) {
    Run& run = runs_[index];
    uint64_t newly_received =
        run.outstanding & bits_below(end - run.first) & ~bits_below(std::max(begin, run.first) - run.first);
    if (newly_received != 0 && run.all.is_data() && !run.all.urgent && run.end() < overtaken_below_) {
      widen(spread_, now - run.all.sent);
    }
    while (newly_received != 0) {
      const uint32_t from = std::countr_zero(newly_received);
      const uint32_t to = from + std::countr_one(newly_received >> from);
      newly_received &= ~bits_below(to);
      const SentPacket packets = settle(run, from, to);
      packets.is_data() ? observer_.on_received(packets) : observer_.on_frames_settled(packets, true);
    }
  }
}

Time LossRecovery::detect_losses(Time now) {
  Time next_check = kNever;
  while (!runs_.empty()) {
    Run& run = runs_.front();
    if (run.outstanding == 0) {
      runs_.pop_front();
      continue;
    }
    // Lanes may send batches out of order, so a packet is overtaken only by one with a later send time as well.
    const bool is_older = !run.is_in_lane && run.all.sent <= newest_received_sent_;
    const uint64_t overtaken =
        is_older ? run.outstanding & bits_below(std::max(received_below_, run.first) - run.first) : 0;
    const Duration wait = overtaken != 0 ? latest_round_trip_ * 9 / 8 + std::max(reorder_window_, spread_) +
                                               observer_.patience_for(run.all)
                                         : std::max(kLossTimeout, extended_timeout_);
    if (run.is_in_lane || now < run.all.sent + wait) {
      next_check = (run.is_in_lane ? now : run.all.sent) + wait;
      break;
    }
    declare_lost(run, overtaken != 0 ? overtaken : run.outstanding);
  }
  assert(runs_.empty() ? in_flight_ == Bytes() : in_flight_ >= Bytes());
  const Time oldest_kept = now - 2 * (latest_round_trip_ + reorder_window_) - kMaxReorderWindow;
  while (!lost_.empty() && (lost_.front().was_spurious || lost_.front().sent < oldest_kept)) lost_.pop_front();
  while (!pending_timings_.empty() &&
         (!pending_timings_.front().batch ||
          (pending_timings_.front().number < settled_below() && pending_timings_.front().batch->sent < oldest_kept))) {
    pending_timings_.pop_front();
  }
  return next_check;
}

void LossRecovery::declare_urgent_lost() {
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (Run& run = runs_[index]; run.all.urgent) declare_lost(run, run.outstanding);
  }
}

void LossRecovery::declare_lost(Run& run, uint64_t which) {
  for (; which != 0; which &= which - 1) {
    const uint32_t at = std::countr_zero(which);
    const SentPacket packet = settle(run, at, at + 1);
    if (!packet.is_data()) {
      observer_.on_frames_settled(packet, false);
      continue;
    }
    if (!packet.urgent) lost_.push_back({run.first + at, packet.sent});
    reorder_window_ -= reorder_window_ / 64;  // Each loss narrows the window that spurious losses widened.
    observer_.on_lost(packet);
  }
}

}  // namespace taketurns
