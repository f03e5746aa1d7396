#pragma once

#include <atomic>
#include <mutex>

#include "control/turn_policy.h"

namespace taketurns {

/// The one BurstTracker, JobStanding and TurnPolicy of an endpoint's shards, with their calls. Their threads may make
/// them at once.
class SharedBursts {
 public:
  /// With one shard it takes no lock.
  SharedBursts(const Settings& settings, int shards)
      : is_shared_(shards > 1), job_(tracker_, settings.queue_budget), policy_(settings.policy, tracker_, job_) {}

  void declare(Bytes size, Time now) { locked()->declare(size, latest(now)); }
  void suggest(Bytes size, Time now) { locked()->suggest(size, latest(now)); }
  void set_computing(bool is_computing, Time now) {
    computing_ = is_computing ? Word::yes : Word::no;
    locked()->set_computing(is_computing, latest(now));
  }
  /// What the job has last said, if it has ever.
  std::optional<bool> computing() const {
    const Word word = computing_;
    return word == Word::none ? std::nullopt : std::optional(word == Word::yes);
  }
  void on_call_begun(Bytes size) { locked()->on_call_begun(size); }
  void on_call_ended(Time now) { locked()->on_call_ended(latest(now)); }
  void on_queued(BurstPart& part, Bytes size, Time now) { change(&BurstTracker::on_queued, part, size, now); }
  void on_acknowledged(BurstPart& part, Bytes size, Time now) {
    change(&BurstTracker::on_acknowledged, part, size, now);
  }
  void on_discarded(BurstPart& part, Bytes size, Time now) { change(&BurstTracker::on_discarded, part, size, now); }
  void on_resumed(BurstPart& part, Bytes size, Time now) { change(&BurstTracker::on_resumed, part, size, now); }
  void on_path_alive(Time now) { locked()->on_path_alive(latest(now)); }
  void on_round_trip(Duration time) {
    const Locked tracker = locked();
    tracker->on_round_trip(time);
    job_.on_round_trip(time);
  }
  void on_report(const void* source, const ProgressReport& report, Time now) {
    locked().job.on_report(source, report, latest(now));
  }
  void on_flow_busy(bool busy) {
    const Locked tracker = locked();
    tracker->on_flow_busy(busy);
    busy_flows_.store(tracker->busy_flows(), std::memory_order_relaxed);
  }
  void on_news(const BurstNews& news, Time now) { locked().job.on_news(news, latest(now)); }
  void set_bids(const Bids& bids) { locked()->set_bids(bids); }

  int busy_flows() const { return busy_flows_.load(std::memory_order_relaxed); }
  Share share_of(const Params& params, const BurstPart& part, const FlowFacts& flow) const {
    const Locked held = locked();
    return policy_.share_of(params, part, flow);
  }
  std::optional<ProgressReport> progress_report(Time now) const { return locked().job.report(latest(now)); }
  std::optional<BurstNews> news(Time now) const { return locked().job.news(latest(now)); }
  Duration news_interval() const { return locked().job.news_interval(); }
  bool needs_news() const { return locked().job.needs_news(); }
  std::optional<BurstProgress> progress(const BurstPart& part) const { return locked()->progress(part); }
  uint64_t begun() const { return locked()->begun(); }
  Rate best_rate() const { return locked()->best_rate(); }
  BurstStatistics statistics() const { return locked()->statistics(); }

 private:
  enum class Word : uint8_t { none, yes, no };  // An atomic optional would need libatomic under Clang.

  struct Locked {
    BurstTracker* operator->() const { return &tracker; }

    BurstTracker& tracker;
    JobStanding& job;
    std::unique_lock<std::mutex> lock;
  };

  // Each call takes far less time than a sleep would, so a thread first tries again.
  Locked locked() const {
    constexpr int kTries = 256;
    std::unique_lock lock(mutex_, std::defer_lock);
    for (int tries = 0; is_shared_ && !lock; ++tries) tries < kTries ? void(lock.try_lock()) : lock.lock();
    return {tracker_, job_, std::move(lock)};
  }
  void change(void (BurstTracker::*event)(BurstPart&, Bytes, Time), BurstPart& part, Bytes size, Time now) {
    const Locked held = locked();
    (tracker_.*event)(part, size, latest(now));
    job_.follow(part);
  }
  /// Keeps the tracker's time from going back, since each shard reads the clock by itself. The lock must be held.
  Time latest(Time now) const { return latest_ = std::max(latest_, now); }

  const bool is_shared_;
  std::atomic<int> busy_flows_ = 1;  // Flows read it for each batch.
  std::atomic<Word> computing_ = Word::none;
  alignas(64) mutable std::mutex mutex_;
  mutable Time latest_ = Time::min();
  mutable BurstTracker tracker_;
  mutable JobStanding job_;
  mutable TurnPolicy policy_;
};

}  // namespace taketurns
