#pragma once

#include "control/controller.h"
#include "control/loss_round.h"

namespace taketurns {

/// The baseline from the MLTCP paper: paced Reno, with its increase scaled by 1.75 x fraction delivered + 0.25.
class Mltcp final : public Controller {
 public:
  explicit Mltcp(const FlowView& flow) : flow_(flow) {}

  void on_resume(Time now, Duration pause) override;
  void on_delay(Time /*sent*/, Time /*now*/) override {}
  void on_received(Bytes size, Time sent) override;
  void on_lost(Time sent, Time now) override;
  void on_found(Time sent) override;
  Allowance allowance(Time now) override;
  double weight() const override;

 private:
  static constexpr double kInitialPackets = 10;

  FlowView flow_;
  double packets_ = kInitialPackets;
  double slow_start_below_ = 1e18;
  LossRound loss_round_;
  double before_cut_ = 0;
};

}  // namespace taketurns
