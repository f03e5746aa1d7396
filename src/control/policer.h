#pragma once

namespace taketurns {

/// Shares a policer, which builds no queue, so that loss is the only price. Sizes are in packets, and rates in packets
/// a second.
///
/// A policer drops more of a slow flow's packets than of a fast one's. So a flow bears far more loss as it slows down,
/// and keeps a part of its best rate whatever it loses. See journal/sharing-a-policer.md.
class Policer {
 public:
  /// No loss makes a flow slower than this, so that it soon learns what the loss is.
  static constexpr double kLeastRate = 96;

  /// The first rate came through in the first span with heavy loss. A full bucket may have added to it.
  Policer(double first_rate, double proven) : recent_(first_rate), proven_(proven) {}

  void on_resume();
  void on_delivered(double packets);
  void on_lost(double packets);
  /// Takes the delivered rate of a few dozen packets, and the part that was lost. Returns the proven rate.
  double on_span(double rate, double loss);

  /// About the most that comes through.
  double rate() const;
  double least_rate(double weight) const;
  double most_rate() const;
  /// The most by which a flow may grow in a round trip.
  double growth(double weight, double share) const;

 private:
  double recent_;    // Each loss lowers this best rate by as much.
  double proven_;    // This one came through an empty bucket, and fades slowly.
  double loss_ = 0;  // Of the last few dozen packets.
  double spans_ = 0;
  bool is_empty_ = true;  // The bucket, at the end of the last span.
  bool is_first_ = true;  // No span has lost since the first.
};

}  // namespace taketurns
