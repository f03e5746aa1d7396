#include "path/batch_sizer.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// At this ratio, Acks take about 1% of the reverse path's bandwidth.
constexpr double kPacketsPerAck = 4;
constexpr double kWindowPerAck = 0.25;
constexpr Bytes kMaxPerAck{250'000};

}  // namespace

Bytes BatchSizer::usual_batch(const Limits& limits) const {
  const Bytes part_of_trip = std::min(limits.window, limits.rate * limits.round_trip) * (1 / params_.batches_per_trip);
  return std::max(
      {limits.packet, part_of_trip,
       std::min(limits.rate * std::max<Seconds>(params_.min_batch_time, 2 * limits.grain), limits.window * 0.5)});
}

// The first batch after a pause is a single packet, which measures the path's delay for that size.
Bytes BatchSizer::next_batch(const Limits& limits) {
  return std::exchange(resuming_, false) ? limits.packet : usual_batch(limits);
}

bool BatchSizer::asks_for_ack(Bytes batch, bool has_more, const Limits& limits) {
  if (!has_more) return count_toward_ack(batch, std::min({limits.packet, limits.window * 0.25, Bytes(4096)}));
  if (limits.is_grant) return count_toward_ack(batch, limits.window);
  // A fast flow's batch is sent in several system calls, and needs only one Ack for all of them.
  const Bytes usual = std::min(usual_batch(limits), kMaxPerAck);
  return count_toward_ack(batch,
                          std::min(std::max(limits.packet * kPacketsPerAck, usual), limits.window * kWindowPerAck));
}

bool BatchSizer::count_toward_ack(Bytes batch, Bytes between_acks) {
  since_ack_request_ += batch;
  if (since_ack_request_ < between_acks) return false;
  since_ack_request_ = {};
  return true;
}

}  // namespace taketurns
