#pragma once

#include "control/law_view.h"

namespace taketurns {

/// Learns the size of the path's buffer from losses, and counts the times that others fill it while the flow yields.
///
/// That is proof where drains give none: on a short buffer TCP's queue is often empty by chance, and beside flows that
/// already compete it empties in their drains.
class OverflowWatch {
 public:
  /// `part` is of a round trip's packets.
  void on_lost(const LawView& law, double part);
  void on_timing(const LawView& law, double periods, bool competes);
  /// A drain has left no queue.
  void on_emptied(const LawView& law);
  /// A starved flow has met a loss, or a queue that is nearly full. Returns whether that is a new overflow.
  bool count(const LawView& law);
  /// Returns true once for each time that there have been enough. A flow that `trusts` its neighbours needs more.
  bool take_proof(const LawView& law, double trust);

  /// The queue at the latest losses.
  Seconds buffer() const { return buffer_; }
  bool is_shallow(const LawView& law) const;
  /// It is not shallow, but urgent bursts overflow it by themselves.
  bool is_middling(const LawView& law) const;
  bool is_deep(const LawView& law) const;
  bool is_full(const LawView& law) const;
  bool is_nearly_full(const LawView& law) const;
  /// The flow has lost nothing for a few periods between drains.
  bool is_calm() const;

 private:
  Seconds buffer_{};
  Seconds longest_{};      // While the flow yielded. A loss may be known only once the queue has fallen.
  double calm_for_ = 1e9;  // In periods.
  double strays_ = 0;      // Losses behind no queue, which are a cable's or a policer's. This count fades,
  double count_ = 0;       // as does that of the overflows.
  Time next_ = Time::min();
};

}  // namespace taketurns
