#include "status/lost_time.h"

#include <numeric>

namespace taketurns::status {
namespace {

constexpr double kLately = 8;
constexpr size_t kMinBursts = 3;
constexpr int kMomentsOfABurst = 32;
// A burst takes so many round trips more than its bytes need: one to be answered, and some to open or to close a call.
constexpr double kTripsOfABurst = 1.5;
// The last of a few ranks is about this many standard deviations late.
constexpr double kWaitInJitters = 1.5;
// The middle of a range that is no wider stands for it. Either end may be off by the second part of the time.
constexpr double kNarrowRange = 0.06;
constexpr double kErrorOfRange = 0.025;

/// What a byte of the rival's counts for in the job's rate, if all the slowest flows of both share the link.
double weight_of(const Traffic& rival, const Traffic& job) {
  return rival.history.pace_setters * rival.history.slow_part / job.history.pace_setters;
}

/// The same if the job's faster flows keep step with those. Also, where all of a wide job's ranks are equally busy, the
/// files do not show how many of them cross the link. It may then have as many flows of one job as of the other.
double other_weight_of(const Traffic& rival, const Traffic& job) {
  const auto is_counted = [](const History& each) { return each.has_waiting_senders || each.pace_setters <= 2; };
  const bool are_counted = is_counted(rival.history) && is_counted(job.history);
  return (are_counted ? weight_of(rival, job) : rival.history.slow_part) / job.history.slow_part;
}

/// A burst's rate is the mean of its moments', but the median is not held down by a host's stall.
Range usual_of(const std::vector<double>& rates) {
  const double one = mean(rates), other = median(rates);
  return {std::min(one, other), std::max(one, other)};
}

/// A rival's spans blur the edges of a short burst, but one that never pauses shows the link's rate in all its time.
std::optional<double> rate_beside_steady_rival(const std::vector<Traffic>& all, const Traffic& job) {
  constexpr double kSteady = 0.95, kSpansOfASharpBurst = 8;
  const double to = job.judged_until, from = to - std::min(job.judged, kLately);
  double bytes = job.history.pace.between(from, to).bytes;
  bool is_blurred = false;
  for (const size_t index : job.rivals) {
    const Traffic& rival = all[index];
    const Sent sent = rival.history.pace.between(from, to);
    bytes += sent.bytes * weight_of(rival, job);
    is_blurred |=
        sent.busy > kSteady * (to - from) && kSpansOfASharpBurst * rival.history.grain > job.sending_part * job.period;
  }
  return is_blurred ? std::optional(bytes / (to - from)) : std::nullopt;
}

/// The rate that a job which is never alone would get alone. It is what the job and its rivals get together. They may
/// cross other links too, so the job's own best limits it, if that has often had the link to itself.
Range joint_rate(const std::vector<Traffic>& all, const Traffic& job, std::vector<Sample> samples,
                 std::span<const double> cuts) {
  std::erase_if(samples, [&](const Sample& each) { return each.from < cuts.front() || each.to > cuts.back(); });
  if (samples.empty()) return {};
  std::vector<double> own_rates, joint_rates, other_joint_rates;
  size_t alone = 0;
  for (const auto& [from, to, rate, queue] : samples) {
    double others = 0, or_else = 0;
    for (const size_t rival : job.rivals) {
      const double other = all[rival].history.pace.between(from, to).bytes / (to - from);
      others += other * weight_of(all[rival], job);
      or_else += other * other_weight_of(all[rival], job);
    }
    own_rates.push_back(rate);
    joint_rates.push_back(rate + others);
    other_joint_rates.push_back(rate + or_else);
    alone += others > 0 ? 0 : 1;
  }
  const Range one = usual_of(joint_rates), other = usual_of(other_joint_rates);
  Range rate{std::min({one.least, other.least, rate_beside_steady_rival(all, job).value_or(HUGE_VAL)}),
             std::max(one.most, other.most)};
  if (!job.meets_others) rate.least = std::min(rate.least, usual_of(own_rates).least);
  const double best = alone > samples.size() / 5 ? std::ranges::max(own_rates) : HUGE_VAL;
  return {std::min(rate.least, best), std::min(rate.most, best)};
}

/// The seconds by which the rivals have put off the end of a burst, or else the end of the computing that it overlaps.
Range delay_of(const Sent& burst, const History& job, const Range& rate, double trips) {
  const double shortest = trips + burst.bytes / rate.most;
  double longest = trips + burst.bytes / rate.least;
  // Even alone, its flows stand still until the last rank has made its call.
  if (job.senders > 1) longest += kWaitInJitters * job.jitter;
  // Alone, a rank that now waits for the slowest might be the slowest itself.
  if (job.is_periodic) longest = std::max(longest, job.runner_up * burst.busy);
  if (job.overlaps_unseen) return {0, burst.busy - shortest};
  if (burst.overlapped <= 0) return {burst.busy - longest, burst.busy - shortest};
  // The last call comes when the computing ends, so even a lone job waits for that one.
  const double exposed = burst.busy - burst.overlapped;
  return {std::min(burst.busy - longest, std::max(0.0, exposed - longest / job.calls_in_a_burst)),
          std::min(burst.busy - shortest, exposed)};
}

/// Only the time that the files of its running rivals cover can be judged.
std::span<const double> cuts_to_judge(const std::vector<Traffic>& all, const Traffic& job) {
  std::span<const double> cuts = job.history.cuts;
  for (const size_t rival : job.rivals) {
    const History& other = all[rival].history;
    if (other.known_until < job.history.known_until - kStaleAfter) continue;
    while (cuts.size() > 2 && cuts.back() > other.known_until) cuts = cuts.first(cuts.size() - 1);
    while (cuts.size() > 2 && cuts.front() < other.known_from) cuts = cuts.subspan(1);
  }
  return cuts;
}

/// Takes the sums of the bursts' delays over their times.
void state_loss(Traffic& job, const Range& whole, const Range& lately) {
  const auto is_narrow = [](const Range& range) { return range.most - std::max(range.least, 0.0) <= kNarrowRange; };
  job.knows_loss = is_narrow(whole) && is_narrow(lately);
  const auto state = [&job](const Range& range, double& part, Range& bounds) {
    part = std::max(0.0, job.knows_loss ? std::midpoint(range.least, range.most) : range.least);
    bounds = {std::max(0.0, range.least - kErrorOfRange), std::clamp(range.most + kErrorOfRange, 0.0, 1.0)};
  };
  state(whole, job.lost_part, job.lost_range);
  state(lately, job.lately_lost_part, job.lately_lost_range);
}

}  // namespace

double overlap_of(const std::vector<Traffic>& all, const Traffic& job, const std::vector<double>& times) {
  const auto is_shared = [&](double time) {
    return std::ranges::any_of(job.rivals, [&](size_t rival) { return all[rival].history.all.sends(time); });
  };
  return static_cast<double>(std::ranges::count_if(times, is_shared)) / std::max<double>(1, std::ssize(times));
}

void measure(const std::vector<Traffic>& all, Traffic& job, const std::vector<Sample>& samples) {
  const std::span<const double> cuts = cuts_to_judge(all, job);
  const Sending& pace = job.history.pace;
  const double trips = job.history.is_periodic ? kTripsOfABurst * job.history.round_trip : 0;
  std::vector<std::pair<double, double>> lone_rates;
  std::vector<std::pair<Sent, bool>> shared;  // And whether each is one of the latest.
  double bursts = 0, busy = 0, bytes = 0, lone_bytes = 0, lately = 0;
  for (size_t end = cuts.size() - 1; end > 0; --end) {
    const Sent burst = pace.between(cuts[end - 1], cuts[end]);
    const bool is_alone = overlap_of(all, job, pace.moments(cuts[end - 1], cuts[end], kMomentsOfABurst)) < 0.1;
    if (is_alone && burst.bytes > 0) {
      lone_rates.emplace_back(burst.bytes / std::max(burst.busy - trips, burst.busy / 4), burst.bytes);
      lone_bytes += burst.bytes;
    }
    if (job.judged >= kJudged && bursts >= kMinBursts) continue;
    const bool is_latest = job.judged < kLately || bursts < kMinBursts;
    if (!is_alone) shared.emplace_back(burst, is_latest);
    job.judged = cuts.back() - cuts[end - 1];
    if (is_latest) lately = job.judged;
    bytes += burst.bytes;
    busy += burst.busy;
    ++bursts;
  }
  if (bytes <= 0) return;
  job.judged_until = cuts.back();
  job.sending_part = busy / job.judged;
  job.period = job.judged / bursts;
  job.burst_bytes = bytes * job.history.senders / bursts;

  // A lone burst that follows a collision can still be slow from it, so the better ones count.
  const bool has_lone_bursts = shared.empty() || lone_bytes > (kMinBursts - 0.5) * bytes / bursts;
  Range rate = has_lone_bursts ? Range{weighted_quantile(lone_rates, 0.5), weighted_quantile(lone_rates, 0.75)}
                               : joint_rate(all, job, samples, cuts);
  rate = {std::max(rate.least, bytes / busy), std::max(rate.most, bytes / busy)};
  job.path_rate = job.meets_others || has_lone_bursts ? std::midpoint(rate.least, rate.most) : rate.least;

  // A job that has shown no pauses may only be in its first bursts.
  job.is_settled = job.rivals.empty() ||
                   (job.history.is_periodic ? bursts >= kMinBursts : busy > std::max(kLately, 0.9 * job.judged));
  if (!job.is_settled) return;
  Range whole, latest;
  for (const auto& [burst, is_latest] : shared) {
    const Range delay = delay_of(burst, job.history, rate, trips);
    whole = {whole.least + delay.least / job.judged, whole.most + delay.most / job.judged};
    if (is_latest) latest = {latest.least + delay.least / lately, latest.most + delay.most / lately};
  }
  state_loss(job, whole, latest);
}

}  // namespace taketurns::status
