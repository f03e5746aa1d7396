#include "core/sample.h"

#include "session/outbound_flow.h"
#include "stream/inbox.h"

namespace taketurns {

EndpointActivity sample_activity(Context& context, Invitations::Flows& flows) {
  // Reading more would hold up the network, and make an idle endpoint costly.
  constexpr size_t kMaxStreamsRead = 8192;
  for (auto& [id, flow] : flows) flow.report_to_meter(context.outboxes.size() <= kMaxStreamsRead);
  if (const LogEvent* failure = context.events.last_warning(EventKind::stream))
    context.meter->on_failure(failure->message.c_str(), failure->time);
  EndpointActivity all = context.meter->sample();
  all.id = SharedState::endpoint_of(context.handshake.identity());
  all.received = context.received;
  all.packets_rejected = context.packets_rejected;
  all.timer_lateness = context.clock.lateness();
  // The shards share their bursts, so only one reports them.
  if (context.shared->is_first(context.handshake.identity())) {
    const BurstStatistics bursts = context.bursts.statistics();
    all.bursts = bursts.completed;
    all.time_lost = bursts.total_time_lost;
  }
  for (const NicStatistics& nic : context.nics.statistics())
    all.nics_down += nic.state == NicState::down || nic.state == NicState::silent ? 1 : 0;
  all.expects_data =
      context.inboxes.size() <= kMaxStreamsRead &&
      std::ranges::any_of(context.inboxes, [](const auto& inbox) { return inbox.second->expects_data(); });
  return all;
}

}  // namespace taketurns
