// The figures by which a run is judged, from its scenario and its record alone. docs/audit.md defines them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "workload/record.h"

namespace taketurns {

/// A burst must end within this many fair-share times, plus one buffer time.
inline constexpr double kShareBound = 1.5;

struct BurstFigures {
  bool excused = false;  ///< Its own workers or path were down.
  double slowdown = 0;   ///< Of its iteration.
  Duration took{};       ///< As the bounds count it: with any lateness of its hand-over, less one buffer time.
  Duration equal_share{};
  Duration replay{};

  double over_equal_share() const { return to_seconds(took) / to_seconds(equal_share); }
  double over_replay() const { return to_seconds(took) / to_seconds(replay); }
};

/// Of the bursts that are not excused. Jobs with a policy of their own are not among the judged.
struct Bounds {
  size_t judged = 0;
  size_t excused = 0;
  size_t with_own_policy = 0;
  size_t failed_without_cause = 0;
  double worst_over_equal_share = 0;
  double worst_over_replay = 0;
  size_t over_equal_share_bound = 0;
  size_t over_replay_bound = 0;
  double own_policy_worst_over_equal_share = 0;
};

/// Of the iterations after the last change.
struct Rhythm {
  Duration calm_from{};  ///< That change.
  double slowdown = 0;
  double slowdown_from_iteration_5 = 0;
  double p99_slowdown = 0;
  std::optional<size_t> settled_after;
  double order_swaps = 0;
  double worst_job_slowdown = 0;
  std::vector<std::optional<double>> job_slowdowns;  ///< By JobId. None for a job with under ten such iterations.
};

struct Figures {
  std::vector<std::string> job_names;  ///< By JobId.
  std::vector<BurstFigures> bursts;    ///< One for each row of the record.
  Bounds bounds;
  std::optional<Rhythm> rhythm;  ///< None if no job has ten iterations after the last change.
  std::vector<std::string> record_faults;
};

Figures compute_figures(const Scenario& scenario, const Record& record);
/// That part alone, which is quick.
std::optional<Rhythm> compute_rhythm(const Scenario& scenario, const Record& record);

/// The time that these iterations of `job` took, over their time alone.
double slowdown_of(const Job& job, std::span<const Burst> bursts);

/// The text of figures.json.
std::string to_json(const Figures& figures);

}  // namespace taketurns
