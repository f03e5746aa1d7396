// The first promise: an acknowledged byte is delivered exactly once, intact and in order.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "audit/checks.h"
#include "audit/flow_history.h"
#include "audit/outages.h"

namespace taketurns {
namespace {

/// Replays the entries of one generation of one flow, in order of time.
class StreamCheck {
 public:
  StreamCheck(const Run& run, const FlowHistory& history, Verdict& verdict)
      : run_(run), history_(history), verdict_(verdict) {}

  /// Returns how many bytes were acknowledged.
  uint64_t replay(std::vector<const LogEntry*> entries) {
    std::stable_sort(entries.begin(), entries.end(), [](auto* a, auto* b) { return a->time < b->time; });
    for (const LogEntry* entry : entries) {
      if (entry->kind == LogKind::held) held_entries_.emplace(entry->offset, entry);
    }
    for (const LogEntry* entry : entries) {
      if (entry->kind == LogKind::sender_opened) on_sender_opened(*entry);
      if (entry->kind == LogKind::acknowledged) on_acknowledged(*entry);
      if (entry->kind == LogKind::receiver_opened) on_receiver_opened(*entry);
      if (entry->kind == LogKind::held) on_held(*entry);
      if (entry->kind == LogKind::committed) on_committed(*entry);
      if (entry->kind == LogKind::corrupt) breach(*entry, "the message at byte {} is not what was sent", entry->offset);
    }
    return acknowledged_ ? acknowledged_->offset : 0;
  }

 private:
  /// One process's time as the stream's receiver.
  struct Receiver {
    Duration opened{};
    uint64_t next_iteration = 0;
    uint64_t committed = 0;
  };

  template <typename... Values>
  void breach(const LogEntry& entry, fmt::format_string<Values...> what, Values&&... values) {
    add_breach(verdict_, history_.describe(entry.time, fmt::format(what, std::forward<Values>(values)...)));
  }

  /// Whether the worker had lost, by `now`, what it may have saved at `written`.
  bool lost_disk(WorkerId worker, Duration written, Duration now) const {
    const auto overlaps = [&](Duration from, Duration to) {
      return from <= now + kEventTolerance && written <= to + kEventTolerance;
    };
    const auto takes_disk = [&](const Event& event) {
      return (event.action == Action::wipe || event.action == Action::rollback) && hits_worker(event, worker) &&
             overlaps(event.at, played_by(run_, worker, end_of(event)));
    };
    const auto restarts_without_disk = [&](const LogEntry& entry) {
      const bool has_none = entry.kind == LogKind::ephemeral || entry.kind == LogKind::lost_disk;
      return has_none && entry.life > 0 && overlaps(entry.time, entry.time);
    };
    return std::any_of(run_.scenario.events.begin(), run_.scenario.events.end(), takes_disk) ||
           std::any_of(run_.logs[worker].begin(), run_.logs[worker].end(), restarts_without_disk);
  }

  /// Logs are not synced, so a power cut on the receiver's host may lose the end of its log.
  bool may_be_unlogged(Duration time) const {
    const WorkerLog& log = run_.logs[history_.target()];
    const HostPart* part = run_.part_of(history_.target());
    if (part != nullptr && part->ending == HostPart::Ending::lost && log.back().time <= time) return true;
    const LogEntry* restart = restart_after(log, time);
    return restart != nullptr && !is_killed_between(run_.scenario, history_.target(), time, restart->time);
  }

  /// When the receiving process that wrote this began.
  Duration start_of(const LogEntry& entry) const {
    const WorkerLog& log = run_.logs[history_.target()];
    return std::find_if(log.begin(), log.end(), [&](const LogEntry& other) { return other.life == entry.life; })->time;
  }

  void on_sender_opened(const LogEntry& entry) {
    if (entry.offset < sender_acknowledged_ && !lost_disk(history_.source(), acknowledged_->time, entry.time)) {
      breach(entry, "the sender had reported {} bytes acknowledged, and restarted at {} on its own disk",
             sender_acknowledged_, entry.offset);
    }
    sender_acknowledged_ = std::min(sender_acknowledged_, entry.offset);
  }

  void on_acknowledged(const LogEntry& entry) {
    const auto [first, last] = held_entries_.equal_range(entry.offset);
    const Duration tolerance = clock_tolerance(run_, history_.source(), history_.target());
    if (first == last && may_be_unlogged(entry.time)) {
      add_note(verdict_, history_.describe(entry.time, "unchecked, since a crash of the host cut the receiver's log"));
    } else if (first == last || first->second->time > entry.time + tolerance) {
      breach(entry, "{} bytes were acknowledged before the receiver held them", entry.offset);
    } else if (std::any_of(first, last, [&](const auto& held) { return held.second->digest != entry.digest; })) {
      breach(entry, "the two ends' digests of the first {} bytes differ", entry.offset);
    }
    sender_acknowledged_ = std::max(sender_acknowledged_, entry.offset);
    if (!acknowledged_ || entry.offset >= acknowledged_->offset) acknowledged_ = &entry;
  }

