#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "taketurns/units.h"

namespace taketurns {

/// A mutex that goes to a waiting thread before its last holder can take it again. A busy serving thread would keep a
/// plain mutex for ever.
class FairMutex {
 public:
  void lock() {
    std::unique_lock next_in_line(gate_, std::defer_lock);
    const bool passes = is_reserved_by_caller() && is_reserved();
    if (!passes) next_in_line.lock();
    std::unique_lock held(held_);
    while (!passes && is_reserved()) unreserved_.wait_until(held, Time(reserved_until_));
    held.release();
    holder_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  }
  void unlock() {
    holder_.store({}, std::memory_order_relaxed);
    held_.unlock();
  }
  /// Lets in a thread that waits.
  void yield() {
    unlock();
    lock();
  }
  bool held_by_caller() const { return holder_.load(std::memory_order_relaxed) == std::this_thread::get_id(); }

  /// The holder calls these two. Until `time`, no other thread gets the mutex, however often this one unlocks it. The
  /// reservation then lapses, but is still known as this thread's until it is ended.
  void reserve_until(Time time) {
    reserver_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    reserved_until_ = time;
  }
  void end_reservation() {
    reserver_.store({}, std::memory_order_relaxed);
    unreserved_.notify_one();
  }
  bool is_reserved_by_caller() const { return reserver_.load(std::memory_order_relaxed) == std::this_thread::get_id(); }
  /// These two are for the holder. The first is true for a reservation that has lapsed too.
  bool has_reserver() const { return reserver_.load(std::memory_order_relaxed) != std::thread::id(); }
  bool is_reserved() const { return has_reserver() && std::chrono::steady_clock::now() < reserved_until_; }

 private:
  std::mutex gate_;
  std::mutex held_;
  std::atomic<std::thread::id> holder_;
  std::atomic<std::thread::id> reserver_;
  Time reserved_until_;
  std::condition_variable unreserved_;  // Only the thread that holds the gate waits here.
};

}  // namespace taketurns
