#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "collective/completion.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// Measures how an application waits for an operation, from any of its threads.
class AttentionMeter {
 public:
  /// While it lives, the operation is waited for.
  class Wait {
   public:
    Wait(AttentionMeter& meter, Operation::Counted counted) : meter_(meter), counted_(counted) { meter.begin(counted); }
    Wait(const Wait&) = delete;
    ~Wait() { meter_.end(counted_); }

   private:
    AttentionMeter& meter_;
    Operation::Counted counted_;
  };

  void wait_from_now_on();
  /// Polls count as a wait while they follow each other closely, and the number of ended operations stays the same. A
  /// job that looks for a rare message between its steps is not waiting for it.
  void poll(uint64_t operations_ended, Operation::Counted counted = Operation::Counted::yes);
  void extend(Duration more);
  void set_blocks_process(bool blocks) { blocks_process_ = blocks; }
  Attention read() const;

 private:
  struct Polls {
    void add(uint64_t operations_ended, Time now);

    Time last;
    std::optional<uint64_t> ended_by_then;
    Duration span{};
  };

  void begin(Operation::Counted counted);
  void end(Operation::Counted counted);

  std::atomic<bool> blocks_process_ = false;
  mutable std::mutex mutex_;
  bool has_callback_ = false;
  int waiters_ = 0;  // A callback is one.
  Time waiting_since_;
  Duration waited_at_all_{};  // Before that.
  int counted_waiters_ = 0;
  Time counted_since_;
  Duration waited_{};  // In all the waits before counted_since_, less any extension.
  // These are since the last wait began.
  Polls polls_;
  Polls counted_polls_;
};

}  // namespace taketurns::collective
