#pragma once

#include "control/controller.h"
#include "control/loss_round.h"

namespace taketurns {

/// The baseline from the MLTCP paper: paced Reno, with its increase scaled by 1.75 x fraction delivered + 0.25.
class Mltcp final : public Controller {
 public:
  explicit Mltcp(const FlowSetup& setup) : setup_(setup) {}

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_ack(const AckEvent& ack) override;
  void on_nic_rate(Rate rate) override { setup_.nic_rate = rate; }
  Allowance allowance(Time now) const override;
  double weight() const override;

 private:
  static constexpr double kInitialPackets = 10;

  void on_received(Bytes size, Time sent);
  void on_lost(Time sent);
  void on_spurious_loss(Time sent);

  FlowSetup setup_;
  FlowSample flow_;
  double packets_ = kInitialPackets;
  double slow_start_below_ = 1e18;
  LossRound loss_round_;
  double before_cut_ = 0;
};

}  // namespace taketurns
