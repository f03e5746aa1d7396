#include "trial/figures.h"

#include <algorithm>
#include <numeric>

#include "status/cluster.h"

namespace taketurns::trial {
namespace {

double mean_of(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

/// The indices of the bursts that count. The last is left out, since it may have met no other job.
std::vector<size_t> steady_bursts(const std::vector<Burst>& job, const Run& run) {
  std::vector<size_t> steady;
  for (size_t index = 0; index + 1 < job.size(); ++index) {
    if (job[index].ended >= run.length / 3) steady.push_back(index);
  }
  return steady.empty() ? std::vector{job.size() - 1} : steady;
}

/// Returns the mean of the jobs' means.
double mean_over_jobs(const Run& run, const auto& value_of) {
  std::vector<double> means;
  for (const std::vector<Burst>& job : run.jobs) {
    std::vector<double> values;
    for (const size_t index : steady_bursts(job, run)) values.push_back(value_of(job, index));
    means.push_back(mean_of(values));
  }
  return mean_of(means);
}

bool counts(size_t round, const std::vector<Round>& rounds, const Scores& scores) {
  return !scores.spoiled.contains(round) || scores.spoiled.size() == rounds.size();
}

double mean_burst_in(const std::vector<Round>& rounds, Run Round::*kind, const Scores& scores) {
  std::vector<double> means;
  for (size_t round = 0; round < rounds.size(); ++round) {
    if (counts(round, rounds, scores)) means.push_back(mean_burst(rounds[round].*kind));
  }
  return mean_of(means);
}

void add_usage(const Run& run, std::vector<Usage>& sums) {
  for (size_t host = 0; host < run.hosts.size(); ++host) {
    if (host == sums.size()) sums.push_back({run.hosts[host].cores, run.hosts[host].quota});
    for (const auto& [name, time] : kTimesOfUsage) sums[host].*time += run.hosts[host].*time;
  }
}

Figures figures_of(const std::vector<Round>& rounds, const Scores& scores, double compute) {
  Figures figures{.alone = mean_burst_in(rounds, &Round::alone, scores),
                  .shared = mean_burst_in(rounds, &Round::shared, scores)};
  std::vector<double> slowdowns;
  for (const Round& round : rounds) {
    const bool is_counted = counts(figures.rounds.size(), rounds, scores);
    figures.rounds.push_back(mean_over_jobs(round.shared, [&](const std::vector<Burst>& job, size_t index) {
      const double iteration = index > 0 ? job[index].ended - job[index - 1].ended : compute + job[index].time;
      if (is_counted) slowdowns.push_back(iteration / scores.ideal_iteration);
      return iteration / scores.ideal_iteration;
    }));
    if (is_counted) figures.counted.push_back(figures.rounds.back());
    for (const std::vector<Burst>& job : round.shared.jobs) {
      for (const Burst& burst : job) {
        ++figures.bursts;
        figures.late += burst.time > scores.bound ? 1 : 0;
        figures.longest = std::max(figures.longest, burst.time);
      }
    }
    add_usage(round.shared, figures.hosts);
  }
  figures.slowdown = status::median(figures.counted);
  std::ranges::sort(slowdowns, std::greater());
  figures.slowest = slowdowns[(slowdowns.size() - 1) / 100];
  return figures;
}

}  // namespace

Scores score(const Record& record) {
  Scores scores{.spoiled = find_spoiled_rounds(record)};
  double solo = to_seconds(kForever);
  for (const std::vector<Round>& rounds : record.rounds)
    solo = std::min(solo, mean_burst_in(rounds, &Round::alone, scores));
  const double compute = to_seconds(record.plan.compute);
  scores.ideal_iteration = compute + solo;
  scores.bound = 1.5 * record.plan.jobs * solo + to_seconds(record.queue_budget);
  for (const std::vector<Round>& rounds : record.rounds)
    scores.contenders.push_back(figures_of(rounds, scores, compute));
  return scores;
}

double mean_burst(const Run& run) {
  return mean_over_jobs(run, [](const std::vector<Burst>& job, size_t index) { return job[index].time; });
}

double usual_burst(const Run& run) {
  std::vector<double> times;
  for (const std::vector<Burst>& job : run.jobs) {
    for (const size_t index : steady_bursts(job, run)) times.push_back(job[index].time);
  }
  return status::median(times);
}

double sending_time(const Run& run) {
  std::vector<Burst> all;
  for (const std::vector<Burst>& job : run.jobs) all.insert(all.end(), job.begin(), job.end());
  std::ranges::sort(all, {}, &Burst::began);
  double time = 0;
  double counted_to = 0;
  for (const Burst& burst : all) {
    time += std::max(0.0, burst.ended - std::max(burst.began, counted_to));
    counted_to = std::max(counted_to, burst.ended);
  }
  return time;
}

}  // namespace taketurns::trial
