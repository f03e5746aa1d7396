#pragma once

#include <atomic>
#include <mutex>

#include "control/burst_tracker.h"

namespace taketurns {

/// The one BurstTracker of an endpoint's shards, with the same calls. Their threads may make them at once.
class SharedBursts {
 public:
  /// With one shard it takes no lock.
  SharedBursts(const Settings& settings, int shards) : is_shared_(shards > 1), tracker_(settings) {}

  void declare(Bytes size, Time now) { locked()->declare(size, latest(now)); }
  void suggest(Bytes size, Time now) { locked()->suggest(size, latest(now)); }
  void on_queued(BurstPart& part, Bytes size, Time now) { locked()->on_queued(part, size, latest(now)); }
  void on_acknowledged(BurstPart& part, Bytes size, Time now) { locked()->on_acknowledged(part, size, latest(now)); }
  void on_discarded(BurstPart& part, Bytes size, Time now) { locked()->on_discarded(part, size, latest(now)); }
  void on_resumed(BurstPart& part, Bytes size, Time now) { locked()->on_resumed(part, size, latest(now)); }
  void on_arrival(Time now) { locked()->on_arrival(latest(now)); }
  void on_path_alive(Time now) { locked()->on_path_alive(latest(now)); }
  void on_round_trip(Duration time) { locked()->on_round_trip(time); }
  void on_report(const void* source, const ProgressReport& report, Time now) {
    locked()->on_report(source, report, latest(now));
  }
  void on_flow_busy(bool busy) {
    const Locked tracker = locked();
    tracker->on_flow_busy(busy);
    busy_flows_.store(tracker->busy_flows(), std::memory_order_relaxed);
  }
  void set_bids(const Bids& bids) { locked()->set_bids(bids); }

  int busy_flows() const { return busy_flows_.load(std::memory_order_relaxed); }
  double bid_part() const { return locked()->bid_part(); }
  std::optional<ProgressReport> progress_report(Time now) const { return locked()->progress_report(latest(now)); }
  std::optional<BurstProgress> progress(const BurstPart& part) const { return locked()->progress(part); }
  uint64_t begun() const { return locked()->begun(); }
  Rate best_rate() const { return locked()->best_rate(); }
  BurstStatistics statistics() const { return locked()->statistics(); }

 private:
  struct Locked {
    BurstTracker* operator->() const { return &tracker; }

    BurstTracker& tracker;
    std::unique_lock<std::mutex> lock;
  };

  // Each call takes far less time than a sleep would, so a thread first tries again.
  Locked locked() const {
    constexpr int kTries = 256;
    std::unique_lock lock(mutex_, std::defer_lock);
    for (int tries = 0; is_shared_ && !lock; ++tries) tries < kTries ? void(lock.try_lock()) : lock.lock();
    return {tracker_, std::move(lock)};
  }
  /// Keeps the tracker's time from going back, since each shard reads the clock by itself. The lock must be held.
  Time latest(Time now) const { return latest_ = std::max(latest_, now); }

  const bool is_shared_;
  std::atomic<int> busy_flows_ = 1;  // Flows read it for each batch.
  alignas(64) mutable std::mutex mutex_;
  mutable Time latest_ = Time::min();
  mutable BurstTracker tracker_;
};

}  // namespace taketurns
