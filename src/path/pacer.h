#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// Paces a flow by modelling a link whose rate may change, and the bytes still queued for it. Idle time earns no
/// credit.
class Pacer {
 public:
  void set_rate(Rate rate, Time now) {
    drain(now);
    rate_ = rate;
  }

  void on_sent(Bytes size, Time now) {
    drain(now);
    backlog_bytes_ += static_cast<double>(size.count());
  }

  Time free_at() const {
    return backlog_bytes_ > 0 ? updated_ + from_seconds(backlog_bytes_ / rate_.bytes_per_second()) : updated_;
  }

 private:
  void drain(Time now) {
    backlog_bytes_ = std::max(0.0, backlog_bytes_ - rate_.bytes_per_second() * to_seconds(now - updated_));
    updated_ = now;
  }

  Rate rate_;
  Time updated_;
  double backlog_bytes_ = 0;
};

}  // namespace taketurns
