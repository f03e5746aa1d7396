// Finds the bursts of an application that declares none.
#pragma once

#include <deque>
#include <optional>

#include "control/overlap.h"

namespace taketurns {

/// A training job sends an iteration as many pieces. The pauses between them vary with contention, but the byte counts
/// do not. So an iteration is the byte distance at which the longest recurring pause comes back, and two iterations
/// suffice to see it. Time and memory per call are bounded.
class BurstLearner {
 public:
  /// Bytes that are not urgent were queued. Returns whether they begin a new burst.
  bool on_queued(Time now, Bytes size);
  /// All that was queued has been delivered. The burst may yet go on.
  void on_drained(Time now);
  /// Bytes that were queued earlier are being sent again, so the time since on_drained() was no pause of the job's.
  void on_resumed() { idle_since_.reset(); }

  /// The whole size of the present burst, never less than what it has queued. Nothing while that is unknown, or once
  /// the burst has far outgrown the forecast. It can change at any on_queued().
  std::optional<Bytes> expected_size() const;
  const Overlap& overlap() const { return overlap_; }

 private:
  struct Pause {
    Bytes position;  // How much had ever been queued before it.
    Duration length;
    int outdone = 0;  // By this many later pauses.
  };

  struct Rhythm {
    Bytes size;
    Duration pause;
    bool exact = true;
    Duration held{};  // All the pauses that it has foretold.
  };

  bool on_pause(Duration pause, Time now);
  bool ends_burst(Duration pause);
  bool follow_rhythm(Duration pause);
  bool should_adopt(const Rhythm& found) const;
  void remember(Duration pause);
  std::optional<Rhythm> find_exact_rhythm() const;
  std::optional<Rhythm> find_loose_rhythm() const;
  bool stands_out(const Rhythm& candidate) const;
  Duration pause_at(Bytes position, Bytes slack) const;

  std::deque<Pause> pauses_;
  std::optional<Rhythm> rhythm_;
  Overlap overlap_;
  std::optional<Time> idle_since_;
  Bytes position_;
  Bytes burst_start_;
  // Of the last rhythm that held for long, and the position at which it last did.
  Bytes proven_size_;
  Bytes proven_at_;
  Duration pause_before_burst_{};
  int misses_ = 0;  // Bursts in a row that had another size than the rhythm's.
};

}  // namespace taketurns
