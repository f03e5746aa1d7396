// What an OutboundFlow tells its endpoint's Meter.
#include "base/nic_rate.h"
#include "session/outbound_flow.h"
#include "stream/outbox.h"

namespace taketurns {

void OutboundFlow::measure(int change, Bytes delivered) {
  const PathEstimate path = udp_ ? udp_->control().path().estimate() : PathEstimate();
  context_.meter->on_flow(metered_, {.change = change,
                                     .delivered = delivered,
                                     .retransmitted = totals_.retransmitted,
                                     .queue = path.queueing,
                                     .is_overlapped = context_.bursts.computing().value_or(false),
                                     .queue_back = std::max(path.both_ways - path.queueing, Duration()),
                                     .is_contested = udp_ && udp_->control().status().guard == "competing"});
}

void OutboundFlow::report_to_meter(bool reads_streams) {
  static_assert(kClockPeriod == Tick(int64_t{1} << 32));
  constexpr Duration kSilence = std::chrono::seconds(2);
  PeerActivity activity{.endpoint = SharedState::endpoint_of(responder_),
                        .is_silent = !outboxes_.empty() && (!session_ || session_->unanswered_for() > kSilence)};
  if (udp_) {
    const FlowControl& control = udp_->control();
    if (control.nic_rate() < kUnknownNicRate) activity.nic_rate = control.nic_rate();
    activity.noise = control.status().noise;
    activity.round_trip = control.path().min_round_trip();
    if (const std::optional<Duration> one_way = control.path().base_one_way())
      activity.clock_offset =
          ((*one_way - control.path().min_round_trip() / 2) % kClockPeriod + kClockPeriod) % kClockPeriod;
  }
  if (context_.bursts.computing().has_value()) context_.meter->on_word_of_computing();
  if (reads_streams) {
    outboxes_.for_each([&](const Outbox& outbox) {
      activity.has_unread |= outbox.state() != StreamState::failed && outbox.handed_over() < outbox.queued().messages;
    });
  }
  context_.meter->report(metered_, peer().value_or(Address()), std::move(activity));
}

}  // namespace taketurns
