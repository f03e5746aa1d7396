#pragma once

#include "control/params.h"

namespace taketurns {

/// Weighs the evidence that a path carries competing traffic. It is what a flow remembers of its neighbours between
/// bursts.
///
/// Each drain that the queue outlasts adds to the evidence, and each that empties it takes most of that away. No
/// verdict lasts by itself, so flows that compete with each other by mistake stop once they have drained the queue
/// together.
class Suspicion {
 public:
  explicit Suspicion(const Params& params) : params_(params) {}

  /// There is enough evidence to claim buffer space.
  bool is_strong() const { return evidence_ >= 1; }
  /// A claim has been followed by a drain that the queue outlasted too.
  bool is_confirmed() const { return evidence_ > 1 + params_.held_evidence / 2; }
  /// There is less than one such drain would give.
  bool is_slight() const { return evidence_ < params_.held_evidence / 2; }
  /// From 0 to 1: how often other Taketurns flows have lately emptied the queue.
  double crowding() const { return crowding_; }

  /// For each drain, whatever its outcome.
  void on_drain();
  /// `weight` is 1 if no other sender gave way in the drain.
  void on_held(double weight);
  /// `is_shared` says that other flows had most of the link, so it was they who emptied the queue.
  void on_emptied(bool is_shared);
  /// This says less, since a claim can make TCP back off to nearly nothing.
  void on_emptied_after_claim() { evidence_ *= params_.kept_after_claim; }
  /// The buffer has overflowed though the flow made no claim. Taketurns flows seldom fill it, and least of all if its
  /// queue is many `levels` long, unless they have only just started.
  void on_overflow(double levels, double weight);
  /// The queue has been too short to hold the flow back, for this many periods between drains.
  void on_short_queue(double periods);
  /// The claims have turned out to be against other Taketurns flows.
  void on_own_flood() {
    evidence_ = 0;
    crowding_ = 1;
  }
  /// The delay has turned out to be part of the route.
  void dismiss() { evidence_ = 0; }

 private:
  const Params& params_;
  double evidence_ = 0;
  double crowding_ = 0;
  int drains_ = 0;
};

}  // namespace taketurns
