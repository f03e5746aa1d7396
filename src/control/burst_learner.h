// Finds the bursts of an application that says nothing of them.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "control/runs.h"

namespace taketurns {

/// A shorter silence is a round trip between the steps of a collective, or the host's scheduling.
inline constexpr Duration kMinPause = std::chrono::milliseconds(2);
/// Byte counts that differ by this part of a burst are the same. Buckets are rounded, and small messages come and go.
inline constexpr double kSizeTolerance = 0.01;

inline bool is_near(Bytes a, Bytes b, Bytes burst) { return std::max(a, b) - std::min(a, b) <= burst * kSizeTolerance; }

/// A burst is what a job sends between two long pauses, in which it computes.
///
/// A data-parallel job sends a burst as several buckets. Contention changes the pauses between them, but not the byte
/// counts. So the learner looks for a period: the byte distance at which the longest pause comes back. Two iterations
/// suffice to see it.
///
/// FSDP, tensor-parallel and pipeline jobs send throughout the iteration, and no pause of theirs is a large part of it.
/// Each of their collectives is a burst. Wherever no period holds, a burst is expected to be as large as the last.
///
/// Time and memory per call are bounded.
class BurstLearner {
 public:
  /// Bytes that are not urgent were queued. Returns whether they begin a new burst.
  bool on_queued(Time now, Bytes size);
  /// All that was queued has been delivered. The burst may yet go on.
  void on_drained(Time now);
  /// Bytes that were queued earlier are being sent again, so the time since on_drained() was no pause of the job's.
  void on_resumed() { idle_since_.reset(); }

  /// The forecast of the present burst's whole size. There is none during the first burst.
  std::optional<Bytes> expected_size() const;
  /// Whether the present run may yet turn out to be at most half of that size.
  bool is_short_run() const { return is_short_run_; }
  /// Whether the bytes that were queued last began a run.
  bool run_begins() const { return run_begins_; }

 private:
  struct Pause {
    Bytes position;  // How much had ever been queued before it.
    Duration length;
    int longer_since = 0;  // How many later pauses have been at least as long.
  };

  struct Period {
    Bytes size;
    Duration pause;  // The length of the pause that ends each burst.
    int hits = 0;    // How many bursts have had this size since it was adopted.
    int misses = 0;  // How many of the latest bursts in a row have not.
  };

  Bytes queued() const { return position_ - burst_start_; }
  bool ends_burst(Duration pause);
  bool follow_period(Duration pause);
  bool should_adopt(const Period& found) const;
  bool is_long(Duration pause) const;
  void remember(Duration pause);
  std::optional<Period> find_period() const;
  bool stands_out(const Period& candidate) const;
  Duration pause_at(Bytes position, Bytes tolerance) const;

  std::deque<Pause> pauses_;
  std::optional<Period> period_;
  Runs runs_;
  bool is_short_run_ = false;
  bool run_begins_ = false;
  std::optional<Time> idle_since_;
  Bytes position_;
  Bytes burst_start_;
  Bytes last_size_;
  // The size of the last period that held for long, and the position at which it last did.
  Bytes proven_size_;
  Bytes proven_at_;
};

/// Whether a burst has become so much larger than declared or learned that its size counts as unknown.
inline bool has_outgrown(Bytes size, Bytes expected) { return size > expected * 2; }

}  // namespace taketurns
