#include "status/meetings.h"

#include <map>
#include <numeric>
#include <set>

namespace taketurns::status {
namespace {

// Lost time is that of the last so many seconds, or bursts if those take longer. Evidence may be twice as old.
constexpr double kJudged = 30;
constexpr double kLately = 8;
constexpr size_t kMinBursts = 3;
constexpr double kPeriodsShown = 4;
constexpr int kMomentsOfABurst = 32;
// A burst takes so many round trips more than its bytes need: one to be answered, and some to open or to close a call.
constexpr double kTripsOfABurst = 1.5;
// Every pair of sending jobs is compared, so one user's flood of files could otherwise hold up everybody's report.
constexpr int kMaxJobsOfAUser = 256;
constexpr double kMaxSamples = 1000;
constexpr size_t kMaxCompared = 300;

struct Sample {
  double from;
  double to;
  double rate;
  double queue;  // In whole microseconds, so that rounding errors make no pattern.
};

/// Nothing at the ends of a burst, which are slow even alone.
std::optional<Sample> sample_of(const History& job, double from, double to) {
  const double before = from - 2 * job.round_trip, after = to + job.round_trip / 2;
  if (after - before - job.between(before, after).busy >= (to - from) / 2) return std::nullopt;
  const Sent sent = job.between(from, to);
  return Sample{from, to, sent.bytes / sent.busy, std::round(sent.queue / sent.busy * 1e6)};
}

/// Spearman's, which a stall of one host does not sway.
double correlation(const std::vector<double>& one, const std::vector<double>& other) {
  const auto ranks_of = [](std::vector<double> values) {
    std::vector<double> sorted = values;
    std::ranges::sort(sorted);
    for (double& value : values) {
      const auto below = std::ranges::lower_bound(sorted, value) - sorted.begin();
      value = static_cast<double>(below - (sorted.end() - std::ranges::upper_bound(sorted, value)));
    }
    return values;
  };
  const std::vector<double> x = ranks_of(one), y = ranks_of(other);
  const auto dot = [](const auto& a, const auto& b) { return std::inner_product(a.begin(), a.end(), b.begin(), 0.0); };
  return dot(x, y) / (std::sqrt(dot(x, x) * dot(y, y)) + 1);
}

enum class Relation : uint8_t { unknown, one_queue, slow_together, apart };

struct Sender {
  explicit Sender(const History& own) : history(own), length(std::max({own.grain, own.round_trip, 1e-3})) {
    const double to = own.known_until, from = to - 2 * kJudged;
    const auto count = static_cast<int>(std::min(own.between(from, to).busy / length, kMaxSamples));
    for (const double time : own.moments(from, to, count)) {
      if (const auto sample = sample_of(own, time - length / 2, time + length / 2)) samples.push_back(*sample);
    }
    for (const Sample& sample : samples) rate += sample.rate / static_cast<double>(samples.size());
  }

