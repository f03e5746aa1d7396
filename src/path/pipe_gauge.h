#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// How much of a flow's data the network itself holds, going by what it has delivered in one round trip. That much is
/// not in the receiver's socket, so it may be in flight beside the receiver's window.
///
/// Without this, a window of 4 MB gives a path of 2 Gbit/s and 40 ms a third of its rate. The price is that a receiver
/// which stalls for longer than its socket can bridge loses packets.
class PipeGauge {
 public:
  Bytes size() const { return size_; }

  /// Neither time includes what is spent in the two hosts.
  void on_delivered(Bytes size, Time now, Duration least_round_trip, Duration queueing) {
    if (least_round_trip < kLongPath) return;
    const Duration in_network = least_round_trip + queueing;
    if (now - since_ >= in_network) {
      // The sender may have been short of data, so only an overflow shows that the pipe has shrunk.
      const double trips = Seconds(now - since_) / in_network;
      size_ = has_overflowed_ ? size_ * kAfterOverflow : std::max(size_, delivered_ * (1 / trips));
      since_ = now;
      delivered_ = {};
      has_overflowed_ = false;
    }
    delivered_ += size;
  }
  void on_receiver_overflow() { has_overflowed_ = true; }

 private:
  /// Within a data centre, many senders may fill one socket at once, and their windows alone must hold.
  static constexpr Duration kLongPath = std::chrono::milliseconds(2);
  static constexpr double kAfterOverflow = 0.85;

  Bytes size_;
  Bytes delivered_;
  Time since_{};
  bool has_overflowed_ = false;
};

}  // namespace taketurns
