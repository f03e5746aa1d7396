// The links of the fluid model, and the ways to hand out their capacity.
#pragma once

#include "central/fluid_job.h"
#include "scenario/max_min.h"

namespace taketurns::central {

class FluidLinks {
 public:
  explicit FluidLinks(const Scenario& scenario);

  /// Applies the events up to `time`, which must not go back.
  void set_time(Duration time);
  /// Makes all capacity spare again.
  void free() { spare_ = capacity_; }
  /// Gives the transfers the least rates at which they all end as soon as the spare capacity allows.
  void end_together(std::span<Transfer> transfers, TimeStep step);
  /// Adds a max-min fair share of the spare capacity to the rate of each.
  void share_fairly(std::span<Transfer* const> transfers);

 private:
  double payload_rate(LinkId link, Duration time) const;
  void grant(Transfer& transfer, Rate rate);

  const Scenario& scenario_;
  const std::vector<Change> changes_;
  size_t next_change_ = 0;
  std::vector<double> capacity_;  // In bytes of payload a second.
  std::vector<double> spare_;
  std::vector<double> needed_;  // Bytes by link. Zero between calls.
  std::vector<const FlowLinks*> flows_;
  MaxMin max_min_;
};

}  // namespace taketurns::central
