#include "audit/figures.h"

#include <fmt/core.h>

#include <algorithm>

#include "audit/doubts.h"
#include "audit/fair_share.h"
#include "audit/record_faults.h"

namespace taketurns {
namespace {

constexpr size_t kFaultsListed = 10;
constexpr Duration kReopeningTime = std::chrono::milliseconds(500);

/// A hand-over after this was held back, and the delay counts against the burst. All workers share one draw of the
/// jitter, so the first hand-over shows when the compute was over.
Duration due_time(const Scenario& scenario, const Burst& burst, Duration first_start) {
  const Job& job = scenario.jobs[burst.job];
  const Duration compute = job.steps[burst.step].compute + 6 * job.jitter;
  const Duration drift = drift_over(scenario, compute);
  return std::min(burst.compute_start + compute + drift, first_start + 2 * drift) + 6 * job.skew + 2 * scenario.buffer;
}

/// Whether the job's previous iteration saw a worker start while the job was cut off. The lab's barrier must then
/// still reopen its streams after the repair, which the data need not wait for.
bool follows_a_start_in_a_cut(const Evidence& evidence, size_t row) {
  const Burst& burst = evidence.record[row];
  if (row == 0 || evidence.record[row - 1].job != burst.job) return false;
  const std::vector<Outage>& outages = evidence.outages[burst.job];
  return std::ranges::any_of(outages, [&](const Outage& kill) {
    const auto holds_the_start = [&](const Outage& cut) {
      return cut.cuts_off && cut.event->at <= kill.until && kill.until < cut.until &&
             cut.overlaps(evidence.record[row - 1]);
    };
    return !kill.event->workers.empty() && kill.event->action != Action::pause &&
           std::ranges::any_of(outages, holds_the_start);
  });
}

bool is_excused_only_by_loss(const Evidence& evidence, const Burst& burst) {
  return evidence.of(burst).is_excused && std::ranges::none_of(evidence.outages[burst.job], [&](const Outage& outage) {
           return outage.overlaps(burst) && stops_every_packet(*outage.event);
         });
}

std::vector<BurstFigures> measure_bursts(const Evidence& evidence, std::span<const Duration> equal_share) {
  const Scenario& scenario = evidence.scenario;
  const std::vector<Duration> fair_ends = fair_share_ends(evidence, equal_share);
  std::vector<BurstFigures> figures;
  for (size_t row = 0; row < evidence.record.size(); ++row) {
    const Burst& burst = evidence.record[row];
    const Duration first_start = evidence.bursts[row].first_start;
    const Duration grace = follows_a_start_in_a_cut(evidence, row) ? kReopeningTime : Duration();
    const Duration start = std::min(burst.start, due_time(scenario, burst, first_start) + grace);
    const Duration head_start = std::max(start - first_start, Duration());
    BurstFigures& measured =
        figures.emplace_back(BurstFigures{.excused = evidence.bursts[row].is_excused,
                                          .slowdown = slowdown_of(scenario.jobs[burst.job], {&burst, 1}),
                                          .took = burst.end - start - scenario.buffer,
                                          .head_start = head_start,
                                          .equal_share = equal_share[row],
                                          .replay = head_start + fair_ends[row] - burst.start});
    measured.is_excused_by_loss = is_excused_only_by_loss(evidence, burst);
    // A link's delay also holds back the barrier before the burst, even if it has ended by the burst's start.
    const Duration held_back = burst.start - start;
    const auto is_late_by_barrier = [&] {
      return measured.took - held_back <= kShareBound * equal_share[row] &&
             held_back <= route_delay_between(scenario, scenario.jobs[burst.job], burst.compute_start, burst.start);
    };
    measured.has_unreachable_bound =
        measured.breaks_bound() && (is_late_by_barrier() || is_out_of_reach(evidence, burst, equal_share[row]));
  }
  return figures;
}

/// The first ratio always replaces the initial zero, since ratios are negative for bursts shorter than a buffer time.
void keep_worst(double& worst, double ratio, size_t before) { worst = before == 0 ? ratio : std::max(worst, ratio); }

void count(const Job& job, const Burst& burst, const BurstFigures& figures, Bounds& bounds) {
  if (figures.excused) {
    ++bounds.excused;
    return;
  }
  bounds.failed_without_cause += !burst.ok;
  if (job.is_guest()) {
    keep_worst(bounds.own_policy_worst_over_equal_share, figures.over_equal_share(), bounds.with_own_policy++);
    return;
  }
  keep_worst(bounds.worst_over_equal_share, figures.over_equal_share(), bounds.judged);
  keep_worst(bounds.worst_over_replay, figures.over_replay(), bounds.judged);
  ++bounds.judged;
  bounds.over_equal_share_bound += figures.breaks_bound();
  bounds.over_replay_bound += figures.is_late();
}

WholeRun measure_whole_run(const Evidence& evidence) {
  const Scenario& scenario = evidence.scenario;
  const Record& record = evidence.record;
  WholeRun whole_run{.jobs = std::vector<WorkerTime>(scenario.jobs.size())};
  for (size_t row = 0; row < record.size(); ++row) {
    const Burst& burst = record[row];
    const bool is_warm = row >= kWarmUpIterations && record[row - kWarmUpIterations].job == burst.job;
    if (!is_warm || evidence.bursts[row].is_excused) continue;
    const Job& job = scenario.jobs[burst.job];
    for (WorkerTime* sum : {&whole_run.all, &whole_run.jobs[burst.job]}) {
      sum->taken_seconds += job.worker_count * to_seconds(burst.end - burst.compute_start);
      sum->alone_seconds += job.worker_count * to_seconds(job.steps[burst.step].compute + job.steps[burst.step].solo);
    }
  }
  return whole_run;
}

void add_absences(const Run& run, Figures& figures) {
  for (size_t row = 0; row < run.bursts.size(); ++row) {
    const Burst& burst = run.bursts[row];
    const Job& job = run.scenario.jobs[burst.job];
    BurstFigures& judged = figures.bursts[row];
    const bool was_held_back = judged.took + run.scenario.buffer > burst.end - burst.start;
    const Duration from = was_held_back ? burst.compute_start : burst.start - judged.head_start;
    judged.absence = longest_absence(run, job, from, burst.end);
    figures.bounds.over_bound_within_absence += !judged.excused && !job.is_guest() && judged.absence_covers_breach();
  }
}

Scenario played_until(Scenario scenario, Duration stop) {
  scenario.duration = std::min(scenario.duration, stop);
  for (Job& job : scenario.jobs) job.stop = std::min(job.stop, stop);
  return scenario;
}

}  // namespace

std::optional<double> WholeRun::worst_job_slowdown() const {
  std::optional<double> worst;
  for (const WorkerTime& job : jobs) worst = std::max(worst, job.slowdown());
  return worst;
}

WholeRun compute_whole_run(const Scenario& scenario, const Record& record) {
  return measure_whole_run(Evidence(scenario, record, {}, Bypass::present));
}

std::string describe_slowdown(const std::optional<SteadyState>& steady_state) {
  if (!steady_state) return "No steady state: no job has ten iterations after the last change.";
  return fmt::format("Slowdown {:.3f} (99th percentile {:.3f}, worst job {:.3f})", steady_state->slowdown,
                     steady_state->p99_slowdown, steady_state->worst_job_slowdown);
}

std::string describe(const WholeRun& whole_run) {
  const std::optional<double> slowdown = whole_run.all.slowdown();
  if (!slowdown) return "No whole-run slowdown: no job has an unexcused iteration after its fifth.";
  return fmt::format("Whole-run slowdown {:.3f} (worst job {:.3f})", *slowdown,
                     whole_run.worst_job_slowdown().value_or(0));
}

std::string describe_left_out(const Scenario& scenario, const Figures& figures) {
  constexpr size_t kMaxNamed = 6;
  std::vector<const Job*> jobs;
  size_t workers = 0;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    if (figures.is_in_steady_state(id)) continue;
    jobs.push_back(&scenario.jobs[id]);
    workers += jobs.back()->worker_count;
  }
  if (jobs.empty()) return {};
  std::ranges::stable_sort(jobs, std::greater(), &Job::worker_count);
  std::string names = jobs.front()->name;
  for (size_t index = 1; index < std::min(jobs.size(), kMaxNamed); ++index) names += ", " + jobs[index]->name;
  if (jobs.size() > kMaxNamed) names += fmt::format(" and {} more", jobs.size() - kMaxNamed);
  return fmt::format(
      "The steady state leaves out {} of {} workers, whose jobs have under ten iterations after the last start, stop "
      "or "
      "event: {}.",
      workers, scenario.workers.size(), names);
}

