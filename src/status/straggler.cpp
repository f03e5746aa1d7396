// Whom a job usually waits for.
#include <fmt/format.h>

#include <cmath>
#include <map>

#include "status/findings.h"

namespace taketurns::status {
namespace {

// A straggler computes for this much longer than its peers, and so costs the job at least the second part of its time.
constexpr double kMinSlowness = 0.045;
constexpr double kMinCost = 0.01;
// It is late in this part of the samples, and by this many standard errors, which chance seldom gives one of thousands.
constexpr double kMinLatePart = 0.75;
constexpr double kMinScore = 5;
constexpr size_t kMinSamples = 5;
constexpr int kSlices = 12;
// A rank that has only just slowed down shows in the shorter of these windows.
constexpr double kWindows[] = {120, 20};
// The same as in monitoring/alerts.yml.
constexpr double kMostUnawaited = 0.75;
// A rank is compared with at most this many others, spread over the job.
constexpr size_t kMaxOthers = 16;

/// How much later than its peers a rank was, on several occasions.
struct Lateness {
  std::vector<double> samples;
  double computing = 0;  // The peers' time outside communication, over all of those.
  double window = 0;
};

/// The pauses that a rank did not spend waiting for others.
std::vector<Pause> without_waits(const std::vector<Pause>& pauses, const std::vector<Span>& waiting) {
  std::vector<double> waited(pauses.size());
  for (const Span& span : waiting) {
    auto pause = std::ranges::upper_bound(pauses, span.start, {}, &Pause::end);
    for (; pause != pauses.end() && pause->start < span.end; ++pause)
      waited[pause - pauses.begin()] += busy_between(span, pause->start, pause->end);
  }
  std::vector<Pause> kept;
  for (size_t index = 0; index < pauses.size(); ++index) {
    if (waited[index] <= 0.9 * pauses[index].length()) kept.push_back(pauses[index]);
  }
  return kept;
}

// A collective ends on all its ranks together, so the rank that comes last is the one that spends the least time in it.
std::vector<Lateness> lateness_in_groups(const Job& job, double window) {
  std::vector<size_t> members;
  double from = -HUGE_VAL, to = HUGE_VAL;
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    const Rank& rank = job.ranks[index];
    const std::vector<Pause> pauses = pauses_between(rank.waiting);
    if (!rank.is_running() || pauses.size() < kMinSamples) continue;
    members.push_back(index);
    from = std::max(from, pauses.front().end);
    to = std::min(to, pauses.back().start);
  }
  from = std::max(from, to - window);
  std::vector<Lateness> all(job.ranks.size(), {.window = to - from});
  for (int slice = 0; slice < kSlices && members.size() > 1 && from < to; ++slice) {
    const double length = (to - from) / kSlices;
    std::vector<double> waits;
    waits.reserve(members.size());
    for (const size_t index : members)
      waits.push_back(busy_between(job.ranks[index].waiting, from + slice * length, from + (slice + 1) * length));
    // This is the upper median, since half of a job's ranks may be on one slow host.
    std::vector<double> sorted = waits;
    std::ranges::sort(sorted);
    const double usual = sorted[sorted.size() / 2];
    for (size_t member = 0; member < members.size(); ++member) {
      Lateness& lateness = all[members[member]];
      lateness.computing += length - usual;
      const double others = waits[member] < usual ? usual : sorted[sorted.size() / 2 - 1];
      if (usual > 0) lateness.samples.push_back(others - waits[member]);
    }
  }
  return all;
}

/// The pause that begins nearest to `own`, if that is at about the same time.
std::optional<Pause> counterpart(const std::vector<Pause>& pauses, const Pause& own) {
  const double slack = own.length() / 2;
  const std::span near(std::ranges::lower_bound(pauses, own.start - slack, {}, &Pause::start),
                       std::ranges::lower_bound(pauses, own.start + slack, {}, &Pause::start));
  if (near.empty()) return std::nullopt;
  return std::ranges::min(near, {}, [&](const Pause& pause) { return std::abs(pause.start - own.start); });
}

// A straggler stops sending when its peers do, and begins again after them. A later stage of a pipeline begins after
// them too, but does not stop with them.
std::vector<Lateness> lateness_in_flows(const Job& job, double window) {
  std::vector<std::vector<Pause>> pauses(job.ranks.size());
  std::vector<size_t> senders;
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    if (job.ranks[index].is_running()) pauses[index] = long_pauses(job.ranks[index]);
    if (!pauses[index].empty()) senders.push_back(index);
  }
  std::vector<Lateness> all(job.ranks.size());
  const size_t compared = std::min(senders.size(), kMaxOthers);
  for (const size_t index : senders) {
    Lateness& lateness = all[index];
    std::vector<double> shifts;
    for (const Pause& own : pauses[index]) {
      if (own.start < pauses[index].back().end - window) continue;
      std::vector<double> starts, ends;
      for (size_t pick = 0; pick < compared; ++pick) {
        const size_t other = senders[pick * senders.size() / compared];
        if (const std::optional<Pause> theirs = other != index ? counterpart(pauses[other], own) : std::nullopt) {
          starts.push_back(theirs->start);
          ends.push_back(theirs->end);
        }
      }
      if (starts.empty()) continue;
      shifts.push_back(own.start - median(starts));
      lateness.samples.push_back(own.end - median(ends));
      lateness.computing += median(ends) - median(starts);
      lateness.window += own.length();
    }
    const double shift = shifts.empty() ? 0 : std::abs(median(shifts));
    for (double& sample : lateness.samples) sample -= shift;
  }
  return all;
}

