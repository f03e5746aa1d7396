#pragma once

#include <fmt/core.h>

#include <utility>

#include "platform/event_log.h"
#include "taketurns/statistics.h"

namespace taketurns {

/// Turns the changes in one flow's statistics into events, so that the data path and the controller record nothing.
class FlowMonitor {
 public:
  FlowMonitor(EventLog& log, const Clock& clock) : log_(log), clock_(clock) {}

  /// Whether to call observe() now. The guard's states can be brief, so any change of `guard` is due at once.
  bool is_due(std::string_view guard) const { return clock_.now() >= next_look_ || guard != last_.guard; }
  /// `has_backlog` says whether a flow that is stalled has messages to deliver.
  void observe(const FlowStatistics& flow, bool has_backlog);
  /// Puts off the next observation, so that describing this many streams for it takes a small part of the time.
  void allow_for(size_t streams);
  void on_new_session(const FlowStatistics& flow);

 private:
  /// A period during which every observation showed the same activity.
  struct Episode {
    FlowActivity activity = FlowActivity::idle;
    Time began;
    bool is_reported = false;
  };

  /// A count that is believed only once two checks in a row agree on it.
  struct SteadyCount {
    /// Returns whether the believed count has changed.
    bool update(int count) { return std::exchange(seen, count) == count && std::exchange(believed, count) != count; }

    int seen = 0;
    int believed = 0;
  };

  void follow_activity(const FlowStatistics& flow, bool has_backlog);
  void report_beginning(const FlowStatistics& flow, bool has_backlog);
  void report_end(const FlowStatistics& flow);
  void follow_guard(const FlowStatistics& flow);
  void follow_losses(const FlowStatistics& flow);
  void follow_policer(const FlowStatistics& flow);
  void follow_paths(const FlowStatistics& flow);

  template <typename... Arguments>
  void record(LogLevel level, EventKind kind, const FlowStatistics& flow, fmt::format_string<Arguments...> format,
              Arguments&&... arguments);

  EventLog& log_;
  const Clock& clock_;
  Time next_look_ = Time::min();
  FlowStatistics last_;
  Episode episode_;
  bool has_had_session_ = false;
  Time next_path_check_ = Time::min();
  SteadyCount slow_paths_;
  SteadyCount silent_paths_;

  // The totals when losses were last reported.
  Time losses_reported_ = Time::min();
  Bytes retransmitted_;
  uint64_t timeouts_ = 0;
};

}  // namespace taketurns
