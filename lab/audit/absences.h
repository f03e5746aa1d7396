// Which bursts met an absence of one of their workers: a time when it had work to do but was on no core.
#pragma once

#include "workload/record.h"

namespace taketurns {

struct Absence {
  WorkerId worker = 0;
  Duration length{};  ///< The sum of its absences. Zero if none was measured.
};

/// That of the job's worker which was absent for longest from `from` to `to`.
Absence longest_absence(const Run& run, const Job& job, Duration from, Duration to);

}  // namespace taketurns
