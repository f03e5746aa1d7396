#pragma once

#include "status/cluster.h"

namespace taketurns::status {

/// A job's recent use of the network, over all its ranks. Parts are of the time for which it was observed.
struct Traffic {
  double period = 0;         ///< The mean time from one burst to the next. Zero if it has sent nothing.
  bool is_periodic = false;  ///< Otherwise it has shown no pauses, and its traffic is counted in periods of a second.
  double jitter = 0;         ///< The standard deviation of its computing time.
  double phase = 0;          ///< The time from now to its next burst, if it keeps its period.
  double burst_bytes = 0;
  double sending_part = 0;
  double shared_part = 0;   ///< It sent while a job that it meets did.
  double lost_part = 0;     ///< It would not have needed this time without those jobs.
  double leading_part = 0;  ///< Of its bytes, those that it sent while none of those jobs was nearer its top rate.
  double rate_alone = 0;    ///< In bytes a second.
};

struct Meeting {
  std::vector<size_t> jobs;
  bool takes_turns = false;
  /// False for jobs that never send together, and so show nothing of whether they share a link.
  bool is_certain = true;
};

struct Sharing {
  std::vector<Traffic> traffic;  ///< By job.
  std::vector<Meeting> meetings;
};

/// Two jobs meet if one of them slows down nearly whenever both send.
Sharing find_meetings(const std::vector<Job>& jobs);

}  // namespace taketurns::status
