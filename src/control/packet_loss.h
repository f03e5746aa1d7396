#pragma once

#include <cmath>

namespace taketurns {

/// The part of its last few dozen packets that a flow has lost. A flow in a crowd sends too few in a round trip for a
/// measure over time, such as LossCut's.
class PacketLoss {
 public:
  void on_lost() { part_ += (1 - part_) / kPackets; }
  void on_received(double packets) { part_ = part_ > 1e-6 ? part_ * std::pow(1 - 1 / kPackets, packets) : 0; }
  double part() const { return part_; }

 private:
  static constexpr double kPackets = 32;

  double part_ = 0;
};

}  // namespace taketurns