  const History& history;
  double length;  // Of a sample. It is at least a round trip, in which a flow reacts only once.
  std::vector<Sample> samples;
  double rate = 0;  // Their mean.
};

/// The thresholds are from journal/status.md. `a` has the longer samples.
Relation relate(const Sender& a, const Sender& b) {
  constexpr double kDeviations = 5;
  std::vector<double> a_queues, b_queues;
  double speeds = 0, tried = 0;
  for (auto own = a.samples.rbegin(); own != a.samples.rend() && a_queues.size() < kMaxCompared; ++own, ++tried) {
    const std::optional<Sample> other = sample_of(b.history, own->from, own->to);
    if (!other) continue;
    a_queues.push_back(own->queue);
    b_queues.push_back(other->queue);
    speeds += own->rate / a.rate * other->rate / b.rate;
  }
  const auto count = static_cast<double>(a_queues.size());
  if (count < 6) return Relation::unknown;
  // The queues of separate links can have the same trends, but not the same steps. There, `speeds` averages 1.
  double likeness = correlation(a_queues, b_queues) / 2;
  for (std::vector<double>* queues : {&a_queues, &b_queues}) {
    std::adjacent_difference(queues->begin(), queues->end(), queues->begin());
    queues->front() = 0;
  }
  likeness += correlation(a_queues, b_queues) / 2;
  speeds /= count;
  if (likeness > 0.5 && std::atanh(likeness) * std::sqrt(count - 3) > kDeviations) return Relation::one_queue;
  if (speeds < 0.7 && (1 - speeds) * std::sqrt(count) > kDeviations) return Relation::slow_together;
  // Behind a policer there is no queue, and jobs that always send together have no faster times to compare with.
  return count >= 30 && likeness < 0.3 && speeds > 0.85 && count < 0.9 * tried ? Relation::apart : Relation::unknown;
}

double overlap_of(const std::vector<Traffic>& all, const Traffic& job, double from, double to, int count) {
  const auto is_shared = [&](double time) {
    return std::ranges::any_of(job.rivals, [&](size_t rival) { return all[rival].history.sends(time); });
  };
  return static_cast<double>(std::ranges::count_if(job.history.moments(from, to, count), is_shared)) / count;
}

/// It is what the job and its rivals get together at a good moment. They may cross other links too, so the job's own
/// best limits it, if that has often had the link to itself.
double path_rate_of(const std::vector<Traffic>& all, const Traffic& job, const std::vector<Sample>& samples) {
  std::vector<double> joint_rates;
  double best = 0;
  size_t alone = 0;
  for (const auto& [from, to, rate, queue] : samples) {
    double others = 0;
    for (const size_t rival : job.rivals) others += all[rival].history.between(from, to).bytes / (to - from);
    best = std::max(best, rate);
    joint_rates.push_back(rate + (job.meets_others ? others : 0));
    alone += others > 0 ? 0 : 1;
  }
  if (samples.empty()) return 0;
  return std::min(quantile(joint_rates, 2.0 / 3), alone > samples.size() / 5 ? best : HUGE_VAL);
}

void measure(const std::vector<Traffic>& all, Traffic& job, const std::vector<Sample>& samples) {
  // Only the time that the files of its running rivals cover can be judged.
  std::span<const double> cuts = job.history.cuts;
  for (const size_t rival : job.rivals) {
    const History& other = all[rival].history;
    if (other.known_until < job.history.known_until - kStaleAfter) continue;
    while (cuts.size() > 2 && cuts.back() > other.known_until) cuts = cuts.first(cuts.size() - 1);
    while (cuts.size() > 2 && cuts.front() < other.known_from) cuts = cuts.subspan(1);
  }
  const double trips = job.history.is_periodic ? kTripsOfABurst * job.history.round_trip : 0;
  std::vector<std::pair<double, double>> lone_rates;
  std::vector<std::pair<Sent, bool>> shared;  // And whether each is one of the latest.
  double bursts = 0, busy = 0, bytes = 0, lone_bytes = 0, lately = 0;
  for (size_t end = cuts.size() - 1; end > 0; --end) {
    const Sent burst = job.history.between(cuts[end - 1], cuts[end]);
    const bool is_alone = overlap_of(all, job, cuts[end - 1], cuts[end], kMomentsOfABurst) < 0.1;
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
  // A lone burst that follows a collision can still be slow from it, so the better ones count.
  const bool has_lone_bursts = shared.empty() || lone_bytes > (kMinBursts - 0.5) * bytes / bursts;
  job.path_rate =
      std::max(has_lone_bursts ? weighted_quantile(lone_rates, 0.75) : path_rate_of(all, job, samples), bytes / busy);
  // A job that has shown no pauses may only be in its first bursts.
  const bool is_settled = job.history.is_periodic ? bursts >= kMinBursts : busy > std::max(kLately, 0.9 * job.judged);
  job.knows_loss = is_settled || job.rivals.empty();
  for (const auto& [burst, is_latest] : shared) {
    const double lost = (burst.busy - trips - burst.bytes / job.path_rate) * (1 - burst.overlapped / burst.busy);
    job.lost_part += lost / job.judged;
    job.lately_lost_part += is_latest ? lost / lately : 0;
  }
  for (double* part : {&job.lost_part, &job.lately_lost_part}) *part = job.knows_loss ? std::max(*part, 0.0) : 0;
  job.sending_part = busy / job.judged;
  job.period = job.judged / bursts;
  job.burst_bytes = bytes * job.history.senders / bursts;
}

/// Leaves out the jobs whose files have stopped before the others'.
void judge(const std::vector<Traffic>& all, Meeting& meeting) {
  const auto end_of = [&](size_t job) { return all[job].history.known_until; };
  std::erase_if(meeting.jobs, [&](size_t job) { return all[job].period == 0; });
  if (meeting.jobs.empty()) return;
  const double newest = end_of(std::ranges::max(meeting.jobs, {}, end_of));
  std::erase_if(meeting.jobs, [&](size_t job) { return end_of(job) < newest - kStaleAfter; });
  meeting.from = meeting.to = end_of(std::ranges::min(meeting.jobs, {}, end_of));
  for (const size_t job : meeting.jobs)
    meeting.from = std::min(meeting.from, meeting.to - kPeriodsShown * all[job].period);
  double senders = 0;
  for (const size_t job : meeting.jobs) {
    senders += all[job].history.between(meeting.from, meeting.to).busy > 0 ? 1 : 0;
    meeting.overlap += overlap_of(all, all[job], meeting.from, meeting.to, 8 * kMomentsOfABurst);
  }
  meeting.overlap /= std::max(senders, 1.0);
}

}  // namespace

Sharing find_meetings(const std::vector<Job>& jobs) {
  Sharing sharing{.traffic = std::vector<Traffic>(jobs.size())};
  std::vector<Traffic>& all = sharing.traffic;
  std::map<size_t, Sender> senders;
  std::map<uint32_t, int> counts;  // By user.
  for (size_t job = 0; job < jobs.size(); ++job) {
    int& count = counts[jobs[job].user()];
    if (count < kMaxJobsOfAUser) all[job].history = History(jobs[job]);
    if (!all[job].history.cuts.empty()) count += senders.try_emplace(job, all[job].history).second ? 1 : 0;
  }
  std::map<Relation, std::set<std::pair<size_t, size_t>>> pairs;
  for (const auto& [a, one] : senders) {
    for (const auto& [b, other] : senders) {
      if (b < a) pairs[one.length > other.length ? relate(one, other) : relate(other, one)].insert({{a, b}, {b, a}});
    }
  }
  // Two jobs can be slow at the same times because each meets others. So a common queue counts first.
  auto& met = pairs[Relation::one_queue];
  const auto& apart = pairs[Relation::apart];
  for (const auto& [a, b] : met) all[a].meets_others = true;
  for (const auto& [a, b] : pairs[Relation::slow_together]) {
    if (!all[a].meets_others || !all[b].meets_others) met.emplace(a, b);
  }
  Partition links(jobs.size());
  for (const auto& [a, b] : met) {
    links.join(a, b);
    all[a].meets_others = true;
  }
  std::map<size_t, std::vector<size_t>> by_link;
  for (const auto& [job, sender] : senders) by_link[links.root(job)].push_back(job);
  // A job that is not known to meet any may belong to a set from which nothing shows it to be apart.
  std::vector<Meeting> meetings;
  for (const auto& [link, set] : by_link) {
    const auto open = std::ranges::find_if(meetings, [&, &set = set](const Meeting& meeting) {
      const auto are_apart = [&](size_t a, size_t b) { return apart.contains({a, b}); };
      const auto is_placed = [&](size_t job) { return all[job].meets_others; };
      return (set.size() == 1 || std::ranges::none_of(meeting.jobs, is_placed)) &&
             std::ranges::find_first_of(meeting.jobs, set, are_apart) == meeting.jobs.end();
    });
    Meeting& meeting = open != meetings.end() ? *open : meetings.emplace_back();
    meeting.is_certain = meeting.jobs.empty();
    meeting.jobs.insert(meeting.jobs.end(), set.begin(), set.end());
  }
  for (Meeting& meeting : meetings) {
    std::ranges::sort(meeting.jobs);
    for (const size_t job : meeting.jobs) {
      std::ranges::copy_if(meeting.jobs, std::back_inserter(all[job].rivals), [&](size_t other) {
        return other != job && !apart.contains({job, other});
      });
      measure(all, all[job], senders.at(job).samples);
    }
    judge(all, meeting);
    if (meeting.jobs.size() > 1) sharing.meetings.push_back(meeting);
    if (meeting.jobs.size() == 1) sharing.others.jobs.push_back(meeting.jobs.front());
  }
  judge(all, sharing.others);
  return sharing;
}

}  // namespace taketurns::status