struct Estimate {
  double mean = 0;
  double variance = 0;  // Of the mean.
};

// Winsorizing keeps a rare long delay, such as a checkpoint's, from either making or hiding a straggler.
Estimate winsorized(const std::vector<double>& samples) {
  constexpr double kCut = 0.15;
  const auto count = static_cast<double>(samples.size());
  const double low = quantile(samples, kCut), high = quantile(samples, 1 - kCut);
  double mean = 0, squares = 0;
  for (const double sample : samples) mean += std::min(std::max(sample, low), high) / count;
  for (const double sample : samples) squares += std::pow(std::min(std::max(sample, low), high) - mean, 2);
  return {mean, squares / (count - 1) / count / std::pow(1 - 2 * kCut, 2)};
}

/// By rank, how much longer than its peers it computes, or zero if that may be chance.
std::vector<double> slowness_of(const std::vector<Lateness>& all) {
  std::map<size_t, Estimate> estimates;
  double variances = 0;
  for (size_t index = 0; index < all.size(); ++index) {
    if (all[index].samples.size() >= kMinSamples && all[index].computing > 0)
      variances += (estimates[index] = winsorized(all[index].samples)).variance;
  }
  std::vector<double> slowness(all.size());
  for (const auto& [index, own] : estimates) {
    const Lateness& lateness = all[index];
    // Among many ranks, the few samples of one agree by chance. So none counts as steadier than its job.
    const double error = std::sqrt(std::max(own.variance, variances / static_cast<double>(estimates.size())));
    const bool stands_out = quantile(lateness.samples, 1 - kMinLatePart) > 0 && own.mean > kMinScore * error;
    const double delay = own.mean * static_cast<double>(lateness.samples.size());
    if (stands_out && delay >= kMinSlowness * lateness.computing && delay >= kMinCost * lateness.window)
      slowness[index] = delay / lateness.computing;
  }
  return slowness;
}

}  // namespace

std::vector<Pause> long_pauses(const Rank& rank) {
  constexpr size_t kRarePauses = 3;
  constexpr double kMinPause = 0.005;
  std::vector<Pause> pauses = pauses_between(rank.sending);
  std::vector<std::pair<double, double>> lengths;
  lengths.reserve(pauses.size());
  for (const Pause& pause : pauses) lengths.emplace_back(pause.length(), pause.length());
  std::ranges::sort(lengths);
  lengths.resize(lengths.size() - std::min(kRarePauses, lengths.size() / 4));
  const double least = std::max(kMinPause, weighted_quantile(lengths, 0.75) / 4);
  std::erase_if(pauses, [least](const Pause& pause) { return pause.length() < least; });
  return without_waits(pauses, rank.waiting);
}

namespace {

std::vector<Finding> stragglers_by(const Job& job, std::vector<Lateness> (*measure)(const Job&, double window)) {
  for (const double window : kWindows) {
    const std::vector<Lateness> all = measure(job, window);
    const std::vector<double> slowness = slowness_of(all);
    const double worst = std::ranges::max(slowness);
    if (worst <= 0) continue;
    // Nobody waits for a rank that is far less late than the last.
    std::vector<size_t> ranks;
    for (size_t index = 0; index < all.size(); ++index) {
      if (slowness[index] > 0.6 * worst) ranks.push_back(index);
    }
    return {{Finding::Kind::straggler, ranks,
             fmt::format("The job usually waits for {}, whose computing takes {:.0f}% longer than the others'.",
                         name_ranks(job, ranks), 100 * worst)}};
  }
  return {};
}

}  // namespace

std::vector<Finding> find_stragglers(const Job& job) {
  if (std::ranges::all_of(job.ranks, [](const Rank& rank) { return rank.waiting.empty(); }))
    return stragglers_by(job, lateness_in_flows);
  std::vector<Finding> found;
  // If the collectives overlap the next step, a rank that is out of step with the others holds none of them up.
  if (job.unawaited_part() <= kMostUnawaited) found = stragglers_by(job, lateness_in_groups);
  return found.empty() && job.has_both_backends() ? stragglers_by(job, lateness_in_flows) : found;
}

}  // namespace taketurns::status
