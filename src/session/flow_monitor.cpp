#include "session/flow_monitor.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookInterval = 20ms;
constexpr Duration kLookIntervalForEachStream = 20us;
constexpr Duration kLossReportInterval = 100ms;
// A busy host makes any path look slow or silent for a moment.
constexpr Duration kPathCheckInterval = 500ms;
// A flow counts as stalled after 0.4 s without a reply, which a busy host can cause.
constexpr Duration kStallWorthReporting = 600ms;

}  // namespace

template <typename... Arguments>
void FlowMonitor::record(LogLevel level, EventKind kind, const FlowStatistics& flow,
                         fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  log_.record(level, kind, flow.peer, [&] {
    return fmt::format("the flow to {} {}", to_string(flow.peer),
                       fmt::format(format, std::forward<Arguments>(arguments)...));
  });
}

void FlowMonitor::on_new_session(const FlowStatistics& flow) {
  // A later session means that the peer has restarted, or had forgotten this end.
  const bool is_later = std::exchange(has_had_session_, true);
  record(is_later ? LogLevel::info : LogLevel::debug, EventKind::session, flow, "has a {} session over {}",
         is_later ? "new" : "first", to_string(flow.transport));
  last_ = flow;
}

void FlowMonitor::observe(const FlowStatistics& flow, bool has_backlog) {
  follow_losses(flow);
  follow_guard(flow);
  follow_policer(flow);
  follow_paths(flow);
  follow_activity(flow, has_backlog);
  last_ = flow;
  next_look_ = clock_.now() + kLookInterval;
}

void FlowMonitor::allow_for(size_t streams) {
  next_look_ = std::max(next_look_, clock_.now() + kLookIntervalForEachStream * static_cast<int64_t>(streams));
}

void FlowMonitor::follow_activity(const FlowStatistics& flow, bool has_backlog) {
  if (flow.activity != episode_.activity) {
    if (episode_.is_reported) report_end(flow);
    episode_ = {flow.activity, clock_.now()};
  }
  if (flow.activity == FlowActivity::idle || flow.activity == FlowActivity::sending) return;
  const Duration least = flow.activity == FlowActivity::stalled ? kStallWorthReporting : kLookInterval;
  if (clock_.now() - episode_.began >= least && !std::exchange(episode_.is_reported, true)) {
    report_beginning(flow, has_backlog);
  }
}

void FlowMonitor::report_beginning(const FlowStatistics& flow, bool has_backlog) {
  if (flow.activity == FlowActivity::yielding) {
    record(LogLevel::debug, EventKind::yielding, flow,
           "yields to a queue of {}, at a rate of {} and a weight of {:.3g}", to_string(flow.queueing_delay),
           to_string(flow.rate), flow.weight);
  } else if (flow.activity == FlowActivity::receiver_limited) {
    record(LogLevel::debug, EventKind::receiver_limited, flow, "waits for room at the receiver");
  } else if (has_had_session_) {
    record(has_backlog ? LogLevel::warning : LogLevel::info, EventKind::silence, flow,
           "gets no reply: the peer is dead, paused or cut off");
  } else {
    record(LogLevel::info, EventKind::silence, flow,
           "gets no reply to its handshake: the peer has not started, cannot be reached, or has another key");
  }
}

void FlowMonitor::report_end(const FlowStatistics& flow) {
  const std::string time = to_string(clock_.now() - episode_.began);
  if (episode_.activity == FlowActivity::yielding) {
    record(LogLevel::debug, EventKind::yielding, flow, "yielded for {}", time);
  } else if (episode_.activity == FlowActivity::receiver_limited) {
    record(LogLevel::debug, EventKind::receiver_limited, flow, "waited {} for room at the receiver", time);
  } else {
    record(LogLevel::info, EventKind::silence, flow, "is answered after a stall of {}", time);
  }
}

void FlowMonitor::follow_guard(const FlowStatistics& flow) {
  if (flow.guard == last_.guard || flow.guard.empty() || last_.guard.empty()) return;
  record(flow.guard == "competing" ? LogLevel::info : LogLevel::debug, EventKind::guard, flow,
         "has its guard go from {} to {}, at a queue of {}", last_.guard, flow.guard, to_string(flow.queueing_delay));
}

void FlowMonitor::follow_losses(const FlowStatistics& flow) {
  if (flow.retransmitted == retransmitted_ && flow.timeouts == timeouts_) return;
  if (clock_.now() < losses_reported_ + kLossReportInterval) return;
  record(LogLevel::debug, EventKind::loss, flow, "has sent {} again and had {} timeouts, at a queue of {}",
         to_string(flow.retransmitted - retransmitted_), flow.timeouts - timeouts_, to_string(flow.queueing_delay));
  losses_reported_ = clock_.now();
  retransmitted_ = flow.retransmitted;
  timeouts_ = flow.timeouts;
}

void FlowMonitor::follow_policer(const FlowStatistics& flow) {
  if ((flow.policer_rate > Rate()) == (last_.policer_rate > Rate())) return;
  if (flow.policer_rate > Rate()) {
    record(LogLevel::info, EventKind::policer, flow, "loses packets without a queue, as at a policer, and keeps to {}",
           to_string(flow.policer_rate));
  } else {
    record(LogLevel::info, EventKind::policer, flow, "no longer keeps to a policer's limit");
  }
}

void FlowMonitor::follow_paths(const FlowStatistics& flow) {
  if (flow.mtu != last_.mtu && std::min(flow.mtu, last_.mtu) > Bytes()) {
    record(LogLevel::info, EventKind::paths, flow, "has its MTU go from {} to {} bytes", last_.mtu.count(),
           flow.mtu.count());
  }
  if (clock_.now() < next_path_check_) return;
  next_path_check_ = clock_.now() + kPathCheckInterval;
  const bool slow_have_changed = slow_paths_.update(flow.slow_paths);
  const bool silent_have_changed = silent_paths_.update(flow.silent_paths);
  if (!slow_have_changed && !silent_have_changed) return;
  record(silent_have_changed ? LogLevel::info : LogLevel::debug, EventKind::paths, flow,
         "uses {} paths, and has set aside {} as slow and {} as silent", flow.paths, flow.slow_paths,
         flow.silent_paths);
}

}  // namespace taketurns
