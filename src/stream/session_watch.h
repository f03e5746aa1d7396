#pragma once

#include <list>

#include "platform/timer.h"

namespace taketurns {

/// Watches one peer's session on behalf of its resting streams, so that idle streams cost little however many there
/// are. Such a stream has agreed with its other end on a rest, in which it sends no heartbeat and needs none. Until the
/// rest ends, whatever the session hears from the peer counts for it too. Times are measured by Clock::awake().
class SessionWatch {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    /// The session has fallen silent, or is heard again. This must not change who rests.
    virtual void on_session_changed() = 0;
    /// Sends a heartbeat, if this end is the one that sends them.
    virtual void probe() {}
  };
  using Place = std::list<Member*>::iterator;

  explicit SessionWatch(Clock& clock) : clock_(clock), timer_(clock, [this] { check(); }) {}

  Place add(Member& member);
  void remove(Place place) { members_.erase(place); }

  /// A stream's frame has shown that packets passed both ways, so long ago.
  void on_heard(Duration ago = {});
  /// The peer says that it has not heard the session for half of the time that makes a stall.
  void on_peer_deaf();

  Time last_heard() const { return last_heard_; }
  bool is_silent() const { return is_silent_; }
  /// A sender puts off its resting streams' heartbeats during a silence, so every rest begins again at this time.
  Time last_trouble() const { return last_trouble_; }

 private:
  void check();
  void set_silent(bool silent);

  Clock& clock_;
  std::list<Member*> members_;
  Time last_heard_ = Time::min();
  Time last_trouble_ = Time::min();
  bool is_silent_ = false;
  Timer timer_;
};

}  // namespace taketurns
