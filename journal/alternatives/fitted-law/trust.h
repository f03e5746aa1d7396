#pragma once

namespace taketurns {

/// A flow's belief that it shares its path only with its own kind, kept from burst to burst as a sum of evidence.
///
/// Among our own kind a roll call often hears a stranger who is not there, so that answer counts for little unless the
/// flow itself asked. A queue that drains is rare beside a stranger, so it counts for much.
class Trust {
 public:
  Trust();

  /// It believes in a stranger.
  bool is_wary() const { return evidence_ < 0; }
  /// How much starvation the flow bears before it acts, in units of its burst's time alone.
  double patience(int trunks) const;

  /// A burst has ended, having been starved for at most so long.
  void on_burst_ended(double starved);
  /// The queue fell as it does when a neighbour's burst ends. Long bursts see many, so `length` is in queue budgets.
  void on_handover(double length);
  /// A roll call drained the queue. Overflow can silence a stranger too, so it tells less `after_loss`.
  void on_own_kind(bool after_loss);
  /// A roll call of others' making left the queue high,
  void on_queue_held();
  /// and it has stayed so for this many more budgets.
  void on_still_held(double time);
  /// The flow's own roll call left the queue standing.
  void on_stranger();

 private:
  void add(double evidence);
  void doubt(double evidence);

  double evidence_ = 0;  // The logarithm of the patience, where it is positive.
  double most_;
};

}  // namespace taketurns
