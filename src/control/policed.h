#pragma once

#include "control/law_wrapper.h"
#include "control/loss_cause.h"
#include "control/policer_limit.h"

namespace taketurns {

/// Takes the losses that no queue explains, and holds the flow to a policer's rate if they turn out to be one's.
/// It also keeps a bad cable's losses from the law.
class Policed final : public LawWrapper {
 public:
  Policed(const FlowSetup& setup, std::unique_ptr<Controller> inner, Law& law)
      : LawWrapper(std::move(inner), law), policer_(setup.params) {}

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_sample(const FlowSample& flow) override;
  void on_received(Bytes size, Time sent, Time now) override;
  void on_lost(Bytes size, Time sent, Time now) override;
  void on_spurious_loss(Time sent) override;
  void on_receiver_overflow(Time now) override;
  Allowance allowance(Time now) const override;
  ControllerStatus status() const override;

 private:
  void overrule() { law().overrides().limit = policer_.limit(); }

  PolicerLimit policer_;
  LossCause cause_;
};

}  // namespace taketurns
