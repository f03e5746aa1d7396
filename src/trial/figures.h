// What a record says about each contender. Times are in seconds.
#pragma once

#include "trial/disturbances.h"

namespace taketurns::trial {

/// A slowdown is an iteration's time over the ideal one. It leaves out the first third of each run. Only `rounds`
/// and the counts of bursts cover spoiled rounds, unless all are spoiled.
struct Figures {
  double alone = 0;             ///< A lone job's mean burst.
  double shared = 0;            ///< The same among the other jobs.
  double slowdown = 0;          ///< The median of `counted`.
  std::vector<double> rounds;   ///< Each is the mean over the jobs, so that a starved one counts in full.
  std::vector<double> counted;  ///< The same without the spoiled rounds.
  double slowest = 0;           ///< The slowdown that 1% of the iterations reach.
  int bursts = 0;               ///< These three count whole shared runs.
  int late = 0;
  double longest = 0;
  std::vector<Usage> hosts;  ///< The sums over the shared runs.
};

struct Scores {
  /// The compute time and the fastest contender's lone burst. It is the same for all, so being slow alone is no help.
  double ideal_iteration = 0;
  double bound = 0;  ///< A burst that takes longer is late.
  std::vector<Figures> contenders;
  std::map<size_t, std::string> spoiled;  ///< As find_spoiled_rounds().
};

Scores score(const Record& record);

/// Over the same bursts as a slowdown.
double mean_burst(const Run& run);
/// Their median, which a pause does not sway.
double usual_burst(const Run& run);
/// For how long any job was in a burst, on the first host.
double sending_time(const Run& run);

}  // namespace taketurns::trial
