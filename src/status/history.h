#pragma once

#include "status/cluster.h"

namespace taketurns::status {

/// What a job has sent between two times. Each figure is a mean over its ranks that send.
struct Sent {
  double busy = 0;
  double overlapped = 0;  ///< The part of `busy` in which it still computed.
  double bytes = 0;
  double queue = 0;  ///< The queueing delay, times `busy`.
};

/// One job's sending, as a function of time.
class History {
 public:
  History() = default;
  explicit History(const Job& job);

  Sent between(double from, double to) const;
  bool sends(double time) const;
  /// Times that are spread evenly over its sending between these two.
  std::vector<double> moments(double from, double to, int count) const;

  /// Each two of these enclose one burst, or one second if the job shows no pauses. Empty if it has not sent lately.
  std::vector<double> cuts;
  bool is_periodic = false;
  double jitter = 0;              ///< The standard deviation of its computing time.
  double known_from = -HUGE_VAL;  ///< A busy job's files hold only its last few seconds.
  double known_until = 0;
  double senders = 0;  ///< How many ranks, if all sent as much as the busiest.
  double grain = 0;    ///< The usual length of its spans.
  double round_trip = 0;

 private:
  void add_up(const Job& job);
  Sent until(double time) const;

  std::vector<std::pair<double, Sent>> sums_;  // Since the start, at each time at which a span begins or ends.
};

}  // namespace taketurns::status
