// Whether any callback of a future is getting on with its work.
#pragma once

namespace taketurns::pytorch {

/// Callbacks can be waiting for each other only while none is active.
class Activity {
 public:
  /// Call these around a callback, on its thread. They may nest.
  static void begin();
  static void end();
  static bool is_any();

  /// While it lives, this thread waits for other callbacks, and its own do not count.
  class Pause {
   public:
    Pause();
    Pause(const Pause&) = delete;
    Pause& operator=(const Pause&) = delete;
    ~Pause();

   private:
    int depth_;
  };
};

}  // namespace taketurns::pytorch