  void on_receiver_opened(const LogEntry& entry) {
    if (entry.offset > 0 && !held_entries_.contains(entry.offset) && !may_be_unlogged(start_of(entry) - Duration(1))) {
      breach(entry, "the receiver resumed at byte {}, which it had never reached", entry.offset);
    }
    if (acknowledged_ && entry.offset < acknowledged_->offset && !is_receiver_behind_ &&
        !lost_disk(history_.target(), acknowledged_->time, entry.time)) {
      breach(entry, "{} bytes had been acknowledged, and the receiver restarted at {} on its own disk",
             acknowledged_->offset, entry.offset);
    }
    is_receiver_behind_ = acknowledged_ && entry.offset < acknowledged_->offset;
    receivers_[entry.life] = {entry.time, entry.iteration, entry.offset};
  }

  void on_held(const LogEntry& entry) {
    Receiver& receiver = receivers_[entry.life];
    if (entry.iteration != receiver.next_iteration) {
      breach(entry, "burst {} came where {} was due", entry.iteration, receiver.next_iteration);
    }
    receiver.next_iteration = entry.iteration + 1;
  }

  void on_committed(const LogEntry& entry) {
    Receiver& receiver = receivers_[entry.life];
    const uint64_t from = std::exchange(receiver.committed, entry.offset);
    if (entry.offset <= from) return;
    if (committed_ && from < committed_->offset) {
      // With both disks lost, neither end can know what was delivered. The promise excludes this case.
      const Duration written = committed_->time;
      if (!lost_disk(history_.source(), written, entry.time) || !lost_disk(history_.target(), written, entry.time)) {
        breach(entry, "bytes {} to {} were delivered twice", from, std::min(entry.offset, committed_->offset));
      } else {
        add_note(verdict_, history_.describe(entry.time, fmt::format("both ends had lost their history, and went back "
                                                                     "to byte {} as from a checkpoint",
                                                                     from)));
        if (acknowledged_ && acknowledged_->time < receiver.opened) acknowledged_ = nullptr;
        sender_acknowledged_ = acknowledged_ ? sender_acknowledged_ : 0;
      }
    }
    committed_ = &entry;
  }

  const Run& run_;
  const FlowHistory& history_;
  Verdict& verdict_;

  std::multimap<uint64_t, const LogEntry*> held_entries_;  // By offset.
  std::map<uint32_t, Receiver> receivers_;                 // By life.
  const LogEntry* acknowledged_ = nullptr;                 // The furthest.
  const LogEntry* committed_ = nullptr;                    // The latest.
  uint64_t sender_acknowledged_ = 0;
  bool is_receiver_behind_ = false;
};

void note_generations(const Run& run, const Job& job, Verdict& verdict) {
  std::map<uint64_t, Duration> beginnings;
  for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
    for (const LogEntry& entry : run.logs[job.first_worker + rank]) {
      if (entry.kind != LogKind::generation) continue;
      Duration& beginning = beginnings.try_emplace(entry.generation, entry.time).first->second;
      beginning = std::min(beginning, entry.time);
    }
  }
  for (const auto& [generation, time] : beginnings) {
    add_note(verdict, fmt::format("{} at {:.3f} s: its history was gone, and a new generation began", job.name,
                                  to_seconds(time)));
  }
}

}  // namespace

Verdict check_exactly_once(const Run& run) {
  Verdict verdict{.promise = "Exactly once, intact, in order", .outcome = Verdict::Outcome::kept};
  uint64_t acknowledged = 0;
  size_t streams = 0;
  for (const Job& job : run.scenario.jobs) {
    for (const FlowHistory& history : flow_histories(run, job)) {
      std::map<uint64_t, std::vector<const LogEntry*>> generations;
      for (const auto* end : {&history.receiver, &history.sender}) {
        for (const LogEntry* entry : *end) generations[entry->generation].push_back(entry);
      }
      for (auto& [generation, entries] : generations) {
        acknowledged += StreamCheck(run, history, verdict).replay(std::move(entries));
        ++streams;
      }
    }
    note_generations(run, job, verdict);
  }
  verdict.evidence = fmt::format("{} acknowledged on {} streams", to_string(Bytes(acknowledged)), streams);
  if (acknowledged == 0) leave_untested(verdict, "no byte was acknowledged, so there is none to check");
  return verdict;
}

}  // namespace taketurns
