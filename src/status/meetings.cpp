#include "status/meetings.h"

#include <cmath>
#include <map>

#include "status/findings.h"

namespace taketurns::status {
namespace {

constexpr double kWindow = 60;
constexpr double kTick = 0.002;
constexpr auto kTicks = static_cast<size_t>(kWindow / kTick);
// A job is slowed while it sends at less than this part of its top rate.
constexpr double kSlowed = 0.7;
// Its top rate is the one that this part of its bytes stays below.
constexpr double kTopQuantile = 0.9;
constexpr int kMinOverlaps = 3;
constexpr size_t kMinCuts = 3;
// Jobs take turns if they lose less than this part of what equal shares would cost them at random times.
constexpr double kTurnsCost = 0.5;
// They also send this part of their bytes while ahead of the others. On an overloaded link, the cost alone says little.
constexpr double kMinLeadingPart = 0.75;
// Every pair of sending jobs is compared, so one user's flood of files could otherwise hold up everybody's report.
constexpr int kMaxJobsOfAUser = 256;

struct Tick {
  float busy = 0;  // The part of the tick, on the busiest rank.
  float overlapped = 0;
  float bytes = 0;
};

/// As in Traffic.
struct Rhythm {
  double period = 0;
  double jitter = 0;
  double phase = 0;
  bool is_periodic = true;
  std::vector<double> cuts;  // The middles of its latest pauses, which part one burst from the next.
};

/// What a job sends, counted over whole periods.
struct Volume {
  double per_burst = 0;
  double per_second = 0;
};

/// A job's sending on a grid of times that all jobs share. It is known from `first` up to `end`.
struct Series {
  double rate(size_t at) const { return ticks[at].bytes / (ticks[at].busy * kTick); }
  bool is_slowed(size_t at) const { return rate(at) < kSlowed * top_rate; }
  bool sends(size_t at) const { return at >= first && at < end && ticks[at].busy > 0.5; }

