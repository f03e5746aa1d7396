#include "status/meetings.h"

#include <map>
#include <set>

#include "status/lost_time.h"
#include "status/relation.h"

namespace taketurns::status {
namespace {

constexpr double kPeriodsShown = 4;
constexpr int kMomentsOfADrawing = 256;
// Every pair of sending jobs is compared, so one user's flood of files could otherwise hold up everybody's report.
constexpr int kMaxJobsOfAUser = 256;
// A pair is compared by all its samples, or by fewer in a folder with very many jobs.
constexpr size_t kComparedInAll = 10'000'000;
constexpr size_t kComparedAtLeast = 300;

/// Also true if the other's files do not reach back far enough to tell.
bool send_together(const History& job, const History& other) {
  constexpr int kMoments = 64;
  const std::vector<double> times = job.all.moments(job.known_until - kJudged, job.known_until, kMoments);
  const auto may_send = [&](double time) { return time < other.known_from || other.all.sends(time); };
  return std::ranges::count_if(times, may_send) > kMoments / 10;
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
    senders += all[job].history.all.between(meeting.from, meeting.to).busy > 0 ? 1 : 0;
    meeting.overlap +=
        overlap_of(all, all[job], all[job].history.all.moments(meeting.from, meeting.to, kMomentsOfADrawing));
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
  const size_t most = std::max(kComparedAtLeast, kComparedInAll / (senders.size() * senders.size() + 1));
  std::map<Relation, std::set<std::pair<size_t, size_t>>> pairs;
  for (const auto& [a, one] : senders) {
    for (const auto& [b, other] : senders) {
      if (b < a) pairs[relate(one, other, most)].insert({{a, b}, {b, a}});
    }
  }
  // Two jobs can be slow at the same times because each meets others. So a common queue counts first.
  auto& met = pairs[Relation::one_queue];
  const auto& apart = pairs[Relation::apart];
  for (const auto& [a, b] : met) all[a].meets_others = true;
  for (const auto& [a, b] : pairs[Relation::slow_together]) {
    if (!all[a].meets_others || !all[b].meets_others) met.emplace(a, b);
  }
  for (const auto& [a, one] : senders) {
    all[a].may_be_slowed = std::ranges::any_of(senders, [&, a = a](const auto& other) {
      return other.first != a && !apart.contains({a, other.first}) &&
             send_together(all[a].history, other.second.history);
    });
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
      measure(all, all[job], senders.at(job).pace.all);
    }
    judge(all, meeting);
    if (meeting.jobs.size() > 1) sharing.meetings.push_back(meeting);
    if (meeting.jobs.size() == 1) sharing.others.jobs.push_back(meeting.jobs.front());
  }
  judge(all, sharing.others);
  return sharing;
}

}  // namespace taketurns::status
