#pragma once

#include "control/quantities.h"

namespace taketurns {

/// The fate of the packets that a flow sent over some time.
struct LossSpan {
  Seconds length{};
  Bytes received;
  Bytes lost;

  bool is_clean() const { return lost == Bytes(); }
  double loss() const { return is_clean() ? 0 : lost / (received + lost); }
  Rate delivered() const { return received / length; }
  Rate sent() const { return (received + lost) / length; }

  LossSpan& operator+=(const LossSpan& more) {
    length += more.length;
    received += more.received;
    lost += more.lost;
    return *this;
  }
};

}  // namespace taketurns
