#pragma once

#include "base/recent_peak.h"
#include "control/params.h"
#include "platform/timer.h"

namespace taketurns {

/// Keeps an uncontended endpoint at its full rate while its thread, or its receiver's, is off the processor.
///
/// On a busy host a thread is absent for milliseconds at a time. To cover the sender's absences, that much data is
/// queued in the host's own transmit queue, where it delays no other host. To cover the receiver's, the window is
/// widened. Queued data cannot be recalled if contention begins. So both allowances grow only while data crosses a path
/// with no queue, and both end at the first sample that shows one. Amounts of data are given as times at the NIC's
/// rate.
class SendAhead {
 public:
  SendAhead(const Clock& clock, const Params& params, Duration queue_budget);

  /// How far a sender may run ahead of its pacer without evidence that the excess stays in its own host.
  Duration blind_lead() const { return blind_lead_; }
  /// Whether absences are longer than blind_lead(), and frequent enough to justify a queue that slows yielding.
  bool host_is_busy() const {
    return clock_.absent_part() > params_.busy_part && clock_.longest_absence() > blind_lead_;
  }

  void on_delivered(Duration amount) { delivered_ += amount; }
  /// Call this when a flow begins a burst, and so has no recent measurement of its path.
  void on_resume();
  /// Call this when a flow meets a queue, or is allowed less than its full rate.
  void on_contention();
  /// An Ack was delayed by this much in the two hosts, beyond the usual ack delay.
  void on_late_reply(Duration lateness);
  /// Records the measured length and capacity of the host's transmit queue.
  void on_measured(Duration queue, Duration capacity);
  /// Records data that has joined the transmit queue since it was measured.
  void on_sent(Duration amount);

  /// Whether flows should bypass their pacers, and send whenever room_at() has passed.
  bool is_queueing() const { return host_is_busy() && earned() > Duration{} && clock_.now() >= suspended_until_; }
  /// The length of the transmit queue that the endpoint may keep.
  Duration lead() const { return is_queueing() ? max_escaped() + allowed_queue() : Duration{}; }
  /// When the transmit queue will have room for another batch.
  Time room_at() const;
  /// How long a packet that is sent now waits behind the endpoint's own. That wait is no sign of contention.
  Duration own_wait(Duration stated_wait) const;
  /// What a flow may have in flight beyond its congestion window.
  Duration extra_window() const;
  /// For how long a flow that shares its path may keep its pace without a reply. It is zero unless replies come late.
  Duration reply_allowance() const;

 private:
  Duration min_probation() const;
  Duration earned() const;
  Duration allowed_queue() const;
  // A shaper lets a short burst through at once, so some data may leave early although the NIC is the narrowest link.
  Duration max_escaped() const { return 2 * blind_lead_; }
  Duration until(Time time) const { return std::max(time - clock_.now(), Duration{}); }

  const Clock& clock_;
  const Params& params_;
  const Duration queue_budget_;
  const Duration blind_lead_;
  Time resumed_;
  Duration delivered_{};  // Data delivered since `resumed_`.
  Duration earns_from_;   // Sending ahead starts once `delivered_` passes this.
  RecentPeak late_replies_;
  Time allows_late_replies_until_ = Time::min();
  Duration capacity_ = kForever;
  Time queue_empty_at_;  // This is estimated from the latest measurement.
  Time path_clear_at_;   // When the path will have carried all that was sent ahead, wherever it waits.
  Time suspended_until_;
};

}  // namespace taketurns
