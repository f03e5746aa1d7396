#include "collective/rate_book.h"

#include <algorithm>
#include <bit>

namespace taketurns::collective {
namespace {

/// The hosts add some tens of microseconds to each chunk's round trip, which would make a fast NIC seem slow. So a call
/// tells its rate only if its mean chunk is this large, or takes this long.
constexpr size_t kLeastTellingChunk = 64'000;
constexpr Duration kLeastTellingTime = std::chrono::microseconds(200);
/// It is above every rate, so one rank that finds a call too quick to measure decides for all.
constexpr uint32_t kTooQuick = 1'000'000'000;
/// A NIC counts as busy for at least one in so many parts of a call, since errors in the round trip swamp less.
constexpr int kLeastBusyPart = 16;

/// The first calls are slow to open their flows, so each is timed. Then the gaps double, up to this.
constexpr uint64_t kLongestGap = 256;

bool is_timed(uint64_t count) { return count <= 4 || std::has_single_bit(count) || count % kLongestGap == 0; }

}  // namespace

void SendTimer::restart(double part) {
  last_megabits_ = present_megabits();
  spans_.clear();
  part_ = part;
}

void SendTimer::on_acknowledged(size_t size, Time queued, Time now, Duration round_trip) {
  spans_.push_back({queued, now - round_trip, size});
  last_ = now;
}

// Flows that are new spend the first half of a call on opening.
uint32_t SendTimer::present_megabits() {
  if (spans_.empty()) return 0;
  std::ranges::stable_sort(spans_, {}, &Span::begin);
  const uint32_t whole = megabits_of(spans_);
  const uint32_t later = megabits_of(std::span(spans_).subspan(spans_.size() / 2));
  return later == kTooQuick ? whole : std::max(whole, later);
}

uint32_t SendTimer::megabits_of(std::span<const Span> spans) const {
  size_t bytes = 0;
  Duration busy{};
  Time counted = spans.front().begin;
  for (const auto& [begin, end, size] : spans) {
    bytes += size;
    busy += std::max(end - std::max(begin, counted), Duration());
    counted = std::max(counted, end);
  }
  if (bytes < kLeastTellingChunk * spans.size() && busy < kLeastTellingTime * std::ssize(spans)) return kTooQuick;
  busy = std::max({busy, (last_ - spans.front().begin) / kLeastBusyPart, Duration(1)});
  return static_cast<uint32_t>(
      std::clamp(8e-6 * static_cast<double>(bytes) / part_ / to_seconds(busy), 1.0, 1.0 * kTooQuick));
}

bool RateBook::is_ready_for(const Signature& call) const {
  const auto entry = entries_.find(std::bit_width(call.size));
  return call.size <= kMaxEagerBytes || call.kind == CallKind::join || entry == entries_.end() ||
         !entry->second.is_being_timed || !is_timed(entry->second.calls + 1);
}

// A shaper lets a small call pass at a rate that a large one never gets, so only larger calls stand in for this size.
SendTimer* RateBook::enter(Plan& plan, const Topology& topology) {
  if (plan.call.size <= kMaxEagerBytes || !topology.depends_on_rate()) return nullptr;
  auto place = entries_.try_emplace(std::bit_width(plan.call.size)).first;
  Entry& entry = place->second;
  const bool is_due = is_timed(++entry.calls);
  if (is_due) entry.in_use = entry.latest;
  entry.is_being_timed |= is_due;
  for (; place != entries_.end() && plan.megabits == 0; ++place) plan.megabits = place->second.in_use;
  return is_due ? &entry.timer : nullptr;
}

void RateBook::on_timed(const Signature& call, uint32_t megabits) {
  Entry& entry = entries_.at(std::bit_width(call.size));
  entry.latest = megabits == kTooQuick ? 0 : megabits;
  entry.is_being_timed = false;
}

}  // namespace taketurns::collective
