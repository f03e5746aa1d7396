// Threads that complete futures.
#pragma once

#include <taketurns/units.h>

#include <functional>

namespace taketurns::pytorch {

/// A future's callbacks may take the GIL and block, so they cannot run on a network thread. Nor can they run on a
/// thread that waits, since they would take on its autocast mode and swallow its signals. They run on these threads.
///
/// The actions of one queue begin in order, and each when the one before has returned. But a callback may wait for a
/// later one, so the next also begins when an action makes way, or has run for half a second.
class Completer {
 public:
  /// Any address names a queue.
  using Queue = const void*;

  /// Gives the threads this thread's signal mask, which the processes that callbacks start inherit. Without that, they
  /// would have that of the library's threads, which block every signal.
  static void adopt_signal_mask();
  static void run(Queue queue, std::function<void()> action);
  /// The queue of the action that this thread is running, or null.
  static Queue current_queue();
  static bool is_own_thread();
  /// Lets the next action begin, if this thread is running one. Call it before waiting for what may need that.
  static void make_way();
  /// Wait for this before the interpreter ends, since a thread that takes the GIL after that is killed.
  static bool is_idle_within(Duration limit);
};

}  // namespace taketurns::pytorch
