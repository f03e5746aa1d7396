#include "doctor/load_meter.h"

#include "doctor/percentile.h"

namespace taketurns::doctor {

void LoadMeter::add(const Filler& filler, const Incoming& incoming) {
  if (filler.spell < spell_) return;
  if (filler.spell > spell_) {
    spell_ = filler.spell;
    datagrams_ = 0;
    reads_.clear();
  }
  if (incoming.begins_batch || reads_.empty()) {
    reads_.push_back({.arrived = incoming.arrived,
                      .delay = incoming.arrived.time_since_epoch() - from_wire(filler.due),
                      .marked = filler.marked,
                      .first = incoming.number});
  }
  reads_.back().size += incoming.size;
  reads_.back().last = incoming.number;
  ++datagrams_;
}

// The median of a few, since a stray loss may come first.
std::optional<Duration> LoadMeter::delay_at_first_gaps() const {
  constexpr size_t kGaps = 7;
  std::vector<Read> in_order = reads_;
  std::ranges::sort(in_order, {}, &Read::first);
  std::vector<Duration> delays;
  for (size_t i = 1; i < in_order.size() && delays.size() < kGaps; ++i) {
    const Read& before = in_order[i - 1];
    if (in_order[i].first > before.last + 1) delays.push_back(std::max(before.delay, in_order[i].delay));
  }
  return delays.size() == kGaps ? std::optional(percentile(delays, 50)) : std::nullopt;
}

Tally LoadMeter::tally(uint32_t spell) const {
  Tally tally{.spell = spell, .socket_drops = socket_drops()};
  if (spell != spell_ || reads_.empty()) return tally;
  tally.datagrams = datagrams_;
  tally.reads = reads_.size();

  const auto [first, last] = std::ranges::minmax(reads_, {}, &Read::arrived);
  const Duration half = (last.arrived - first.arrived) / 2;
  // The least delay stands for an empty queue, which cancels the drift between the clocks since the paths were timed.
  const Duration floor = std::ranges::min(reads_, {}, &Read::delay).delay;
  // Marked packets may overtake the queue, so the end of the spell is found by the times of sending.
  const auto due = [](const Read& read) { return read.arrived - read.delay; };
  const Time near_end = due(last) - (due(last) - due(first)) / 4;
  Bytes second_half;
  std::vector<Duration> queues;
  std::vector<Duration> marked_queues;
  for (const Read& read : reads_) {
    tally.bytes += read.size.count();
    if (read.arrived > last.arrived - half) second_half += read.size;
    if (due(read) >= near_end) (read.marked ? marked_queues : queues).push_back(read.delay - floor);
  }
  if (half > Duration()) tally.bytes_per_second = static_cast<uint64_t>((second_half / half).bytes_per_second());
  tally.queue = to_wire(percentile(queues, 50));
  tally.has_marked = !marked_queues.empty();
  tally.marked_queue = to_wire(percentile(marked_queues, 50));
  tally.has_plain = !queues.empty();
  tally.least_delay = to_wire(floor);
  const std::optional<Duration> at_gaps = delay_at_first_gaps();
  tally.has_gaps = at_gaps.has_value();
  tally.drops_from = to_wire(at_gaps.value_or(floor) - floor);
  return tally;
}

}  // namespace taketurns::doctor
