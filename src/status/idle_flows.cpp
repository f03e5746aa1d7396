// Whom a job without groups waits for, as far as its traffic shows.
#include <set>

#include "status/standstill.h"
#include "telemetry/waits.h"

namespace taketurns::status {

std::optional<Standstill> standstill_of_flows(const Job& job) {
  Standstill found{.since = -HUGE_VAL, .missed = "has not begun the burst that the others have", .is_inferred = true};
  std::vector<double> last_deliveries(job.ranks.size(), -HUGE_VAL);
  std::optional<Pause> last_pause;  // The latest, of any rank, that was long enough to be its computing.
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    const Rank& rank = job.ranks[index];
    for (const Span& span : rank.sending) {
      if (span.bytes > 0) found.since = std::max(found.since, last_deliveries[index] = span.end);
    }
    const std::vector<Pause> pauses = long_pauses(rank);
    if (!pauses.empty() && (!last_pause || pauses.back().end > last_pause->end)) last_pause = pauses.back();
  }
  std::set<size_t> blocked, unread;
  for (const Flow& flow : job.flows) {
    if (!flow.has_unread || !job.ranks[flow.from].is_running()) continue;
    blocked.insert(flow.from);
    unread.insert(flow.to);
  }
  found.waiting = ranks_where(job, [&](const Rank& rank, size_t index) {
    return rank.is_running() && (rank.expects_data || blocked.contains(index)) &&
           rank.sampled >= found.since + kMinWait;
  });
  if (found.waiting.empty() || std::isinf(found.since)) return std::nullopt;
  for (const size_t index : found.waiting)
    found.length = std::max(found.length, job.ranks[index].sampled - found.since);
  // A rank has missed the last burst if it sent in the one before, and so stopped when the others did.
  found.awaited = ranks_where(job, [&](const Rank& rank, size_t index) {
    return last_pause && rank.snapshot->outside_waits.empty() &&
           std::abs(last_deliveries[index] - last_pause->start) < last_pause->length() / 2;
  });
  // Other processes than ranks may only be idle.
  const Ranks not_waiting = ranks_where(job, [&](const Rank& rank, size_t index) {
    const bool is_needed = rank.is_running() && telemetry::is_rank_without_groups(*rank.snapshot);
    return (is_needed || unread.contains(index)) && !rank.expects_data;
  });
  // At a job's start there are too few pauses to go by, so they count less than the word of a rank that it waits.
  const auto waits = [&](size_t index) { return job.ranks[index].expects_data; };
  const auto is_blocked = [&](size_t index) { return blocked.contains(index); };
  if (found.awaited.empty() ||
      (std::ranges::all_of(found.awaited, waits) && !std::ranges::all_of(not_waiting, is_blocked))) {
    found.awaited = not_waiting;
    found.missed = "has stopped sending and receiving";
  } else if (!std::ranges::all_of(found.awaited, waits)) {
    std::erase_if(found.awaited, waits);
  }
  return found;
}

}  // namespace taketurns::status