Figures compute_figures(const Run& run) {
  const FlowRecord flows = make_flow_record(run.scenario, run.logs, run.bursts);
  const std::optional<Duration> stop = run.stopped_at();
  const Bypass bypass = run.mode == "kernel" ? Bypass::absent : Bypass::present;
  Figures figures = stop ? compute_figures(played_until(run.scenario, *stop), run.bursts, flows, bypass)
                         : compute_figures(run.scenario, run.bursts, flows, bypass);
  add_absences(run, figures);
  figures.stopped_at = stop;
  figures.doubts = find_doubts(run);
  return figures;
}

Figures compute_figures(const Scenario& scenario, const Record& record, const FlowRecord& flows, Bypass bypass) {
  const Evidence evidence(scenario, record, flows, bypass);
  const std::vector<Duration> equal_share = equal_share_times(evidence);
  Figures figures{.bursts = measure_bursts(evidence, equal_share), .rhythm = compute_steady_state(scenario, record)};
  for (const Job& job : scenario.jobs) figures.job_names.push_back(job.name);
  figures.whole_run = measure_whole_run(evidence);
  for (size_t row = 0; row < record.size(); ++row) {
    count(scenario.jobs[record[row].job], record[row], figures.bursts[row], figures.bounds);
  }
  figures.record_faults = find_record_faults(evidence, equal_share);
  figures.record_faults.resize(std::min(figures.record_faults.size(), kFaultsListed));
  return figures;
}

}  // namespace taketurns
