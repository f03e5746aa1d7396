#include "context/send_ahead.h"

#include <algorithm>

namespace taketurns {
namespace {

// A NIC may differ this much from its stated rate, for instance by link-layer framing.
constexpr double kRateError = 1.05;
// A reply that is less late than this was held by a timer, and not by the scheduler.
constexpr Duration kMinAbsence = std::chrono::milliseconds(1);
// A flow that need not wait for replies gets about a tenth more than its neighbours, so one pause must not earn that
// for long. A receiver that is short of CPU is late many times in this time.
constexpr Duration kAllowanceLifetime = std::chrono::milliseconds(500);

Duration scaled(Duration time, double factor) { return from_seconds(to_seconds(time) * factor); }

}  // namespace

SendAhead::SendAhead(const Clock& clock, const Params& params, Duration queue_budget)
    : clock_(clock),
      params_(params),
      queue_budget_(queue_budget),
      blind_lead_(scaled(queue_budget, params.blind_lead)),
      earns_from_(min_probation()) {}

void SendAhead::on_resume() {
  resumed_ = clock_.now();
  delivered_ = {};
  earns_from_ = min_probation();
}

// A competing sender that falls silent may only be descheduled, and would queue behind this endpoint's data each time
// it returns. So an endpoint that has had more than half of the link waits longer before it sends ahead again, by its
// excess or by one absence, whichever is less.
void SendAhead::on_contention() {
  const Duration absence = std::min(std::max(clock_.longest_absence(), late_replies_.get()), queue_budget_);
  const Duration excess = 2 * delivered_ - (clock_.now() - resumed_);
  earns_from_ = delivered_ + std::max(std::min(excess, absence), min_probation());
}

void SendAhead::on_late_reply(Duration lateness) {
  late_replies_.add(lateness, clock_.now());
  if (lateness > std::max(blind_lead_, kMinAbsence)) allows_late_replies_until_ = clock_.now() + kAllowanceLifetime;
}

void SendAhead::on_measured(Duration queue, Duration capacity) {
  capacity_ = capacity;
  // A measurement can only shorten the estimate, because it also counts packets that are waiting for ARP.
  queue_empty_at_ = std::min(queue_empty_at_, clock_.now() + scaled(queue, kRateError));
  // Data that was sent ahead and has left the host is queued in a switch, which means that the NIC is faster than
  // stated.
  if (until(path_clear_at_) - queue > max_escaped()) suspended_until_ = clock_.now() + params_.ahead_retry;
}

void SendAhead::on_sent(Duration amount) {
  if (is_queueing()) path_clear_at_ = std::max(path_clear_at_, clock_.now()) + scaled(amount, 1 / kRateError);
  queue_empty_at_ = std::max(queue_empty_at_, clock_.now()) + scaled(amount, kRateError);
}

Time SendAhead::room_at() const { return queue_empty_at_ - blind_lead_ - allowed_queue(); }

// A shaper may hold a batch for its own transmission time on top of the queue, so a measurement may be that much short.
Duration SendAhead::own_wait(Duration stated_wait) const {
  if (!host_is_busy()) return stated_wait;
  const Duration measured = until(queue_empty_at_);
  const Duration expected = std::max(stated_wait, until(path_clear_at_));
  return std::clamp(expected, measured, std::max(measured + blind_lead_, max_escaped()));
}

// An Ack times only the latest packets, so a wide window hides the length of the receiver's absence. The extra window
// is therefore fixed, and not sized from the measured delay.
Duration SendAhead::extra_window() const {
  return lead() + (late_replies_.get() > blind_lead_ ? std::min(earned(), queue_budget_) : Duration{});
}

Duration SendAhead::reply_allowance() const {
  return clock_.now() < allows_late_replies_until_ ? queue_budget_ : Duration{};
}

Duration SendAhead::min_probation() const { return scaled(queue_budget_, params_.ahead_probation); }

Duration SendAhead::earned() const {
  return scaled(std::clamp(delivered_ - earns_from_, Duration{}, queue_budget_), params_.ahead_growth);
}

Duration SendAhead::allowed_queue() const {
  if (!is_queueing()) return {};
  return std::min({earned(), clock_.longest_absence(), scaled(queue_budget_, params_.max_ahead),
                   std::max(capacity_ - blind_lead_, Duration{})});
}

}  // namespace taketurns
