// Makes jobs take turns, by sending the head of each burst in the low class.
#pragma once

#include <deque>
#include <vector>

#include "control/burst_learner.h"
#include "nccl_classes/policy.h"

namespace taketurns::nccl::classes {

/// The least share of a link that the switches must give the low class.
inline constexpr double kLowShare = 0.1;
/// The part of a burst that is its head.
inline constexpr double kHeadPart = 1.0 / 24;
// A flow has at least its equal part of each class's share, whatever its neighbours do. So this is the bound.
static_assert(kHeadPart / kLowShare + (1 - kHeadPart) / (1 - kLowShare) <= 1.5);

/// A burst that begins during another job's crawls through its head, so the earlier one finishes first and the two
/// drift apart. Alone on a link, either class has all of it.
///
/// Classes are fixed before their slices exist, so the policy predicts that the job will repeat its last iteration,
/// slice for slice. A job that has not been doing so stays in the high class. So does a head that turns out to
/// fall on another burst than its own.
class BurstPolicy final : public ClassPolicy {
 public:
  void on_slice(Bytes size, Time now) override;
  void on_drained(Time now) override;
  BlockClasses choose(uint64_t block) override;
  uint64_t confirm(Bytes size, Time now) override;

 private:
  /// What the learner takes for one burst. Places count slices from its start.
  struct Iteration {
    uint64_t slices = 0;
    Bytes size;
    Bytes largest_slice;
    double sum_of_squares = 0;     // Of the slices' sizes. Small messages hardly change it, but other slicing does.
    std::vector<uint64_t> pauses;  // The places before which the stream was silent, in order.
  };
  struct Head {
    uint64_t from;
    uint64_t until;
    Bytes offset;  // What the iteration sends before its burst.
    Bytes burst;
    Bytes first_slice;
  };

  bool has_repeated() const;
  void end_iteration();
  std::vector<uint64_t> usual_pauses() const;
  void find_heads();

  BurstLearner learner_;
  Time drained_at_ = kNever;
  uint64_t start_ = 0;                                      // The number of the present iteration's first slice.
  Bytes burst_offset_;                                      // What it had sent at the last pause.
  std::optional<std::pair<uint64_t, uint64_t>> last_head_;  // The start of its iteration, and its place.
  Iteration present_;
  Iteration last_;
  std::deque<Iteration> recent_;  // Since the job last changed.

  std::vector<Bytes> sent_before_{Bytes()};  // By place in the present iteration.
  int repeats_ = 0;                          // How many iterations in a row were as large as the one before.
  int repeats_needed_ = 2;
  uint64_t period_ = 0;  // In slices.
  std::vector<Head> heads_;
};

}  // namespace taketurns::nccl::classes
