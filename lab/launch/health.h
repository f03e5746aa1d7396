// Whether the machine kept up with a run, so that its figures show the transport and not a lack of CPU.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "workload/fabric.h"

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
  double cores = 1;         ///< Of this machine.
  double worker_cores = 0;  ///< Kept busy on average.
  double switch_cores = 0;
  double busiest_process = 0;  ///< Its share of one core.
  double machine_busy = 0;     ///< With other programs too.
  Duration startup{};
  FabricStrain fabric;
  Lateness worker_timers;  ///< In scenario time.
};

struct Distrust {
  std::string warning;
  int slow_needed = 1;
};

/// Nothing if the run can be trusted. `buffer` is the scenario's, which the queueing delays are parts of.
std::optional<Distrust> judge(const Health& health, Duration buffer);

/// One line.
std::string describe(const Health& health);

}  // namespace taketurns
