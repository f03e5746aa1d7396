// Finds the part of a learned burst that the job sends while it is still computing.
#pragma once

#include <vector>

#include "taketurns/units.h"

namespace taketurns {

/// Where a job waits for the network, the pause that follows is as long however late it begins. Where it computes on,
/// as it does between DDP's buckets, the pause ends on time however late it begins. Contention shows which is which.
/// Places are counted in bytes from the start of the burst.
class Overlap {
 public:
  enum class Verdict : uint8_t {
    none,
    true_start,   // The job waits here, and not where bursts were thought to begin. This is now place zero.
    false_start,  // They were once thought to begin here.
  };

  /// A pause ends. The one that begins a burst is at place zero.
  Verdict on_pause(Bytes place, Duration length, Time now);
  /// Comes after the pause that began the burst. All is forgotten if the size is another than before.
  void on_burst(Bytes size, Time now);

  /// Whether the job would be ready no sooner than the bytes, if from `place` they went at `rate`.
  bool has_slack(Bytes place, Rate rate, Time now) const;

 private:
  /// A place at which the job has paused.
  struct Mark {
    Bytes place;
    Bytes origin;         // The place of the last pause before it that followed a wait.
    Duration length{};    // Of the latest pause here.
    Duration since{};     // From the end of the pause at the origin to the end of this one.
    double evidence = 0;  // Positive for overlap, and negative for a wait.
    bool overlapped = false;
    bool was_start = false;
    int bursts_absent = 0;
  };

  bool is_near(Bytes a, Bytes b) const;
  Mark* find(Bytes place);
  void weigh(Mark& mark, Duration length, Time now) const;
  void move_start(Bytes place);

  std::vector<Mark> marks_;
  Bytes size_;
  Bytes origin_;
  Time origin_time_;
};

}  // namespace taketurns
