#pragma once

#include "status/history.h"

namespace taketurns::status {

struct Range {
  double least = 0;
  double most = 0;
};

/// A job's use of the network in its latest bursts. Parts are of the time that those span.
struct Traffic {
  History history;
  std::vector<size_t> rivals;  ///< The jobs with which it shares a link, or may.
  bool meets_others = false;   ///< It surely does.
  bool may_be_slowed = false;  ///< A job that is not known to be elsewhere has sent at the same times.
  double judged = 0;           ///< That time, and when it ends.
  double judged_until = 0;
  double period = 0;       ///< The mean time from one burst to the next. Zero if it has sent nothing.
  double burst_bytes = 0;  ///< Of all its ranks.
  double sending_part = 0;
  double lost_part = 0;         ///< It would not have needed this time without its rivals.
  double lately_lost_part = 0;  ///< The same in the last few seconds.
  bool knows_loss = false;      ///< Otherwise those two are the least that the files allow.
  Range lost_range{0, 1};       ///< What the files allow.
  Range lately_lost_range{0, 1};
  bool is_settled = false;  ///< Otherwise it has sent too little to show any loss.
  double path_rate = 0;     ///< What each sender would get without them, in bytes a second.
};

/// Some jobs, and their last few periods, which are both drawn and judged.
struct Meeting {
  bool takes_turns() const { return overlap < 1.0 / 3; }

  std::vector<size_t> jobs;
  bool is_certain = false;  ///< Otherwise the files do not show whether the jobs share a link.
  double from = 0;
  double to = 0;
  double overlap = 0;  ///< The part of a job's sending in which a rival sent too, on average.
};

struct Sharing {
  std::vector<Traffic> traffic;  ///< By job.
  std::vector<Meeting> meetings;
  Meeting others;  ///< The jobs that send, and meet no other.
};

/// Two jobs meet if their queues rise and fall together, or if they are slow whenever both send.
Sharing find_meetings(const std::vector<Job>& jobs);

}  // namespace taketurns::status
