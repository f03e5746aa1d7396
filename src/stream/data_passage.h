#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "platform/timer.h"

namespace taketurns {

/// The packets that a stream has lost since any of its own arrived.
struct LostData {
  Time first_sent;            // This is measured by Clock::awake().
  uint32_t datagram = 0;      // The size of the largest.
  Duration paused_by_last{};  // DataPassage::paused_for() at the latest loss.
};

/// Judges whether a stream's losses mean that a session's path blocks its data. A stream may wait long for its next
/// try, behind other streams or for the receiver's window, and that wait is no evidence until the try has failed too.
class DataPassage {
 public:
  explicit DataPassage(const Clock& clock) : clock_(clock) {}

  /// For how long in all the receiver has paused the flow.
  Duration paused_for() const { return earlier_pauses_ + (clock_.awake() - paused_at_.value_or(clock_.awake())); }

  void set_paused(bool paused) {
    earlier_pauses_ = paused_for();
    paused_at_ = paused ? std::optional(clock_.awake()) : std::nullopt;
  }

  /// A datagram of this size has arrived, with data of any stream.
  void on_arrival(uint32_t datagram) {
    while (!arrivals_.empty() && arrivals_.back().datagram <= datagram) arrivals_.pop_back();
    arrivals_.push_back({datagram, clock_.awake(), paused_for()});
  }

  /// A path cannot tell streams apart. So it has blocked these only since the last datagram that was as large.
  Duration blocked_for(const LostData& lost) const {
    const auto smaller =
        std::ranges::partition_point(arrivals_, [&](const Arrival& each) { return each.datagram >= lost.datagram; });
    const Arrival last = smaller == arrivals_.begin() ? Arrival{.time = Time::min()} : smaller[-1];
    const Duration excused = paused_for() - std::max(lost.paused_by_last, last.paused_for);
    return clock_.awake() - std::max(lost.first_sent, last.time) - excused;
  }

 private:
  struct Arrival {
    uint32_t datagram = 0;
    Time time;
    Duration paused_for{};
  };

  const Clock& clock_;
  std::vector<Arrival> arrivals_;  // Each is later and smaller than the one before.
  std::optional<Time> paused_at_;
  Duration earlier_pauses_{};
};

}  // namespace taketurns
