// Lets a thread sleep until a descriptor is readable, a deadline passes, or another thread wakes it.
#pragma once

#include "os/descriptor.h"
#include "taketurns/units.h"

namespace taketurns {

class Poller {
 public:
  /// It watches one descriptor or two. Throws Error(system).
  explicit Poller(int watched, int also_watched = -1);

  /// Readable while wait() would return at once.
  int descriptor() const { return epoll_.get(); }

  /// Ends the present wait or the next one. May be called from any thread.
  void wake() const;
  /// Ends a wait no later than `time` on the system's monotonic clock, with no timer slack. Setting a timer is slow on
  /// a virtual machine, so one that is already set somewhat earlier is kept. Call this again after each wait.
  void wake_by(Time time);
  /// Watches one more descriptor, whatever watch() says.
  void add(int descriptor);
  /// Call this when the first descriptor has come to stand for another file.
  void renew();
  /// Stops or resumes watching the descriptors.
  void watch(bool enabled) { watch(enabled, enabled); }
  void watch(bool first, bool second);

  /// Blocks, and may return early. Another thread may make the calls above meanwhile.
  void wait() const { collect(-1); }
  /// Discards the pending wake-ups.
  void clear() const { collect(0); }

 private:
  void collect(int timeout_milliseconds) const;

  int watched_;
  int also_watched_;
  Descriptor epoll_;
  Descriptor wake_event_;
  Descriptor timer_;
  bool watching_ = true;
  bool also_watching_ = true;
  Time timer_expiry_ = kNever;
};

}  // namespace taketurns
