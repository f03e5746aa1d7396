// The second promise: a cut link or dead peer stalls or fails its flows visibly, and nothing just goes missing.
#include <fmt/core.h>

#include <algorithm>

#include "audit/blackouts.h"
#include "audit/checks.h"
#include "audit/doubts.h"
#include "audit/flow_history.h"
#include "audit/outages.h"

namespace taketurns {
namespace {

constexpr Duration kStallDeadline = std::chrono::seconds(1) + kStallAllowance;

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

struct Stretch {
  Duration from{};
  Duration until{};
};

/// The first time within `whole` that lies in none of `holes`, which are in order of their beginnings.
std::optional<Duration> first_outside(Stretch whole, const std::vector<Stretch>& holes) {
  for (const Stretch& hole : holes) {
    if (hole.from <= whole.from) whole.from = std::max(whole.from, hole.until);
  }
  return whole.from < whole.until ? std::optional(whole.from) : std::nullopt;
}

bool has_finished(const WorkerLog& log) { return std::ranges::count(log, LogKind::finished, &LogEntry::kind) > 0; }

class SilenceCheck {
 public:
  explicit SilenceCheck(const Run& run) : run_(run), changes_(run.scenario.changes()) {
    for (const WorkerLog& log : run.logs) {
      if (!log.empty()) last_entry_ = std::max(last_entry_, log.back().time);
    }
  }

  Verdict run() {
    for (const Job& job : run_.scenario.jobs) {
      for (const FlowHistory& history : flow_histories(run_, job)) {
        if (!is_tcp(job.policy)) check_stalls(history);  // TCP never shows a stall, nor promises to.
        check_last_burst(history);
      }
    }
    verdict_.evidence = fmt::format("{} stalls were due, and {} flows followed to their end", stalls_due_, flows_);
    if (flows_ == 0) leave_untested(verdict_, "no flow had a burst that could be followed to its end");
    if (stalls_due_ == 0) leave_untested(verdict_, "no outage was long enough that it had to show");
    return verdict_;
  }

 private:
  /// Whether the worker was down, by a scenario event or by an unlisted restart such as after a power cut.
  bool was_down(WorkerId worker, Duration from, Duration to) const {
    const auto& events = run_.scenario.events;
    return restart_after(run_.logs[worker], from) != nullptr ||
           std::any_of(events.begin(), events.end(), [&](const Event& event) {
             return hits_worker(event, worker) && event.at <= to + kEventTolerance && from <= end_of(event);
           });
  }

  /// Until when the worker is known to have run, unless an event or a restart says otherwise.
  Duration watched_until(WorkerId worker) const {
    const HostPart* part = run_.part_of(worker);
    if (part != nullptr && part->ending == HostPart::Ending::lost) return run_.logs[worker].back().time;
    if (part != nullptr && part->ending == HostPart::Ending::stopped) return part->until;
    return has_finished(run_.logs[worker]) ? last_entry_ : run_.scenario.duration + kGracePeriod;
  }

  /// When the worker's end need not show a stall, in order: while it is down itself, and after a pause. A switch or
  /// peer then sends what it had held, which restarts the silence. So does a lapse of any host, which also puts off the
  /// events in it.
  std::vector<Stretch> excuses(const FlowHistory& history, WorkerId worker) const {
    std::vector<Stretch> stretches;
    for (const HostPart& part : run_.parts) {
      for (const Lapse& lapse : part.lapses) stretches.push_back({lapse.from, lapse.until + kStallDeadline});
    }
    for (const Event& event : run_.scenario.events) {
      if (hits_worker(event, worker)) stretches.push_back({event.at - kEventTolerance, end_of(event)});
      const bool holds_packets =
          !event.switches.empty() || hits_worker(event, history.source()) || hits_worker(event, history.target());
      if (event.action == Action::pause && event.until && holds_packets) {
        stretches.push_back({*event.until, *event.until + kStallDeadline});
      }
    }
    const WorkerLog& log = run_.logs[worker];
    for (size_t index = 1; index < log.size(); ++index) {
      const Stretch gap{log[index - 1].time, log[index].time};
      if (log[index].kind != LogKind::started) continue;
      // A listed kill tells when the worker died. Otherwise it may have been at any time since its last entry.
      Duration from = gap.from;
      for (const Event& event : run_.scenario.events) {
        const bool was_killed = event.action != Action::pause && hits_worker(event, worker);
        if (was_killed && end_of(event) <= gap.until) from = std::max(from, end_of(event));
      }
      stretches.push_back({from, gap.until});
    }
    std::ranges::sort(stretches, {}, &Stretch::from);
    return stretches;
  }

