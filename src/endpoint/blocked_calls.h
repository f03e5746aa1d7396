#pragma once

#include <sys/types.h>

#include "os/idle_threads.h"
#include "taketurns/stream.h"

namespace taketurns {

class SharedReactor;

/// A ThreadWatch that may be asked often, and beside any number of others. If it cannot afford to look, it says no.
class OtherThreads {
 public:
  bool are_idle(pid_t own);

 private:
  ThreadWatch watch_;
  Time next_look_;
  bool are_idle_ = false;
};

/// The calls that are blocked on one stream. It tells the stream if the whole process can do nothing but wait for it.
/// Use it only while holding an Access.
class BlockedCalls {
 public:
  /// A call begins to wait, and will return at `deadline` at the latest.
  void enter(const SharedReactor& endpoint, Stream& stream, Time deadline);
  /// `stream` is null if it has been closed.
  void leave(Stream* stream);

 private:
  Duration stuck_for();

  bool is_probed_ = false;
  int count_ = 0;
  pid_t only_thread_ = 0;  // This is zero unless one call has been alone since it began.
  Time deadline_;
  OtherThreads other_threads_;
};

}  // namespace taketurns
