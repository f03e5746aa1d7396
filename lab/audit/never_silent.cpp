// The second promise: a cut link or dead peer stalls or fails its flows visibly, and nothing just goes missing.
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "audit/checks.h"
#include "audit/flow_history.h"
#include "audit/outages.h"

namespace taketurns {
namespace {

/// The second within which a stall must show, and some time for real processes to be stopped and to run.
constexpr Duration kStallDeadline = std::chrono::milliseconds(1250);

bool is_flowing(LogKind kind) { return kind == LogKind::sender_flowing || kind == LogKind::receiver_flowing; }

/// A stream that has only been opened says that its peer has yet to answer.
bool is_not_flowing(LogKind kind) {
  return kind == LogKind::sender_opened || kind == LogKind::sender_stalled || kind == LogKind::sender_failed ||
         kind == LogKind::receiver_opened || kind == LogKind::receiver_stalled || kind == LogKind::receiver_failed;
}

bool showed_flowing(const std::vector<const LogEntry*>& end, Duration time) {
  bool flowing = false;
  for (const LogEntry* entry : end) {
    if (entry->time <= time && (is_flowing(entry->kind) || is_not_flowing(entry->kind)))
      flowing = is_flowing(entry->kind);
  }
  return flowing;
}

class SilenceCheck {
 public:
  explicit SilenceCheck(const Run& run) : run_(run) {
    for (const WorkerLog& log : run.logs) {
      if (!log.empty()) last_entry_ = std::max(last_entry_, log.back().time);
    }
    for (const Event& event : run.scenario.events) {
      if (event.action == Action::pause && event.until) pauses_.push_back(&event);
    }
    std::sort(pauses_.begin(), pauses_.end(), [](const Event* a, const Event* b) { return a->until < b->until; });
  }

  Verdict run() {
    for (const Job& job : run_.scenario.jobs) {
      for (const FlowHistory& history : flow_histories(run_, job)) {
        check_stalls(history, history.source(), history.sender);
        check_stalls(history, history.target(), history.receiver);
        check_last_burst(history);
      }
    }
    verdict_.evidence = fmt::format("{} stalls were due, and {} flows followed to their end", stalls_due_, flows_);
    if (flows_ == 0 && verdict_.breaches.empty()) verdict_.outcome = Verdict::Outcome::untested;
    return verdict_;
  }

 private:
  /// Whether the worker was down, by a scenario event or by an unlisted restart such as after a power cut.
  bool was_down(WorkerId worker, Duration from, Duration to) const {
    const auto& events = run_.scenario.events;
    return restart_after(run_.logs[worker], from) != nullptr ||
           std::any_of(events.begin(), events.end(), [&](const Event& event) {
             return hits_worker(event, worker) && event.at <= to + kClockTolerance && from <= end_of(event);
           });
  }

  /// When a stall must show. After a pause, a switch or peer sends what it had held, which restarts the silence.
  Duration stall_due(const FlowHistory& history, Duration outage) const {
    Duration due = outage + kStallDeadline;
    for (const Event* pause : pauses_) {
      const bool holds_packets =
          !pause->switches.empty() || hits_worker(*pause, history.source()) || hits_worker(*pause, history.target());
      if (holds_packets && outage < end_of(*pause) && end_of(*pause) <= due) due = end_of(*pause) + kStallDeadline;
    }
    return due;
  }

  void check_stalls(const FlowHistory& history, WorkerId worker, const std::vector<const LogEntry*>& end) {
    for (const Event& event : run_.scenario.events) {
      const Duration due = stall_due(history, event.at);
      if (!is_total(event) || due >= std::min(end_of(event), last_entry_)) continue;
      if (!cuts_off(routing_, event, *history.job, *history.flow) || was_down(worker, event.at, due)) continue;
      ++stalls_due_;
      if (!showed_flowing(end, due)) continue;
      add_breach(verdict_, history.describe(due, fmt::format("{} still showed a flowing stream, {} into a {}",
                                                             run_.scenario.workers[worker].name,
                                                             to_string(due - event.at), to_string(event.action))));
    }
  }

  /// Earlier bursts are covered by the order of delivery. The last must arrive, or someone must be told.
  void check_last_burst(const FlowHistory& history) {
    const auto sent = std::find_if(history.sender.rbegin(), history.sender.rend(),
                                   [](const LogEntry* entry) { return entry->kind == LogKind::sent; });
    if (sent == history.sender.rend()) return;
    ++flows_;
    const LogEntry& burst = **sent;
    const bool has_arrived = std::any_of(history.receiver.begin(), history.receiver.end(), [&](const LogEntry* entry) {
      return entry->kind == LogKind::held && entry->generation == burst.generation && entry->offset >= burst.offset;
    });
    const Duration over = run_.scenario.duration + kGracePeriod;
    const bool was_shown = !showed_flowing(history.sender, over) || was_down(history.source(), burst.time, over) ||
                           std::any_of(history.sender.rbegin(), sent, [](auto* e) { return is_not_flowing(e->kind); });
    if (has_arrived || was_shown || restart_after(run_.logs[history.target()], burst.time) != nullptr) return;
    const WorkerLog& log = run_.logs[history.source()];
    if (std::any_of(log.begin(), log.end(), [](const LogEntry& entry) { return entry.kind == LogKind::finished; })) {
      add_breach(verdict_, history.describe(burst.time, "the sender finished, but its last burst never arrived"));
    } else {
      add_note(verdict_, history.describe(burst.time, "the last burst was still flowing when the run ended"));
    }
  }

  const Run& run_;
  IdealRouting routing_{run_.scenario};
  Verdict verdict_{.promise = "Failures show", .outcome = Verdict::Outcome::kept};
  std::vector<const Event*> pauses_;  // In the order that they end.
  Duration last_entry_{};
  size_t stalls_due_ = 0;
  size_t flows_ = 0;
};

}  // namespace

Verdict check_never_silent(const Run& run) { return SilenceCheck(run).run(); }

}  // namespace taketurns
