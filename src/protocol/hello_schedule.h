#pragma once

#include "base/random.h"
#include "protocol/port_table.h"

namespace taketurns {

/// When, and from which ports, a flow sends Hellos to a responder that does not answer.
class HelloSchedule {
 public:
  struct Attempt {
    bool uses_listening_port = false;
    std::optional<PortIndex> other_port;
    bool probes_version = false;
    Duration wait{};  ///< Until the next.
  };

  HelloSchedule(PortTable& ports, uint64_t seed) : ports_(ports), random_(seed) {}

  /// The responder has answered, so the next silence starts afresh.
  void reset() { attempts_ = 0; }
  bool is_under_way() const { return attempts_ > 0; }
  /// Whether a Hello now would be more than the schedule would soon send anyway.
  bool has_backed_off() const { return attempts_ > 3; }
  /// `has_session` says that the responder answered once, so the silence may be a cut that is about to be mended.
  Attempt next(Time now, bool has_session);

 private:
  PortTable& ports_;
  Random random_;
  uint32_t attempts_ = 0;
  Time began_;
  Time next_fresh_port_;
};

}  // namespace taketurns
