// Threads that complete futures.
#pragma once

#include <taketurns/units.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace taketurns::pytorch {

/// A future's callbacks may take the GIL and block, so they cannot run on a network thread. They run in order on one of
/// these. A callback may even wait for a collective of its own, as PowerSGD's does, so that one gets the next thread.
class Completer {
 public:
  static Completer& for_calls_from_this_thread();
  /// Call this before the interpreter ends, since a thread that takes the GIL after that is killed.
  static void wait_until_all_idle(Duration limit);

  void run(std::function<void()> action);

 private:
  void serve(size_t depth);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> actions_;
  bool started_ = false;
  bool busy_ = false;
};

}  // namespace taketurns::pytorch
