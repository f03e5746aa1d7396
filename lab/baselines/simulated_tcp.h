// Linux's loss-based TCPs as controllers of this transport, so that the simulator can play them.
#pragma once

#include <memory>

#include "baselines/window_growth.h"
#include "control/controller.h"
#include "control/loss_round.h"

namespace taketurns::baselines {

/// As the kernel fabric sets TCP up: it is not paced, and keeps its window through a pause.
class SimulatedTcp final : public Controller {
 public:
  SimulatedTcp(const FlowSetup& setup, std::unique_ptr<WindowGrowth> growth)
      : nic_rate_(setup.nic_rate), growth_(std::move(growth)) {}

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_ack(const AckEvent& ack) override;
  Allowance allowance(Time now) const override;
  double weight() const override { return 1; }

 private:
  void on_received(Bytes size, Time sent);
  void on_lost(Time sent);
  void on_spurious_loss(Time sent);
  bool is_in_slow_start() const { return window_ < ssthresh_; }
  /// A window grows only while the flow can fill it.
  bool is_window_limited() const;

  Rate nic_rate_;
  std::unique_ptr<WindowGrowth> growth_;
  FlowSample flow_;
  double window_ = 10;  // In packets, as are the next two.
  double ssthresh_ = 1e18;
  double before_cut_ = 0;
  LossRound loss_round_;
};

}  // namespace taketurns::baselines
