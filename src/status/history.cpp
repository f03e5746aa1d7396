#include "status/history.h"

#include <numeric>
#include <tuple>

#include "status/findings.h"

namespace taketurns::status {
namespace {

// A job that has sent nothing for so many seconds has no traffic to judge.
constexpr double kMaxAge = 60;

Sent plus(const Sent& sum, const Sent& more, double times) {
  return {sum.busy + times * more.busy, sum.overlapped + times * more.overlapped, sum.bytes + times * more.bytes,
          sum.queue + times * more.queue};
}

double rate_of(const Rank& rank) {
  double bytes = 0;
  for (const Span& span : rank.sending) bytes += span.bytes;
  return bytes > 0 ? bytes / std::max(rank.sampled - rank.sending.front().start, 1e-3) : 0;
}

double period_of(const std::vector<Pause>& pauses) {
  return pauses.size() < 2 ? 0 : (pauses.back().end - pauses.front().end) / static_cast<double>(pauses.size() - 1);
}

}  // namespace

History::History(const Job& job) {
  constexpr double kDeviationsBetweenQuartiles = 1.349;
  const Rank& busiest = *std::ranges::max_element(job.ranks, {}, rate_of);
  const double top_rate = rate_of(busiest);
  if (top_rate == 0 || busiest.sending.back().end < -kMaxAge) return;
  std::vector<Pause> pauses;
  std::vector<std::pair<double, double>> lengths, trips;
  double start = -HUGE_VAL;
  known_until = busiest.sampled;
  for (const Rank& rank : job.ranks) {
    senders += rate_of(rank) / top_rate;
    if (rate_of(rank) < top_rate / 2) continue;
    // A rank that sends, waits for a straggler and sends again seems to have two bursts. The straggler has one.
    if (std::vector<Pause> own = long_pauses(rank); period_of(own) > period_of(pauses)) pauses = std::move(own);
    if (rank.sampled < busiest.sampled - kStaleAfter) continue;
    start = std::max(start, rank.sending.front().start);
    if (rank.sending.size() >= kMaxSegments) known_from = start;
    known_until = std::min(known_until, rank.sampled);
  }
  for (const Span& span : busiest.sending) lengths.emplace_back(span.end - span.start, span.bytes);
  for (const Flow& flow : job.flows) trips.emplace_back(flow.round_trip, flow.bytes);
  grain = weighted_quantile(lengths, 0.5);
  round_trip = weighted_quantile(trips, 0.95);
  add_up(job);
  if (sums_.empty()) return;  // Its files claim bytes that took no time.

  const double end = std::min(known_until, busiest.sending.back().end);
  std::vector<double> computing;
  for (const Pause& pause : pauses) {
    if (const double cut = std::midpoint(pause.start, pause.end); cut > start && cut < known_until) cuts.push_back(cut);
    computing.push_back(pause.length() - between(pause.start, pause.end).busy);
  }
  is_periodic = cuts.size() > 1 && end - cuts.back() < kStaleAfter + 3 * period_of(pauses);
  if (is_periodic) {
    jitter = (quantile(computing, 0.75) - quantile(computing, 0.25)) / kDeviationsBetweenQuartiles;
    // The pause that is under way ends a burst too.
    if (const double cut = sums_.back().first + median(computing) / 2; cut < known_until) cuts.push_back(cut);
    return;
  }
  cuts.clear();
  for (auto ago = static_cast<int>(std::clamp(end - start, 1.0, kMaxAge)); ago >= 0; --ago) cuts.push_back(end - ago);
}

void History::add_up(const Job& job) {
  std::vector<std::tuple<double, int, const Span*>> edges;
  for (const Rank& rank : job.ranks) {
    for (const Span& span : rank.sending) {
      if (span.busy > 0 && span.end > span.start)
        edges.insert(edges.end(), {{span.start, 1, &span}, {span.end, -1, &span}});
    }
  }
  std::ranges::sort(edges);
  Sent sum, slope;
  int open = 0;
  for (const auto& [time, change, span] : edges) {
    if (open > 0) {
      const Sent mean{slope.busy / open, slope.overlapped / open, slope.bytes / senders, slope.queue / open};
      sum = plus(sum, mean, time - sums_.back().first);
    }
    sums_.emplace_back(time, sum);
    open += change;
    const Sent own{span->busy, span->overlapped, span->bytes, span->queue * span->busy};
    slope = open > 0 ? plus(slope, own, change / (span->end - span->start)) : Sent();
  }
}

Sent History::until(double time) const {
  const auto next = std::ranges::upper_bound(sums_, time, {}, &std::pair<double, Sent>::first);
  if (next == sums_.begin()) return {};
  const auto& [from, sum] = *std::prev(next);
  return next == sums_.end() ? sum : plus(sum, plus(next->second, sum, -1), (time - from) / (next->first - from));
}

Sent History::between(double from, double to) const { return plus(until(to), until(from), -1); }

bool History::sends(double time) const { return between(time, time + 1e-6).busy > 0; }

std::vector<double> History::moments(double from, double to, int count) const {
  const double first = until(from).busy, busy = until(to).busy - first;
  std::vector<double> times;
  for (int step = 0; step < count; ++step) {
    const double wanted = first + busy * (step + 0.5) / count;
    const auto next = std::ranges::upper_bound(sums_, wanted, {}, [](const auto& each) { return each.second.busy; });
    if (busy <= 0 || next == sums_.begin() || next == sums_.end()) break;
    const auto& [time, sum] = *std::prev(next);
    times.push_back(std::lerp(time, next->first, (wanted - sum.busy) / (next->second.busy - sum.busy)));
  }
  return times;
}

}  // namespace taketurns::status
