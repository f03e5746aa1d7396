#pragma once

#include <optional>

#include "control/quantities.h"

namespace taketurns {

/// The most that the flows which divide one bid have delivered together. Each shard has one.
///
/// Each of those flows has the NIC to itself at times, and so learns its whole rate, or believes one that is stated far
/// too high. They all begin together, and on a long path would overflow the buffers before any heard of a queue.
class JointRate {
 public:
  /// A flow with this `part` of the bid has data to send. The part is negative when it has no more.
  void on_sending(double part) { sending_ += part; }
  void on_received(Bytes size, Time now);
  void on_long_queue() { is_full_ = span_met_queue_ = true; }

  Rate peak() const { return peak_; }
  /// The most that a sending flow should send at, if that is known and the flows' backlogs could fill the `buffer`.
  std::optional<Rate> limit_of_flow(double part, Bytes backlog, Duration buffer) const;

 private:
  double sending_ = 0;
  Rate peak_;
  bool is_full_ = false;  // The path has shown that it carries no more than the peak.
  Time last_received_;
  Time began_;  // These three describe the present measurement.
  Bytes received_;
  bool span_met_queue_ = false;
};

}  // namespace taketurns