  /// When the end showed as flowing, in order.
  std::vector<Stretch> flowing_stretches(WorkerId worker, const std::vector<const LogEntry*>& end) const {
    std::vector<Stretch> stretches;
    bool flows = false;
    for (const LogEntry* entry : end) {
      if (!flows && is_flowing(entry->kind)) stretches.push_back({entry->time, kForever});
      if (flows && is_not_flowing(entry->kind)) stretches.back().until = entry->time;
      flows = is_flowing(entry->kind) || (flows && !is_not_flowing(entry->kind));
    }
    // A new process shows nothing until it has opened its streams.
    for (const LogEntry& entry : run_.logs[worker]) {
      if (entry.kind != LogKind::started) continue;
      for (Stretch& stretch : stretches) {
        if (stretch.from < entry.time) stretch.until = std::min(stretch.until, entry.time);
      }
    }
    return stretches;
  }

  void check_stalls(const FlowHistory& history) {
    std::vector<Blackout> blackouts = blackouts_between(run_.scenario, changes_, history.source(), history.target());
    for (const Blackout& back : blackouts_between(run_.scenario, changes_, history.target(), history.source())) {
      const auto covers = [&](const Blackout& other) { return other.from <= back.from && back.until <= other.until; };
      if (std::ranges::none_of(blackouts, covers)) blackouts.push_back(back);
    }
    if (blackouts.empty()) return;
    check_end(history, history.source(), history.sender, blackouts);
    check_end(history, history.target(), history.receiver, blackouts);
  }

  void check_end(const FlowHistory& history, WorkerId worker, const std::vector<const LogEntry*>& end,
                 const std::vector<Blackout>& blackouts) {
    if (end.empty()) return;
    const std::vector<Stretch> excused = excuses(history, worker);
    const std::vector<Stretch> flowing = flowing_stretches(worker, end);
    const Duration watched = watched_until(worker);
    for (const Blackout& blackout : blackouts) {
      // What is on its way still arrives, and an end may learn of the outage only from the other.
      const Duration deadline = kStallDeadline + 2 * delay_of(*history.flow, blackout.from);
      const Stretch due{blackout.from + deadline, std::min(blackout.until - early_repair(), watched)};
      if (!first_outside(due, excused)) continue;
      ++stalls_due_;
      for (const Stretch& stretch : flowing) {
        const auto time =
            first_outside({std::max(due.from, stretch.from), std::min(due.until, stretch.until)}, excused);
        if (!time) continue;
        const Blackout latest = as_of(run_.scenario, blackout, *time);
        add_late_stall(history.describe(
            *time, fmt::format("{} still showed a flowing stream, {} into a {}", run_.scenario.workers[worker].name,
                               to_string(*time - latest.from), to_string(latest.cause))));
        break;
      }
    }
  }

  /// The flow's one-way delay, with what events have added for the packets that are on their way at this time.
  Duration delay_of(const Flow& flow, Duration time) const {
    Duration delay = run_.scenario.delay_along(flow.route);
    for (const Event& event : run_.scenario.events) {
      const auto is_hit = [&](LinkId link) { return hits_link(run_.scenario, event, link); };
      const bool is_felt = event.at <= time && time - event.impairment.delay < end_of(event);
      if (is_felt && std::ranges::any_of(flow.route, is_hit)) delay += event.impairment.delay;
    }
    return delay;
  }

  /// A worker that is not running can show nothing, and the logs do not say when noise held it up.
  void add_late_stall(const std::string& what) {
    const std::string noise = heavy_noise(run_);
    if (noise.empty()) {
      add_breach(verdict_, what);
    } else {
      add_unjudged_miss(verdict_, noise, fmt::format("{}, but {}", what, noise));
    }
  }

  /// By the clock of another host, a repair may seem to come early.
  Duration early_repair() const { return run_.parts.size() > 1 ? kEventTolerance : Duration(); }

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
    const HostPart* part = run_.part_of(history.target());
    if (part != nullptr && part->ending == HostPart::Ending::lost) {
      add_note(verdict_, history.describe(burst.time, "unchecked, since the receiver's host was lost"));
    } else if (has_finished(run_.logs[history.source()])) {
      add_breach(verdict_, history.describe(burst.time, "the sender finished, but its last burst never arrived"));
    } else {
      add_note(verdict_, history.describe(burst.time, "the last burst was still flowing when the run ended"));
    }
  }

  const Run& run_;
  const std::vector<Change> changes_;
  Verdict verdict_{.promise = "Failures show", .outcome = Verdict::Outcome::kept};
  Duration last_entry_{};
  size_t stalls_due_ = 0;
  size_t flows_ = 0;
};

}  // namespace

Verdict check_never_silent(const Run& run) { return SilenceCheck(run).run(); }

}  // namespace taketurns
