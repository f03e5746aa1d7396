// What a job loses to its rivals.
#pragma once

#include "status/meetings.h"
#include "status/samples.h"

namespace taketurns::status {

/// The part of these times at which one of the job's rivals was sending.
double overlap_of(const std::vector<Traffic>& all, const Traffic& job, const std::vector<double>& times);

/// Fills in the job's figures, once its rivals are known. The samples are of the ranks that set its pace.
void measure(const std::vector<Traffic>& all, Traffic& job, const std::vector<Sample>& samples);

}  // namespace taketurns::status
