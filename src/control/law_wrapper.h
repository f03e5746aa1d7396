#pragma once

#include "control/law.h"

namespace taketurns {

/// Passes everything on to the controller that it wraps, at the heart of which is a Law.
class LawWrapper : public Controller {
 public:
  LawWrapper(std::unique_ptr<Controller> inner, Law& law) : inner_(std::move(inner)), law_(law) {}

  void on_spurious_loss(Time sent) override { inner_->on_spurious_loss(sent); }
  void on_receiver_overflow(Time now) override { inner_->on_receiver_overflow(now); }
  void on_nic_rate(Rate rate) override { inner_->on_nic_rate(rate); }
  double weight() const override { return inner_->weight(); }
  bool take_route_change() override { return inner_->take_route_change(); }

 protected:
  Controller& inner() const { return *inner_; }
  Law& law() const { return law_; }
  const FlowGauge& gauge() const { return law_.gauge(); }

 private:
  const std::unique_ptr<Controller> inner_;
  Law& law_;
};

}  // namespace taketurns
