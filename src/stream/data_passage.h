#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/flagged_lines.h"
#include "platform/timer.h"

namespace taketurns {

/// The packets that a stream has lost since any of its own that was as large arrived.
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
  void on_arrival(uint32_t datagram) { add(arrivals_, datagram); }
  /// One has been lost.
  void on_loss(uint32_t datagram) { add(losses_, datagram); }

  /// A path cannot tell streams apart. So it has blocked these only since the last datagram that was as large. While
  /// smaller ones arrive, it has done so only until it last lost one as large, since none may have been tried since.
  Duration blocked_for(const LostData& lost) const {
    const Event arrival = last_of(arrivals_, lost.datagram).value_or(Event{.time = Time::min()});
    // Data that goes in whole lines falls short of the MTU by up to one. Its loss is a try unless its like arrives.
    std::optional<Event> loss = last_of(losses_, lost.datagram - std::min<uint32_t>(lost.datagram, kFlaggedLine));
    const Time since = std::max(lost.first_sent, arrival.time);
    if (loss && last_of(arrivals_, loss->datagram).value_or(arrival).time > since)
      loss = last_of(losses_, lost.datagram);
    const bool is_untried = loss && !arrivals_.empty() && arrivals_.back().time > loss->time;
    const Duration excused = paused_for() - std::max(lost.paused_by_last, arrival.paused_for);
    return (is_untried ? loss->time : clock_.awake()) - since - excused;
  }

 private:
  struct Event {
    uint32_t datagram = 0;
    Time time;
    Duration paused_for{};
  };

  void add(std::vector<Event>& events, uint32_t datagram) const {
    while (!events.empty() && events.back().datagram <= datagram) events.pop_back();
    events.push_back({datagram, clock_.awake(), paused_for()});
  }

  /// The latest event of a datagram that was at least this large.
  static std::optional<Event> last_of(const std::vector<Event>& events, uint32_t datagram) {
    const auto smaller =
        std::ranges::partition_point(events, [&](const Event& each) { return each.datagram >= datagram; });
    return smaller == events.begin() ? std::nullopt : std::optional(smaller[-1]);
  }

  const Clock& clock_;
  std::vector<Event> arrivals_;  // In both, each is later and smaller than the one before.
  std::vector<Event> losses_;
  std::optional<Time> paused_at_;
  Duration earlier_pauses_{};
};

}  // namespace taketurns
