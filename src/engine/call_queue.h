#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "base/steady_condition.h"
#include "os/home_process.h"
#include "taketurns/units.h"

namespace taketurns {

/// Gives a core one owner at a time. A thread that finds none becomes the owner. Otherwise it queues its call, and the
/// owner runs that for it, so the core never stands idle while a crowd of callers wake one by one. Calls run in the
/// order that they came, and nothing here needs memory.
class CallQueue {
 public:
  /// Returns once `call` has run, on this thread or the owner's. It must not throw.
  void run(const std::function<void()>& call);
  /// Makes this thread the owner, after the calls that are queued now.
  void enter() { enter_or_await(nullptr); }
  bool is_owner() const { return owner_.load(std::memory_order_relaxed) == std::this_thread::get_id(); }
  /// Whether this thread owns any core.
  static bool owns_any();

  /// The rest is for the owner. This one first runs the calls that are queued.
  void leave();
  /// Lets in the calls and threads that are queued.
  void yield();
  /// Until `time`, no other thread's call runs, however often this one leaves. A time in the past ends that.
  void reserve_until(Time time);

 private:
  struct Entry {
    enum class State : uint8_t { queued, done, owner };

    const std::function<void()>* call;  // Null if the thread must become the owner.
    std::thread::id thread = std::this_thread::get_id();
    Entry* next = nullptr;
    std::atomic<State> state = State::queued;
    SteadyCondition changed;
  };

  /// Returns true if this thread has become the owner, and false if another has run the call.
  bool enter_or_await(const std::function<void()>* call);
  bool is_reserved() const { return reserved_until_ != Time() && std::chrono::steady_clock::now() < reserved_until_; }
  Entry& pop();
  void hand_on();
  static void tell(Entry& entry, Entry::State state);

  const HomeProcess home_;
  std::mutex mutex_;  // It guards the rest, and is never held while a call runs.
  std::atomic<std::thread::id> owner_;
  std::atomic<size_t> queued_ = 0;
  Entry* first_ = nullptr;
  Entry* last_ = nullptr;
  std::thread::id reserver_;
  Time reserved_until_;
};

}  // namespace taketurns
