// A job in the fluid model: it computes, hands over its flows, and waits until they have drained.
#pragma once

#include "audit/outages.h"
#include "scenario/job_draws.h"

namespace taketurns::central {

/// The time for which rates stay fixed.
struct TimeStep {
  Duration from{};
  Duration until{};
};

/// One flow's part of a burst.
struct Transfer {
  const FlowLinks* links = nullptr;
  Duration start{};
  double size = 0;  ///< In bytes, as `left` is.
  double left = 0;
  Rate rate;
  Duration end{};  ///< Once nothing is left.

  bool is_active(TimeStep step) const { return left > 0 && start < step.until; }
  void drain(TimeStep step);
};

/// The largest part that any of them has left.
double part_left(std::span<const Transfer> transfers);
Duration last_end(std::span<const Transfer> transfers);

class FluidJob {
 public:
  FluidJob(const Scenario& scenario, JobId id, IdealRouting& routing);

  /// Returns whether a burst begins in this step.
  bool begin(TimeStep step);
  /// Drains the transfers at their rates.
  void end(TimeStep step);
  /// Records the burst under way, if any, as failed.
  void give_up(Duration time);

  /// Empty between bursts.
  std::vector<Transfer>& transfers() { return transfers_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  /// When the present compute ends, or the last one did during a burst. kForever once no burst may start.
  Duration computed_at() const { return computed_at_; }
  JobId id() const { return burst_.job; }
  const Job& job() const { return job_; }
  const Step& present_step() const { return job_.steps[burst_.step]; }
  const Record& record() const { return record_; }

 private:
  void compute_from(Duration time);
  void close_burst(Duration time, bool is_whole);

  const Job& job_;
  JobDraws draws_;
  std::vector<FlowLinks> links_;  // By flow.
  std::vector<Outage> outages_;
  size_t next_outage_ = 0;
  Duration down_until_{};
  uint64_t bursts_done_ = 0;
  Duration computed_at_{};
  Burst burst_;  // The present or next one.
  std::vector<Transfer> transfers_;
  Record record_;
};

}  // namespace taketurns::central
