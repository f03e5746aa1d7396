#pragma once

#include "status/cluster.h"

namespace taketurns::status {

/// What some ranks have sent between two times. Each figure is a mean over those that send.
struct Sent {
  double busy = 0;
  double overlapped = 0;  ///< The part of `busy` in which they still computed.
  double bytes = 0;
  double queue = 0;  ///< The queueing delay, times `busy`.
};

/// The sending of some ranks, as a function of time.
class Sending {
 public:
  Sending() = default;
  /// Their bytes are divided by `senders`.
  Sending(const std::vector<const Rank*>& ranks, double senders);

  Sent between(double from, double to) const;
  bool sends(double time) const;
  /// Times that are spread evenly over the sending between these two.
  std::vector<double> moments(double from, double to, int count) const;
  /// When it last ended, if there has been any.
  std::optional<double> end() const;

 private:
  Sent until(double time) const;

  std::vector<std::pair<double, Sent>> sums_;  // Since the start, at each time at which a span begins or ends.
};

/// One job's sending.
struct History {
  History() = default;
  explicit History(const Job& job);

  Sending all;
  /// That of the ranks that are busy for longest. They set the length of a burst, and the others wait for their data.
  Sending pace;
  int pace_setters = 0;
  double slow_part = 1;  ///< The part of their bytes that their busiest flows carry. The rest goes by faster ways.
  bool has_waiting_senders = false;  ///< Otherwise `pace` is the same as `all`.
  double runner_up = 0;              ///< The busy time of the busiest other rank, as a part of theirs.
  double senders = 0;                ///< How many ranks, if all sent as much as those.
  double calls_in_a_burst = 1;
  bool overlaps_unseen = false;  ///< It computes during its calls, and does not say when.

  /// Each two of these enclose one burst, or one second if the job shows no pauses. Empty if it has not sent lately.
  std::vector<double> cuts;
  bool is_periodic = false;
  double jitter = 0;              ///< The standard deviation of its computing time.
  double known_from = -HUGE_VAL;  ///< A busy job's files hold only its last few seconds.
  double known_until = 0;
  double grain = 0;  ///< The usual length of its spans.
  double round_trip = 0;

 private:
  /// Judges the ranks by what they have sent since that time.
  void find_pace(const Job& job, double top_rate, double since);
};

}  // namespace taketurns::status