  std::vector<Tick> ticks;
  size_t first = 0;
  size_t end = 0;
  double top_rate = 0;
  Rhythm rhythm;
  Volume volume;
};

size_t tick_at(double time) { return static_cast<size_t>(std::clamp((time + kWindow) / kTick, 0.0, double{kTicks})); }

Rhythm rhythm_of(const std::vector<Pause>& pauses) {
  constexpr double kDeviationsBetweenQuartiles = 1.349;
  std::vector<double> lengths(pauses.size());
  std::ranges::transform(pauses, lengths.begin(), &Pause::length);
  const double period = (pauses.back().end - pauses.front().end) / static_cast<double>(pauses.size() - 1);
  Rhythm rhythm{period, (quantile(lengths, 0.75) - quantile(lengths, 0.25)) / kDeviationsBetweenQuartiles,
                period + std::fmod(pauses.back().end, period)};
  for (size_t index = 0; index < pauses.size(); ++index) {
    const double middle = (pauses[index].start + pauses[index].end) / 2;
    if (middle > -kWindow || index + kMinCuts >= pauses.size()) rhythm.cuts.push_back(middle);
  }
  return rhythm;
}

/// Each rank's file covers a time of its own.
Volume volume_of(const Job& job, const std::vector<double>& cuts) {
  Volume volume;
  for (const Rank& rank : job.ranks) {
    if (rank.sending.empty()) continue;
    const auto first = std::ranges::lower_bound(cuts, rank.sending.front().start);
    const auto end = std::ranges::upper_bound(cuts, rank.sampled);
    if (end - first < 2) continue;
    const double from = *first, to = *std::prev(end);
    double bytes = 0;
    for (const Span& span : rank.sending) {
      const double middle = (span.start + span.end) / 2;
      if (middle >= from && middle < to) bytes += span.bytes;
    }
    volume.per_burst += bytes / static_cast<double>(end - first - 1);
    volume.per_second += bytes / (to - from);
  }
  return volume;
}

// A rank that sends, waits for a straggler and sends again seems to have two bursts. The straggler has one.
Rhythm rhythm_of(const Job& job) {
  std::vector<double> rates;
  for (const Rank& rank : job.ranks) {
    double bytes = 0;
    for (const Span& span : rank.sending) bytes += span.bytes;
    rates.push_back(bytes > 0 ? bytes / std::max(kTick, rank.sampled - rank.sending.front().start) : 0);
  }
  const double top_rate = std::ranges::max(rates);
  std::optional<Rhythm> slowest;
  for (size_t index = 0; index < rates.size(); ++index) {
    if (rates[index] < top_rate / 2) continue;
    const std::vector<Pause> pauses = long_pauses(job.ranks[index]);
    if (pauses.size() < 2) continue;
    if (const Rhythm own = rhythm_of(pauses); !slowest || own.period > slowest->period) slowest = own;
  }
  return slowest.value_or(Rhythm{.period = 1, .is_periodic = false});
}

Series series_of(const Job& job) {
  Series series;
  const Rank& busiest = *std::ranges::max_element(job.ranks, {}, [](const Rank& rank) { return rank.sending.size(); });
  if (busiest.sending.empty() || busiest.sending.back().end < -kWindow) return series;
  series.ticks.resize(kTicks);
  series.end = tick_at(busiest.sending.back().end);
  for (const Rank& rank : job.ranks) {
    if (2 * rank.sending.size() > busiest.sending.size() && rank.sampled > busiest.sampled - kStaleAfter) {
      series.first = std::max(series.first, tick_at(rank.sending.front().start));
      series.end = std::min(series.end, tick_at(rank.sampled));
    }
    for (const Span& span : rank.sending) {
      for (size_t at = tick_at(span.start); at <= tick_at(span.end) && at < kTicks; ++at) {
        const double from = static_cast<double>(at) * kTick - kWindow;
        const double common = std::min(span.end, from + kTick) - std::max(span.start, from);
        if (common <= 0 || span.busy <= 0) continue;
        const double part = common / (span.end - span.start);
        Tick& tick = series.ticks[at];
        tick.busy = std::max(tick.busy, static_cast<float>(part * span.busy / kTick));
        tick.overlapped = std::max(tick.overlapped, static_cast<float>(part * span.overlapped / kTick));
        tick.bytes += static_cast<float>(part * span.bytes);
      }
    }
  }
  std::vector<std::pair<double, double>> rates;
  for (size_t at = series.first; at < series.end; ++at) {
    if (series.sends(at)) rates.emplace_back(series.rate(at), series.ticks[at].bytes);
  }
  series.top_rate = weighted_quantile(std::move(rates), kTopQuantile);
  series.rhythm = rhythm_of(job);
  series.volume = volume_of(job, series.rhythm.cuts);
  return series;
}

enum class Relation : uint8_t { none, meet, avoid };

Relation relate(const Series& a, const Series& b) {
  const size_t first = std::max(a.first, b.first), end = std::min(a.end, b.end);
  double a_sends = 0, b_sends = 0, a_fast = 0, b_fast = 0, both = 0, both_fast = 0;
  int overlaps = 0;
  for (size_t at = first; at < end; ++at) {
    const bool is_a_fast = a.sends(at) && !a.is_slowed(at), is_b_fast = b.sends(at) && !b.is_slowed(at);
    a_sends += a.sends(at) ? 1 : 0;
    b_sends += b.sends(at) ? 1 : 0;
    a_fast += is_a_fast ? 1 : 0;
    b_fast += is_b_fast ? 1 : 0;
    if (!a.sends(at) || !b.sends(at)) continue;
    ++both;
    both_fast += is_a_fast && is_b_fast ? 1 : 0;
    overlaps += at == first || !a.sends(at - 1) || !b.sends(at - 1) ? 1 : 0;
  }
  if (a_sends == 0 || b_sends == 0) return Relation::none;
  // On separate links, both would be fast together about as often as chance has it.
  const double fast_by_chance = both * (a_fast / a_sends) * (b_fast / b_sends);
  // The ends of a burst are slow even alone, so touching there shows nothing.
  const bool overlap_enough =
      overlaps >= kMinOverlaps && both > 4 * overlaps && both > 0.02 * std::min(a_sends, b_sends);
  if (overlap_enough) return both_fast < 0.3 * fast_by_chance ? Relation::meet : Relation::none;
  const auto length = static_cast<double>(end - first);
  const double by_chance = a_sends * b_sends / length;
  const double bursts = length * kTick / std::max(a.rhythm.period, b.rhythm.period);
  const bool would_have_met = bursts * (a_sends + b_sends) / length > 5;
  return would_have_met && both < 0.25 * by_chance && both_fast <= 0.3 * fast_by_chance ? Relation::avoid
                                                                                        : Relation::none;
}

Traffic traffic_of(const Series& own, const std::vector<const Series*>& rivals) {
  struct Sum {
    double busy = 0;
    double bytes = 0;
  } all, alone, exposed, leading;
  // Only the time for which every running rival's sending is known can be judged.
  size_t end = own.end;
  for (const Series* rival : rivals) {
    if (static_cast<double>(rival->end) + kStaleAfter / 3 / kTick > static_cast<double>(own.end))
      end = std::min(end, rival->end);
  }
  for (size_t at = own.first; at < end; ++at) {
    const Tick& tick = own.ticks[at];
    if (tick.busy <= 0) continue;
    const auto add = [&tick](Sum& sum, double part) {
      sum = {sum.busy + part * tick.busy * kTick, sum.bytes + part * tick.bytes};
    };
    add(all, 1);
    const auto is_ahead = [&](const Series* rival) {
      return rival->ticks[at].bytes * own.top_rate >= tick.bytes * rival->top_rate;
    };
    if (std::ranges::none_of(rivals, is_ahead)) add(leading, 1);
    const bool is_shared = std::ranges::any_of(rivals, [at](const Series* rival) { return rival->ticks[at].busy > 0; });
    is_shared ? add(exposed, 1 - tick.overlapped / tick.busy) : add(alone, 1);
  }
  if (all.bytes <= 0) return {};
  // The ticks hold no whole number of periods, so this is the time in which the job sends their bytes on average.
  const bool has_volume = own.volume.per_second > 0;
  const double window =
      has_volume ? std::max(all.bytes / own.volume.per_second, all.busy) : static_cast<double>(end - own.first) * kTick;
  const double rate =
      std::max(alone.bytes > 0.05 * all.bytes ? alone.bytes / alone.busy : own.top_rate, all.bytes / all.busy);
  return {.period = own.rhythm.period,
          .is_periodic = own.rhythm.is_periodic,
          .jitter = own.rhythm.jitter,
          .phase = own.rhythm.phase,
          .burst_bytes = has_volume ? own.volume.per_burst : all.bytes * own.rhythm.period / window,
          .sending_part = all.busy / window,
          .shared_part = (all.busy - alone.busy) / window,
          .lost_part = std::max(exposed.busy - exposed.bytes / rate, 0.0) / window,
          .leading_part = leading.bytes / all.bytes,
          .rate_alone = rate};
}

std::vector<std::vector<size_t>> sets_of(Partition& partition, size_t size) {
  std::map<size_t, std::vector<size_t>> by_root;
  for (size_t item = 0; item < size; ++item) by_root[partition.root(item)].push_back(item);
  std::vector<std::vector<size_t>> sets;
  for (auto& [root, items] : by_root) {
    if (items.size() > 1) sets.push_back(std::move(items));
  }
  return sets;
}

}  // namespace

Sharing find_meetings(const std::vector<Job>& jobs) {
  std::vector<Series> series(jobs.size());
  std::vector<size_t> sending;
  std::map<uint32_t, int> counts;  // By user.
  for (size_t job = 0; job < jobs.size(); ++job) {
    int& count = counts[jobs[job].user()];
    if (count < kMaxJobsOfAUser) series[job] = series_of(jobs[job]);
    if (series[job].ticks.empty()) continue;
    sending.push_back(job);
    ++count;
  }
  std::vector<std::vector<const Series*>> rivals(jobs.size());
  std::vector<std::pair<size_t, size_t>> avoiding;
  Partition meeting(jobs.size());
  for (const size_t a : sending) {
    for (const size_t b : sending) {
      if (b == a) break;
      const Relation relation = relate(series[a], series[b]);
      if (relation == Relation::avoid) avoiding.emplace_back(a, b);
      if (relation != Relation::meet) continue;
      meeting.join(a, b);
      rivals[a].push_back(&series[b]);
      rivals[b].push_back(&series[a]);
    }
  }
  Sharing sharing;
  for (size_t job = 0; job < jobs.size(); ++job) sharing.traffic.push_back(traffic_of(series[job], rivals[job]));
  const auto load_of = [&](size_t job) {
    const Traffic& own = sharing.traffic[job];
    return (own.sending_part - own.lost_part) / (1 - own.lost_part);
  };
  const auto demand = [&](size_t job) { return sharing.traffic[job].sending_part - sharing.traffic[job].lost_part; };
  for (std::vector<size_t>& set : sets_of(meeting, jobs.size())) {
    double lost = 0, by_chance = 0, leading = 0;
    for (const size_t job : set) {
      leading += sharing.traffic[job].leading_part / static_cast<double>(set.size());
      // No order avoids the time that an overloaded link costs.
      double load = load_of(job);
      for (const Series* rival : rivals[job]) load += load_of(rival - series.data());
      lost += sharing.traffic[job].lost_part - (1 - 1 / std::max(load, 1.0));
      for (const Series* rival : rivals[job]) by_chance += demand(job) * demand(rival - series.data());
    }
    sharing.meetings.push_back({std::move(set), lost < kTurnsCost * by_chance && leading >= kMinLeadingPart});
  }
  Partition apart(jobs.size());
  for (const auto& [a, b] : avoiding) {
    if (rivals[a].empty() && rivals[b].empty()) apart.join(a, b);
  }
  for (std::vector<size_t>& set : sets_of(apart, jobs.size()))
    sharing.meetings.push_back({std::move(set), true, false});
  return sharing;
}

}  // namespace taketurns::status
