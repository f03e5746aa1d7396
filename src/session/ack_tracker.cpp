#include "session/ack_tracker.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// Each range is repeated so that a lost Ack does no harm, but only this often so that old gaps do not keep Acks large.
constexpr int kAcksForEachRange = 4;

uint32_t saturated(uint64_t count) { return static_cast<uint32_t>(std::min<uint64_t>(count, UINT32_MAX)); }

}  // namespace

void AckTracker::add(PacketNumber number) {
  seen_.add(number);
  if (!ack_owed_ || number != next_in_sequence_) {
    pending_.insert(std::ranges::upper_bound(pending_, number, {}, &PendingRange::number), {number, kAcksForEachRange});
  }
  next_in_sequence_ = number + 1;
  ack_owed_ = true;
}

void AckTracker::add_timing(PacketNumber number, Time arrived) {
  if (has_room_for_timing()) ++timing_count_;
  timings_[timing_count_ - 1] = {number, arrived};
}

void AckTracker::take_acks(Time now, const std::function<void(const Ack&)>& send) {
  std::span<const Timed> timings = std::span(timings_).first(std::exchange(timing_count_, 0));
  for (PacketNumber edge = seen_.next(); !pending_.empty() && pending_.front().number < edge;) {
    const Ack ack = make_ack(edge, std::exchange(timings, {}), now);
    if (ack.run_count == 0) break;
    send(ack);
  }
  for (PendingRange& pending : pending_) --pending.acks_left;
  std::erase_if(pending_, [](const PendingRange& pending) { return pending.acks_left == 0; });
  ack_owed_ = false;
}

Ack AckTracker::add_path_probe(PacketNumber number, Time arrived, Time now) {
  seen_.add(number);
  const auto own = pending_.insert(std::ranges::upper_bound(pending_, number, {}, &PendingRange::number), {number, 1});
  const Timed timed{number, arrived};
  PacketNumber edge = seen_.next();
  const Ack ack = make_ack(edge, {&timed, 1}, now);
  pending_.erase(own);
  return ack;
}

Ack AckTracker::make_ack(PacketNumber& edge, std::span<const Timed> timings, Time now) const {
  Ack ack;
  for (auto pending = pending_.rbegin(); pending != pending_.rend(); ++pending) {
    if (pending->number >= edge) continue;
    const auto range = std::ranges::upper_bound(seen_.ranges(), pending->number, {}, &RangeSet::Range::end);
    if (range->begin > pending->number) break;  // The replay window has dropped this range.
    if (ack.run_count == 0) {
      ack.next = range->end;
    } else if (ack.run_count + size_t{2} > Ack::kMaxRuns || ack.next - range->end > UINT32_MAX / 2) {
      break;
    } else {
      ack.runs[ack.run_count++] = saturated(edge - range->end);
    }
    ack.runs[ack.run_count++] = saturated(range->end - range->begin);
    edge = range->begin;
  }
  ack.clock = std::bit_cast<decltype(ack.clock)>(to_ticks(now));
  for (const auto& [number, arrived] : timings) {
    ack.timings[ack.timing_count++] = {saturated(ack.next - number), to_ticks(now) - to_ticks(std::min(arrived, now))};
  }
  return ack;
}

}  // namespace taketurns
