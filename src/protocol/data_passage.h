#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/timer.h"

namespace taketurns {

/// The packets that a stream has lost since any of its own arrived.
struct LostData {
  Time first_sent;        // This is measured by DataPassage::now().
  uint32_t datagram = 0;  // The size of the largest.
};

/// Judges whether a stream's losses mean that a session's path blocks its data. A stream may wait long for its next
/// try, behind other streams or for the receiver's window, and that wait is no evidence.
class DataPassage {
 public:
  explicit DataPassage(const Clock& clock) : clock_(clock) {}

  /// This clock stands still while the process is frozen or the receiver has paused the flow.
  Time now() const { return paused_at_.value_or(clock_.awake() - paused_for_); }

  void set_paused(bool paused) {
    const Time time = now();
    paused_for_ = clock_.awake() - time;
    paused_at_ = paused ? std::optional(time) : std::nullopt;
  }

  /// A datagram of this size has arrived, with data of any stream.
  void on_arrival(uint32_t datagram) {
    while (!arrivals_.empty() && arrivals_.back().datagram <= datagram) arrivals_.pop_back();
    arrivals_.push_back({datagram, now()});
  }

  /// A path cannot tell streams apart. So it has blocked these only since the last datagram that was as large.
  Duration blocked_for(const LostData& lost) const {
    const auto smaller =
        std::ranges::partition_point(arrivals_, [&](const Arrival& each) { return each.datagram >= lost.datagram; });
    return now() - (smaller == arrivals_.begin() ? lost.first_sent : std::max(lost.first_sent, smaller[-1].time));
  }

 private:
  struct Arrival {
    uint32_t datagram;
    Time time;
  };

  const Clock& clock_;
  std::vector<Arrival> arrivals_;  // Each is later and smaller than the one before.
  std::optional<Time> paused_at_;
  Duration paused_for_{};
};

}  // namespace taketurns
