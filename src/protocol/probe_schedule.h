#pragma once

#include "control/path_delay.h"
#include "protocol/timer.h"

namespace taketurns {

/// Follows how long an initiator has gone unanswered, and says when it should probe or send again.
class ProbeSchedule {
 public:
  ProbeSchedule(const Clock& clock, const PathDelay& path, Duration queue_budget)
      : clock_(clock), path_(path), queue_budget_(queue_budget), last_sent_(clock.now()) {}

  void on_sent(Time sent, bool urgent);
  /// What was just sent was a survey. It is not sent again, so its loss must not pass for a silent path.
  void on_base_rtt_probe_sent() { unanswered_since_.reset(); }
  void on_reply() {
    unanswered_since_.reset();
    awaits_reply_ = false;
  }

  /// How long a reply should take.
  Duration reply_time() const;
  /// Since the first packet, other than a survey, that went out after the last reply.
  Duration unanswered_for() const { return unanswered_since_ ? clock_.awake() - *unanswered_since_ : Duration{}; }
  bool awaits_reply() const { return awaits_reply_; }
  /// Whether even the slowest probes would have been answered by now.
  bool path_is_silent() const;

  /// A probe finds the loss of the last packets sent. It goes sooner if there are no more to send.
  Time tail_probe_due(bool has_more, bool ack_is_delayed) const;
  /// A probe every `interval` keeps a sender that is yielding aware of the queue, unless its next batch will do.
  Time queue_probe_due(Duration interval, Time next_batch) const;
  /// A whole job waits for a barrier, and sending it again costs no more than asking after it.
  Time urgent_resend_due() const;

  /// Small and large probes by turns, ever more rarely, look for the delay of the empty path. Moves on to the next.
  Time schedule_base_rtt_probe();
  bool base_rtt_probe_is_large() const { return base_rtt_probes_ % 2 == 0; }

 private:
  Duration last_reply_time() const;
  Duration backoff() const;

  const Clock& clock_;
  const PathDelay& path_;
  const Duration queue_budget_;
  Time last_sent_;
  Time last_urgent_;
  std::optional<Time> unanswered_since_;
  bool awaits_reply_ = false;
  size_t base_rtt_probes_ = 0;
};

}  // namespace taketurns
