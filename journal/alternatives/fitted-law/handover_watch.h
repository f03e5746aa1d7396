#pragma once

namespace taketurns {

/// Sees a neighbour's burst end, as a fall of the queue. Queues and times are in queue budgets.
class HandoverWatch {
 public:
  /// Whether this sample shows a handover. It stands for the time `elapsed`, in a burst that takes `length` alone.
  bool on_queue(double queue, double elapsed, double length);

  /// The queue may be on its way down to one.
  bool is_near(double queue) const;

 private:
  double smoothed_ = 0;
  double peak_ = 0;  // Since the last handover.
};

}  // namespace taketurns
