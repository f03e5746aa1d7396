#pragma once

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

/// Takes the job and the rank from the variables of torchrun, MPI, Slurm or Kubernetes. It ignores malformed ones.
ProcessIdentity identify_process();

}  // namespace taketurns::telemetry
