#pragma once

#include <algorithm>
#include <cmath>

#include "control/params.h"

namespace taketurns {

/// Lowers a flow's weight by its recent loss. A lower bid holds a shorter queue, which fits a smaller buffer. A full
/// buffer hides how far the bids are too high, but the part that is lost shows it. That part is the same for all the
/// flows on a link, so shares keep their ratio.
class LossCut {
 public:
  explicit LossCut(const Params& params) : params_(params) {}

  /// `flight` is what the flow means to have in flight.
  void on_sample(double trips, Bytes flight) {
    loss_ = loss_ > 1e-6 ? loss_ * (1 - trips / params_.loss_trips) : 0;
    exact_loss_ = exact_loss_ > 1e-6 ? exact_loss_ * (1 - trips / params_.loss_trips) : 0;
    flight_ = std::max(flight, flight_ * (1 - trips / 4));
  }

  /// These return the part of a window that was counted, or is no longer counted. `blame` is the part of it that
  /// lowers the weight, and is above zero.
  double on_lost(Bytes size, Bytes packet, double blame) {
    const double part = part_of_flight(size, packet);
    loss_ += blame * part / params_.loss_trips;
    exact_loss_ += size / std::max(flight_, size) / params_.loss_trips;
    return part;
  }
  double on_spurious_loss(Bytes packet, double blame) {
    const double part = std::min(part_of_flight(packet, packet), loss_ * params_.loss_trips / blame);
    loss_ -= blame * part / params_.loss_trips;
    return part;
  }

  /// Only heavy loss lowers the floor, since the floors of a crowd may not fit a small buffer.
  double lowered(double weight, double floor) const {
    if (loss_ <= 0) return std::max(weight, floor);
    return std::max(weight * std::pow(1 + params_.loss_cut * params_.loss_trips * loss_ / 3, -3),
                    floor * std::exp(-std::pow(exact_loss_ / params_.heavy_loss, 2)));
  }
  double loss() const { return loss_; }

 private:
  static constexpr int kFewPackets = 20;  // A loss counts as a part of at least this many packets.

  double part_of_flight(Bytes size, Bytes packet) const { return size / std::max(flight_, packet * kFewPackets); }

  const Params& params_;
  double exact_loss_ = 0;  // The part of the packets that was lately lost.
  double loss_ = 0;        // The same, but less for a window of a few packets, whose losses are mostly chance.
  Bytes flight_;           // The largest recent window.
};

}  // namespace taketurns
