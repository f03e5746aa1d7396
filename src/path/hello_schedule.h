#pragma once

#include "base/random.h"
#include "context/port_table.h"

namespace taketurns {

/// When, and from which ports, a flow sends Hellos to a responder that does not answer.
class HelloSchedule {
 public:
  struct Attempt {
    bool uses_listening_port = false;
    std::optional<PortIndex> other_port;
    bool probes_version = false;
    Duration wait{};  ///< The time until the next attempt.
  };

  HelloSchedule(PortTable& ports, uint64_t seed) : ports_(ports), random_(seed) {}

  /// Call this when the responder answers, to reset the backoff.
  void reset() { attempts_ = all_attempts_ = other_ports_tried_ = 0; }
  /// Resets the backoff but goes on to further ports, since the responder lives and those tried have not reached it.
  void hurry() { attempts_ = 0; }
  bool is_under_way() const { return attempts_ > 0; }
  /// Whether the waits have grown so long that an extra Hello now would save time.
  bool has_backed_off() const { return attempts_ > 3; }
  /// For a while, every second attempt also uses this port.
  void prefer(PortIndex port, Time now);
  /// `has_session` says that the responder has answered before, so the silence may be a brief link failure.
  Attempt next(Time now, bool has_session);

 private:
  PortTable& ports_;
  Random random_;
  uint32_t attempts_ = 0;      // Since hurry() or reset(),
  uint32_t all_attempts_ = 0;  // and since reset() alone.
  uint32_t other_ports_tried_ = 0;
  Time began_;
  Time next_fresh_port_;
  PortIndex preferred_ = kListeningPort;
  Time preferred_until_ = Time::min();
};

}  // namespace taketurns
