#pragma once

#include <span>
#include <vector>

#include "path/loss_recovery.h"

namespace taketurns {

/// Divides a session's bulk data among the rails that are in use, so that all meet the same queueing delay. It needs to
/// know no rate, and the flow's one controller then sees them as one link. See journal/many-nics.md.
class RailBalance {
 public:
  struct Usable {
    RailIndex rail = 0;
    Rate rate;            ///< Of its NIC.
    uint8_t own_nic = 0;  ///< These two are below kMaxNics.
    uint8_t peers_nic = 0;
  };

  /// Replaces the rails in use, of which there is at least one. Those that stay keep their proportions.
  /// Returns the part of the data that they carried, which is 1 at the first call.
  double use(std::span<const Usable> rails);
  /// The rail has lost its data although it passes probes. When it is next used, it gets half of its last share.
  void distrust(RailIndex rail) { loads_[rail].is_distrusted = true; }
  /// Whether the rail carries next to nothing. Its delays and losses then say little of the flow's way.
  bool is_marginal(RailIndex rail) const;
  /// Chooses the rail of the next batch.
  RailIndex next() const;
  /// The part of the flow that the rail's NIC carries, at the end where that is less.
  double part_at_nics(RailIndex rail) const;
  /// The bytes in flight that would have arrived if all rails were as short as the shortest, and those on marginal
  /// rails with a long queue.
  Bytes on_longer_rails() const;
  /// The mean queue of the rails that have data in flight, if this one's is `own`.
  Duration mean_queue(RailIndex rail, Duration own) const;
  /// A rail's length is its extra one-way delay over the shortest, without any queue.
  Duration length(RailIndex rail) const { return rail < loads_.size() ? loads_[rail].length : Duration{}; }
  /// Weighted by their shares.
  Duration mean_length() const;

  /// These are for bulk data only.
  void on_sent(RailIndex rail, Bytes size);
  void on_settled(RailIndex rail, Bytes size);
  void on_lost(RailIndex rail, Bytes size);
  /// `delay` is a batch's one-way delay above the least of all rails, and `rest` is the round trip with no queue.
  void on_timing(const SentBatch& batch, Duration delay, Duration rest);
  /// As above, for a batch of at least one full packet. A smaller one crosses a slow rail too quickly to measure it.
  void measure_length(const SentBatch& batch, Duration delay);

 private:
  struct Load {
    double share = 0;   // Its part of the bytes in flight. Zero if it is not in use.
    double stated = 0;  // The share that the NICs' rates suggest.
    double last_share = 0;
    bool is_distrusted = false;
    double credit = 0;  // The bytes by which it has lately been given less than its share.
    uint8_t own_nic = 0;
    uint8_t peers_nic = 0;
    Bytes in_flight;
    Seconds queue{};
    bool is_current = false;   // It has had data in flight ever since `queue` was measured.
    double persistence = 0;    // Its error, summed over the round trips since that last changed its sign.
    Time timed = Time::min();  // When the latest of its timed batches arrived.
    Duration length{};
    Duration least = kForever;  // The least delays in this round of measuring and in the last.
    Duration least_before = kForever;
    Duration overtaken_by{};  // The most by which a later batch of another rail has been quicker.
    int timings = 0;
    bool was_measured = false;
  };

  void suggest_shares(std::span<const Usable> rails);
  double counted(const Load& load) const;
  void normalize();
  /// Returns how much quicker a later batch was, if one has arrived first.
  Duration note_order(Time sent, Duration delay);

  std::vector<Load> loads_;  // By rail.
  std::vector<RailIndex> in_use_;
  Seconds trip_{};        // The round trip of the shortest rail, with the usual queue.
  Seconds peak_queue_{};  // The longest recent queue of any rail, as of `peak_time_`.
  Time peak_time_;
  double top_share_ = 1;
  Time round_ends_ = kNever;
  Time latest_sent_;  // These two are of the last sent among the batches that have been timed.
  Duration latest_delay_{};
};

}  // namespace taketurns
