// Records of three jobs that compute for 0.3 s, and take 0.1 s to sum alone.
#pragma once

#include <functional>

#include "trial/verdict.h"

namespace taketurns::trial {

inline constexpr double kCompute = 0.3;
inline constexpr double kSolo = 0.1;
inline constexpr double kLength = 24;

inline std::vector<Burst> job_with(const std::function<double(double began)>& time_at, double began = 0) {
  std::vector<Burst> job;
  for (; job.empty() || job.back().began < kLength; began = job.back().ended + kCompute)
    job.push_back({began, began + time_at(began), time_at(began)});
  return job;
}

/// The jobs start a third of an iteration apart.
inline Run run_with(int jobs, double burst) {
  const Usage idle{.cores = 4, .quota = 4, .elapsed = kLength, .user = 1, .busy = 1};
  Run run{.length = kLength, .hosts = {idle, idle}};
  for (int job = 0; job < jobs; ++job)
    run.jobs.push_back(job_with([=](double) { return burst; }, job * (kCompute + burst) / 3));
  return run;
}

/// Takes each contender's slowdown in each round.
inline Record record_with(const std::vector<std::vector<double>>& slowdowns) {
  Record record{.hosts = {"gpu1", "gpu2"},
                .queue_budget = from_seconds(0.01),
                .plan = {3, Bytes(1'000'000), from_seconds(kCompute), static_cast<int>(slowdowns.front().size())},
                .contenders = {{"taketurns", Policy::taketurns}, {"tcp-cubic"}, {"tcp-bbr"}}};
  record.contenders.resize(slowdowns.size());
  for (const std::vector<double>& contender : slowdowns) {
    std::vector<Round>& rounds = record.rounds.emplace_back();
    for (const double slowdown : contender)
      rounds.push_back({run_with(1, kSolo), run_with(3, slowdown * (kCompute + kSolo) - kCompute)});
  }
  return record;
}

inline Verdict verdict_on(const Record& record) { return judge(record, score(record)); }

}  // namespace taketurns::trial
