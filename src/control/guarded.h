#pragma once

#include "control/guard.h"
#include "control/law_wrapper.h"
#include "control/packet_loss.h"

namespace taketurns {

/// Puts a Guard around the law, and carries out its drains, claims and lifts.
class Guarded final : public LawWrapper {
 public:
  Guarded(const FlowSetup& setup, std::unique_ptr<Controller> inner, Law& law);

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_sample(const FlowSample& flow) override;
  void on_received(Bytes size, Time sent, Time now) override;
  void on_lost(Bytes size, Time sent, Time now) override;
  Allowance allowance(Time now) const override;
  ControllerStatus status() const override;
  bool take_route_change() override { return std::exchange(route_has_grown_, false); }

 private:
  Rate link_rate() const { return own_rate_ * guard_.link(); }
  void follow_own_rate(const FlowSample& flow);
  GuardSample sample_of(const FlowSample& flow);
  void overrule();
  void drain(Allowance& allowance) const;
  void claim(Allowance& allowance) const;

  const Params& params_;
  const bool knows_rate_;
  Guard guard_;
  PacketLoss loss_;
  Rate own_rate_;  // The rate that the flow would have alone, as far as it knows.
  double bid_part_ = 1;
  double drain_part_ = 1;  // The flow's share when the latest drain began, over the law's rate.
  Bytes received_;         // Since the last sample.
  bool route_has_grown_ = false;
};

}  // namespace taketurns
