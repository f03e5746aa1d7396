// Whether the machine kept up with a run, so that its figures show the transport and not a lack of CPU.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "workload/fabric.h"
#include "workload/host_part.h"

namespace taketurns {

/// How busy the cores that this process may use have been, with anything at all, since this was made.
class BusyMeter {
 public:
  BusyMeter();
  std::vector<double> shares() const;
  /// Their mean.
  double share() const;

 private:
  Time began_;
  std::vector<Duration> idle_;
};

struct Health {
  double slow = 1;
  double cores = 1;         ///< All that this machine has.
  double worker_cores = 0;  ///< Kept busy on average.
  double switch_cores = 0;
  double busiest_process = 0;  ///< Its share of one core.
  double machine_busy = 0;     ///< The busy share of all cores, other programs included.
  Duration startup{};
  FabricCounters fabric;
  Lateness worker_timers;  ///< In scenario time.
  std::vector<Lapse> lapses;
};

/// Whether one round of the launcher's loop, which took `round` of scenario time, is a lapse.
bool is_lapse(Duration round, double slow, bool played_events);

struct OverloadWarning {
  std::string warning;
  int slow_needed = 1;
};

/// Returns nothing if the run can be trusted. Lateness is judged against `buffer`, the scenario's buffer time.
std::optional<OverloadWarning> judge(const Health& health, Duration buffer);

/// One line.
std::string describe(const Health& health);

}  // namespace taketurns
