// The figures by which a run is judged, from its scenario and its record alone. docs/lab/audit.md defines them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "audit/absences.h"
#include "audit/outages.h"
#include "workload/record.h"

namespace taketurns {

/// A burst must end within this many fair-share times, plus one buffer time.
inline constexpr double kShareBound = 1.5;

struct BurstFigures {
  bool excused = false;  ///< Its own workers or path were down.
  double slowdown = 0;   ///< The slowdown of its iteration.
  /// From its last hand-over, or from when that was due if it was held back, less one buffer time.
  Duration took{};
  Duration head_start{};  ///< How much earlier its first hand-over was. Only the replay counts this.
  Duration equal_share{};
  Duration replay{};
  /// It is over the bound, as even a burst at its equal share would be after delay, duplicates and noise.
  bool has_unreachable_bound = false;
  bool is_excused_by_loss = false;  ///< No outage but a very lossy link excuses it.
  Absence absence;                  ///< During the burst, or during its whole iteration if it was held back.

  double over_equal_share() const { return to_seconds(took) / to_seconds(std::max(equal_share, Duration(1))); }
  double over_replay() const { return to_seconds(head_start + took) / to_seconds(std::max(replay, Duration(1))); }
  bool breaks_bound() const { return over_equal_share() > kShareBound; }
  bool is_late() const { return over_replay() > kShareBound; }
  /// Whether it is over the bound by no more than one of its workers was absent.
  bool absence_covers_breach() const {
    return breaks_bound() && to_seconds(took - absence.length) <= kShareBound * to_seconds(equal_share);
  }
};

/// Iterations in which a job is still learning its path.
inline constexpr size_t kWarmUpIterations = 5;

/// How the bursts compare with their bounds. Excused bursts and jobs with their own policy are counted apart.
struct Bounds {
  size_t judged = 0;
  size_t excused = 0;
  size_t with_own_policy = 0;
  size_t failed_without_cause = 0;
  double worst_over_equal_share = 0;
  double worst_over_replay = 0;
  size_t over_equal_share_bound = 0;
  size_t over_bound_within_absence = 0;  ///< Those of them for which absence_covers_breach().
  size_t over_replay_bound = 0;
  double own_policy_worst_over_equal_share = 0;
};

/// Jobs take turns if they lose no more than this to collisions. Two like jobs that always collide lose 1.
inline constexpr double kMostCollisionTime = 0.25;

/// The figures of the iterations after the last start, stop or event.
struct SteadyState {
  Duration last_change{};  ///< The time of the last change.
  double slowdown = 0;
  double part_of_workers = 0;  ///< The fraction of all workers that these figures cover.
  double slowdown_from_iteration_5 = 0;
  double p99_slowdown = 0;
  std::optional<size_t> steady_after;  ///< The iterations until the slowdown came near its final level.
  double collision_time = 0;           ///< What bursts lost while they ran beside a neighbour's, in solo times.
  double order_swaps = 0;
  double worst_job_slowdown = 0;
  std::vector<std::optional<double>> job_slowdowns;  ///< By JobId. None for a job with under ten such iterations.

  bool took_turns() const { return collision_time <= kMostCollisionTime; }
  /// Jobs that always collide have a steady slowdown too, but they have not settled.
  std::optional<size_t> settled_after() const { return took_turns() ? steady_after : std::nullopt; }
};

/// What some iterations took, and would have taken alone, summed over the workers that ran them.
struct WorkerTime {
  double taken_seconds = 0;
  double alone_seconds = 0;

  /// None if there were no such iterations.
  std::optional<double> slowdown() const {
    return alone_seconds > 0 ? std::optional(taken_seconds / alone_seconds) : std::nullopt;
  }
};

/// Covers every iteration from each job's sixth, except those that an outage excuses.
struct WholeRun {
  WorkerTime all;
  std::vector<WorkerTime> jobs;  ///< By JobId.

  std::optional<double> worst_job_slowdown() const;
};

struct Figures {
  std::vector<std::string> job_names;  ///< By JobId.
  std::vector<BurstFigures> bursts;    ///< One for each row of the record.
  Bounds bounds;
  std::optional<SteadyState> rhythm;  ///< None if no job has ten iterations after the last change.
  WholeRun whole_run;
  std::vector<std::string> record_faults;
  std::optional<Duration> stopped_at;  ///< If the run did not reach its end. The figures cover the time until then.
  std::vector<std::string> doubts;     ///< Faults of the run's machines that may have slowed it.

  bool is_in_steady_state(JobId job) const { return rhythm && rhythm->job_slowdowns[job]; }
};

Figures compute_figures(const Run& run);
/// Without `flows` the replay is coarser: all the flows of a burst start and end together.
Figures compute_figures(const Scenario& scenario, const Record& record, const FlowRecord& flows = {},
                        Bypass bypass = Bypass::present);
/// Computes only the steady-state figures, which is quick.
std::optional<SteadyState> compute_steady_state(const Scenario& scenario, const Record& record);
WholeRun compute_whole_run(const Scenario& scenario, const Record& record);

/// The time lost to contention: the run's slowdown from iteration 5, less that of its jobs alone. None unless `others`
/// hold, for each of those jobs, a run of just one like it, under the same policy and played in the same way.
std::optional<double> time_lost(const Run& run, std::span<const Run* const> others);

/// The time that these iterations of `job` took, over their time alone.
double slowdown_of(const Job& job, std::span<const Burst> bursts);

/// These give a line for a terminal: the slowdown, or why there is none.
std::string describe_slowdown(const std::optional<SteadyState>& steady_state);
std::string describe(const WholeRun& whole_run);
/// A sentence that names the jobs which the steady-state figures leave out, the widest first. Empty if there are none.
std::string describe_left_out(const Scenario& scenario, const Figures& figures);

/// The text of figures.json.
std::string to_json(const Figures& figures);
/// Its main slowdowns alone.
std::string slowdowns_json(const WholeRun& whole_run, const std::optional<SteadyState>& steady_state);
/// Writes figures.json, and bounds.csv with a row for each burst. Throws Error(storage).
void write_figures(const std::filesystem::path& folder, const Run& run, const Figures& figures);

}  // namespace taketurns
