// Virtual time. Things happen in order of time, and at one instant in the order that they were scheduled.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <utility>
#include <vector>

#include "taketurns/units.h"

namespace taketurns::sim {

inline void prefetch_cache_lines(const void* start, size_t count) {
  for (size_t line = 0; line < count; ++line) __builtin_prefetch(static_cast<const char*>(start) + 64 * line);
}

/// Something that can wait in an EventQueue, for one time at most. Cancel it before destroying it, unless the queue
/// will never be used again.
class Timer {
 public:
  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  virtual ~Timer() = default;

  /// kNever unless it is waiting.
  Time due() const { return due_; }
  /// Breaks ties between timers that are due at the same time.
  uint64_t sequence() const { return sequence_; }

 private:
  friend class EventQueue;
  virtual void fire() = 0;
  /// Called a few events before fire(), to fetch the memory that it will need.
  virtual void prefetch() const {}

  Time due_ = kNever;
  uint64_t sequence_ = 0;
  Timer* next_ = nullptr;
  Timer** link_ = nullptr;  // What points to it, or null once its slot has been opened.
};

/// A two-level timing wheel, so scheduling and cancelling cost the same however much waits. True time starts at zero.
class alignas(64) EventQueue {
 public:
  /// Runs fastest when few events share a `slot`. The order of events does not depend on it. Prefetching
  /// pays only in a simulation that has outgrown the cache.
  explicit EventQueue(Duration slot = std::chrono::microseconds(16), bool prefetches = false);

  Time now() const { return now_; }

  /// Moves the timer if it is waiting. A time in the past means now, and kNever cancels it.
  void schedule(Timer& timer, Time time) {
    cancel(timer);
    if (time == kNever) return;
    timer.due_ = std::max(time, now_);
    timer.sequence_ = ++last_sequence_;
    insert(timer);
  }
  void cancel(Timer& timer) {
    if (timer.due_ != kNever) remove(timer);
  }

  void at(Time time, std::function<void()> action);
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  /// Runs everything due up to `end`, and moves the time there, unless an event calls stop().
  void run_until(Time end);
  void stop() { stopped_ = true; }

 private:
  static constexpr int kNearBits = 13;
  static constexpr uint64_t kNearSlots = 1 << kNearBits;
  static constexpr uint64_t kFarSlots = 1 << 10;  // Each is one whole rotation of the near wheel.

  struct Entry {
    Time due;
    uint64_t sequence;
    Timer* timer;  // Null if cancelled.

    bool operator<(const Entry& other) const { return due != other.due ? due < other.due : sequence < other.sequence; }
  };
  struct Action : Timer {
    void fire() override;

    EventQueue* queue = nullptr;
    std::list<Action>::iterator place;
    std::function<void()> action;
  };

  uint64_t slot_of(Time time) const { return static_cast<uint64_t>(time.time_since_epoch().count()) >> slot_bits_; }

  void insert(Timer& timer) {
    const uint64_t slot = slot_of(timer.due_);
    if (slot <= open_slot_) {
      add_to_open_slot(timer);
    } else if (slot - open_slot_ < kNearSlots) {
      const uint64_t index = slot % kNearSlots;
      push(near_[index], timer);
      occupied_[index / 64] |= uint64_t{1} << (index % 64);
    } else {
      push(far_[(slot >> kNearBits) % kFarSlots], timer);
    }
  }
  static void push(Timer*& head, Timer& timer) {
    timer.next_ = head;
    // The processor cannot predict whether the list is empty, so both cases write.
    (head != nullptr ? head : &timer)->link_ = &timer.next_;
    timer.link_ = &head;
    head = &timer;
  }
  void add_to_open_slot(Timer& timer);
  void remove(Timer& timer);
  void fire(Timer& timer) {
    now_ = std::exchange(timer.due_, kNever);
    timer.fire();
  }
  /// Moves on to the next slot that may hold anything, and takes out its list.
  Timer* advance();
  void begin_rotation();
  void open(Timer* first);
  void prefetch_ahead_of(uint64_t slot) const;

  Time now_{};
  int slot_bits_;
  bool prefetches_;
  bool stopped_ = false;
  uint64_t last_sequence_ = 0;
  uint64_t open_slot_ = 0;
  std::vector<Entry> open_;  // Sorted.
  size_t next_open_ = 0;
  std::array<uint64_t, kNearSlots / 64> occupied_{};
  std::vector<Timer*> near_;
  std::vector<Timer*> far_;
  std::list<Action> actions_;
};

}  // namespace taketurns::sim
