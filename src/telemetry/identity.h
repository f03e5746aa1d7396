#pragma once

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

/// Takes the job and the rank from the variables of torchrun, MPI, Slurm or Kubernetes. It ignores malformed ones.
ProcessIdentity identify_process();
/// Says that this process is no rank, whatever variables it has inherited. Call it before any endpoint opens.
void disown_rank();

}  // namespace taketurns::telemetry
