// Turns the workers' logs into rows.
#include "workload/record.h"

#include <algorithm>
#include <map>

namespace taketurns {
namespace {

struct RankEntry {
  uint32_t rank = 0;
  const LogEntry* entry = nullptr;
};

/// Follows one job's logs in order of time. A row is due when every flow of a burst has been both sent and held.
///
/// A worker that restarts may repeat its part of a burst that is over, which makes no row. Only if the whole job
/// forgets a burst and does it again are there two.
class JobRecorder {
 public:
  JobRecorder(const Scenario& scenario, JobId job, Record& record)
      : scenario_(scenario), id_(job), job_(scenario.jobs[job]), record_(record), last_end_(job_.start) {}

  void add(const RankEntry& seen) {
    const LogEntry& entry = *seen.entry;
    if (entry.kind == LogKind::sent) mark(entry, &Marks::sent, {seen.rank, entry.peer});
    if (entry.kind == LogKind::held) mark(entry, &Marks::held, {entry.peer, seen.rank});
    if (entry.kind == LogKind::receiver_opened) forget_held(entry, {entry.peer, seen.rank});
    if (entry.kind == LogKind::resumed) resumptions_.push_back(&entry);
    if (entry.kind == LogKind::finished) finishes_[seen.rank] = entry.time;
  }

  /// Gives up the burst that is still under way: when one of its senders came back too late to repeat it, or else when
  /// the run ended.
  void close() {
    const auto pending = latest_under_way(kForever);
    if (pending == open_.end()) return;
    const Marks& marks = pending->second;
    Duration end = scenario_.duration + kGracePeriod;
    for (const auto& [flow, time] : marks.sent) {
      const auto finish = finishes_.find(flow.first);
      if (!marks.held.contains(flow) && finish != finishes_.end()) end = std::min(end, finish->second);
    }
    add_row(pending->first, latest(marks.sent), end, false);
  }

 private:
  using BurstKey = std::pair<uint64_t, uint64_t>;  // Generation and iteration.
  using Ends = std::pair<uint32_t, uint32_t>;      // Source and target.
  using Times = std::map<Ends, Duration>;
  struct Marks {
    Times sent;
    Times held;
  };
  using Open = std::map<BurstKey, Marks>;

  static Duration latest(const Times& times) {
    Duration time = Duration::min();
    for (const auto& [flow, when] : times) time = std::max(time, when);
    return time;
  }

  void mark(const LogEntry& entry, Times Marks::*kind, Ends flow) {
    const BurstKey key(entry.generation, entry.iteration);
    Marks& marks = open_[key];
    (marks.*kind)[flow] = entry.time;
    if (marks.sent.size() < job_.flows.size() || marks.held.size() < job_.flows.size()) return;
    const Duration start = latest(marks.sent);
    const Duration end = latest(marks.held);
    open_.erase(key);
    if (key != expected_) give_up_for(key, start);
    add_row(key, start, end, true);
    forget_before(key, start);
  }

  /// A receiver that opens before a burst that it had held has crashed before its commit, and must get it again.
  void forget_held(const LogEntry& opened, Ends flow) {
    for (auto& [key, marks] : open_) {
      if (key.first == opened.generation && key.second >= opened.iteration) marks.held.erase(flow);
    }
  }

  /// The latest unfinished burst that the job handed over completely, since the last row and before `time`.
  Open::iterator latest_under_way(Duration time) {
    auto found = open_.end();
    for (auto burst = open_.begin(); burst != open_.end(); ++burst) {
      const bool is_new = burst->first == expected_ || burst->first.first > expected_.first;
      if (is_new && burst->second.sent.size() == job_.flows.size() && latest(burst->second.sent) < time) found = burst;
    }
    return found;
  }

  /// The job has resumed at another burst. Records the burst that it had under way as failed at that moment.
  void give_up_for(BurstKey next, Duration next_start) {
    const auto pending = latest_under_way(next_start);
    if (pending == open_.end()) return;
    const Duration start = latest(pending->second.sent);
    const auto resumed = std::find_if(resumptions_.begin(), resumptions_.end(), [&](const LogEntry* entry) {
      return entry->time > start && entry->generation == next.first && entry->iteration <= next.second;
    });
    if (resumed == resumptions_.end()) return;
    // After a rollback to the middle of a burst the job repeats part of it. That time belongs to the failed row.
    const auto part = open_.find({next.first, next.second - 1});
    const Duration part_end = part == open_.end() ? Duration::min() : latest(part->second.held);
    add_row(pending->first, start, std::max((*resumed)->time, std::min(part_end, next_start)), false);
  }

  /// Marks of the next burst stay, since on many hosts the order of times is only as good as their clocks.
  void forget_before(BurstKey done, Duration start) {
    const BurstKey next(done.first, done.second + 1);
    std::erase_if(open_, [&](const Open::value_type& burst) {
      return burst.first != next || std::max(latest(burst.second.sent), latest(burst.second.held)) < start;
    });
  }

  void add_row(BurstKey key, Duration start, Duration end, bool ok) {
    // Going back by one burst means only that a crash came before its commit.
    if (key.first != expected_.first || key.second + 1 < expected_.second) ++generation_;
    start = std::max(start, last_end_);
    record_.push_back({.job = id_,
                       .iteration = rows_++,
                       .step = static_cast<uint32_t>(key.second % job_.steps.size()),
                       .compute_start = last_end_,
                       .start = start,
                       .end = std::max(end, start),
                       .ok = ok,
                       .generation = generation_});
    last_end_ = record_.back().end;
    expected_ = {key.first, key.second + 1};
  }

  const Scenario& scenario_;
  const JobId id_;
  const Job& job_;
  Record& record_;

  Open open_;
  std::vector<const LogEntry*> resumptions_;
  std::map<uint32_t, Duration> finishes_;

  BurstKey expected_;
  Duration last_end_;
  uint64_t rows_ = 0;
  uint32_t generation_ = 0;
};

}  // namespace

Record make_record(const Scenario& scenario, const Logs& logs) {
  Record record;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    const Job& job = scenario.jobs[id];
    std::vector<RankEntry> entries;
    for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
      for (const LogEntry& entry : logs[job.first_worker + rank]) entries.push_back({rank, &entry});
    }
    std::stable_sort(entries.begin(), entries.end(),
                     [](const RankEntry& a, const RankEntry& b) { return a.entry->time < b.entry->time; });
    JobRecorder recorder(scenario, id, record);
    for (const RankEntry& seen : entries) recorder.add(seen);
    recorder.close();
  }
  return record;
}

std::optional<Duration> Run::stopped_at() const {
  if (parts.empty() || std::ranges::count(parts, HostPart::Ending::complete, &HostPart::ending) > 0) return {};
  return std::ranges::min(parts, {}, &HostPart::until).until;
}

std::span<const Burst> bursts_of(const Record& record, JobId job) {
  const auto [first, last] = std::equal_range(record.begin(), record.end(), Burst{.job = job},
                                              [](const Burst& a, const Burst& b) { return a.job < b.job; });
  return {first, last};
}

}  // namespace taketurns
