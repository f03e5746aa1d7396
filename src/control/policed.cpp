#include "control/policed.h"

namespace taketurns {

void Policed::on_resume(const FlowSample& flow, Duration pause) {
  inner().on_resume(flow, pause);
  policer_.on_resume(flow.now, gauge().has_computed());
  overrule();
}

void Policed::on_sample(const FlowSample& flow) {
  inner().on_sample(flow);
  cause_.on_queue(gauge().queue(), gauge().trips());
  if (!gauge().sees_high_queue(flow.now)) return;
  policer_.on_high_queue();
  overrule();
}

void Policed::on_received(Bytes size, Time sent, Time now) {
  // The peak rate limits what is sent, so it includes what a bad cable loses.
  inner().on_received(size * (1 / (1 - policer_.cable_loss())), sent, now);
  cause_.on_received(size);
  const bool was_limited = policer_.limit().has_value();
  policer_.on_received(size, sent, now, gauge().packet(), gauge().peak().ceiling());
  overrule();
  if (was_limited && !policer_.limit()) law().restore_rate();
}

void Policed::on_lost(Bytes size, Time sent, Time now) {
  const bool is_cables = policer_.expects_loss() && !gauge().met_high_queue(sent);
  if (is_cables || !gauge().met_queue(sent)) policer_.on_lost(size, sent);
  cause_.on_lost(size);
  if (!is_cables && !cause_.is_cable()) inner().on_lost(size, sent, now);
}

void Policed::on_spurious_loss(Time sent) {
  cause_.on_spurious_loss(gauge().packet());
  inner().on_spurious_loss(sent);
}

void Policed::on_receiver_overflow(Time now) {
  policer_.on_receiver_overflow(now);
  overrule();
  inner().on_receiver_overflow(now);
}

Allowance Policed::allowance(Time now) const {
  Allowance allowance = inner().allowance(now);
  allowance.rate = std::min(allowance.rate, policer_.limit().value_or(allowance.rate));
  return allowance;
}

ControllerStatus Policed::status() const {
  return {.guard = inner().status().guard, .policer_rate = policer_.allowed_rate()};
}

}  // namespace taketurns
