#include "status/history.h"

#include <map>
#include <numeric>
#include <tuple>

#include "status/findings.h"

namespace taketurns::status {
namespace {

// A job that has sent nothing for so many seconds has no traffic to judge.
constexpr double kMaxAge = 60;
// A rank sets the pace if it has lately been busy for this part of the longest time, and has sent a fair amount.
constexpr double kPartOfLongest = 0.85;
constexpr double kPartOfMost = 0.25;
constexpr double kTimeOfPace = 8;
// A job that waits for each call at once still misses a few short ones.
constexpr double kUnawaitedOfOverlap = 0.3;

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

// It goes by the steps from one time to the next, since a lasting change is no jitter.
double jitter_of(const std::vector<double>& times) {
  constexpr double kDeviationsOfMedianStep = 0.954;
  std::vector<double> steps(times.size() - 1);
  for (size_t index = 0; index < steps.size(); ++index) steps[index] = std::abs(times[index + 1] - times[index]);
  return median(steps) / kDeviationsOfMedianStep;
}

double slow_part_of(const Job& job, const std::vector<const Rank*>& ranks) {
  std::map<const Rank*, double> longest;
  for (const Rank* rank : ranks) longest[rank] = 0;
  for (const Flow& flow : job.flows) {
    if (const auto own = longest.find(&job.ranks[flow.from]); own != longest.end())
      own->second = std::max(own->second, flow.busy);
  }
  double slow = 0, all = 0;
  for (const Flow& flow : job.flows) {
    const auto own = longest.find(&job.ranks[flow.from]);
    if (own == longest.end()) continue;
    all += flow.bytes;
    slow += flow.busy >= own->second / 2 ? flow.bytes : 0;
  }
  return slow > 0 ? slow / all : 1;
}

double calls_in_a_burst_of(const Rank& rank) {
  double calls = 0, bursts = 1;
  for (const EndpointActivity& endpoint : rank.snapshot->endpoints) {
    calls += static_cast<double>(endpoint.collectives);
    bursts = std::max(bursts, static_cast<double>(endpoint.bursts));
  }
  return std::max(1.0, calls / bursts);
}

}  // namespace

History::History(const Job& job) {
  const Rank& busiest = *std::ranges::max_element(job.ranks, {}, rate_of);
  const double top_rate = rate_of(busiest);
  if (top_rate == 0 || busiest.sending.back().end < -kMaxAge) return;
  std::vector<Pause> pauses;
  std::vector<std::pair<double, double>> lengths, trips;
  std::vector<const Rank*> ranks;
  double start = -HUGE_VAL;
  known_until = busiest.sampled;
  for (const Rank& rank : job.ranks) {
    ranks.push_back(&rank);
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
  all = Sending(ranks, senders);
  if (!all.end()) return;  // Its files claim bytes that took no time.
  find_pace(job, top_rate, *all.end() - std::max(kTimeOfPace, 3 * period_of(pauses)));
  overlaps_unseen = job.unawaited_part() > kUnawaitedOfOverlap;
  calls_in_a_burst = calls_in_a_burst_of(busiest);

  const double end = std::min(known_until, busiest.sending.back().end);
  std::vector<double> computing;
  for (const Pause& pause : pauses) {
    if (const double cut = std::midpoint(pause.start, pause.end); cut > start && cut < known_until) cuts.push_back(cut);
    computing.push_back(pause.length() - all.between(pause.start, pause.end).busy);
  }
  is_periodic = cuts.size() > 1 && end - cuts.back() < kStaleAfter + 3 * period_of(pauses);
  if (is_periodic) {
    jitter = jitter_of(computing);
    // The pause that is under way ends a burst too.
    if (const double cut = *all.end() + median(computing) / 2; cut < known_until) cuts.push_back(cut);
    return;
  }
  cuts.clear();
  for (auto ago = static_cast<int>(std::clamp(end - start, 1.0, kMaxAge)); ago >= 0; --ago) cuts.push_back(end - ago);
}

void History::find_pace(const Job& job, double top_rate, double since) {
  std::vector<std::pair<double, const Rank*>> loads;
  for (const Rank& rank : job.ranks) {
    if (rate_of(rank) == 0) continue;
    const double from = std::max(since, known_from), to = std::max(from + 1e-3, known_until);
    const bool counts = rate_of(rank) >= kPartOfMost * top_rate;
    loads.emplace_back(counts ? busy_between(rank.sending, from, to) : 0, &rank);
  }
  const double longest = std::ranges::max(loads).first;
  std::vector<const Rank*> setters;
  double rates = 0;
  for (const auto& [busy, rank] : loads) {
    if (busy >= kPartOfLongest * longest) {
      setters.push_back(rank);
      rates += rate_of(*rank);
    } else {
      runner_up = std::max(runner_up, busy / longest);
    }
  }
  pace_setters = static_cast<int>(setters.size());
  slow_part = slow_part_of(job, setters);
  has_waiting_senders = setters.size() < loads.size();
  pace = Sending(setters, pace_setters);
  senders *= top_rate * pace_setters / rates;
}

Sending::Sending(const std::vector<const Rank*>& ranks, double senders) {
  std::vector<std::tuple<double, int, const Span*>> edges;
  for (const Rank* rank : ranks) {
    for (const Span& span : rank->sending) {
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

std::optional<double> Sending::end() const { return sums_.empty() ? std::nullopt : std::optional(sums_.back().first); }

Sent Sending::until(double time) const {
  const auto next = std::ranges::upper_bound(sums_, time, {}, &std::pair<double, Sent>::first);
  if (next == sums_.begin()) return {};
  const auto& [from, sum] = *std::prev(next);
  return next == sums_.end() ? sum : plus(sum, plus(next->second, sum, -1), (time - from) / (next->first - from));
}

Sent Sending::between(double from, double to) const { return plus(until(to), until(from), -1); }

bool Sending::sends(double time) const { return between(time, time + 1e-6).busy > 0; }

std::vector<double> Sending::moments(double from, double to, int count) const {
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
