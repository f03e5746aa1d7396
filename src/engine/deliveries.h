#pragma once

#include "engine/delivery.h"
#include "taketurns/events.h"

namespace taketurns {

/// The one place where an endpoint with threads runs the application's code: callbacks, the log hook, and the
/// destructors of payloads and closures. A thread of its own takes them in order, one at a time, and holds no lock. So
/// that code may take a lock, use any endpoint, destroy this one or call exit(), and the network is served meanwhile.
/// Any thread may make any call.
class Deliveries {
 public:
  /// The thread calls these until stop().
  struct Observer {
    std::function<void()> after_each;
    std::function<void()> on_exception;  ///< This is called in the handler of a delivery's exception.
  };

  /// How long await_releases() bears with one callback.
  enum class Patience : uint8_t { of_blocking_call, of_query };

  explicit Deliveries(Observer observer);
  Deliveries(const Deliveries&) = delete;
  Deliveries& operator=(const Deliveries&) = delete;
  ~Deliveries() { stop(); }

  /// Whether this thread is running a delivery of any endpoint.
  static bool in_callback();
  /// The same, but it stays true in the handlers of an exit() that a delivery has called.
  static bool is_callback_thread();

  /// Starts the thread, unless it runs. Throws Error(system). add() tries to as well, but cannot report a failure, so
  /// call this on accepting a callback that must not be lost.
  void start();
  /// If `delivery` is the last reference, it is also destroyed on the thread.
  void add(std::shared_ptr<Delivery> delivery) noexcept;

  /// These four return stand-ins that the core may call and destroy anywhere, while the originals are called and
  /// destroyed on the thread.
  std::shared_ptr<const void> defer_release(std::shared_ptr<const void> owner);
  /// Calls that come while one is listed merge with it. Destroying the stand-in cancels the one that is listed.
  std::function<void()> defer_change(std::function<void()> action, const void* source);
  /// Calls are dropped while too many are listed, and so is what the log hook throws.
  LogOptions defer_log(LogOptions options);
  std::function<void(const Address&)> defer_refusal(std::function<void(const Address&)> action);

  /// Waits until the originals of all the stand-ins that have been destroyed are gone too. It gives up on a callback
  /// that keeps them waiting, since that may want a lock which the caller holds. But it always waits for a callback of
  /// `source`, unless that is the caller or is waiting for the caller.
  void await_releases(Patience patience, const void* source) noexcept;
  /// Waits until all that is listed by now has run, unless the thread is the caller or is waiting for it. Returns false
  /// if it cannot wait.
  bool await_listed() noexcept;
  /// Waits until the list is empty, and ends the thread. If the thread is the caller or is waiting for it, the thread
  /// empties the list later, without calling the log hook or on_refusal.
  void stop() noexcept;

 private:
  class List;

  std::shared_ptr<const void> stand_in_for(std::shared_ptr<const void> owner);
  template <typename Argument>
  std::function<void(const Argument&)> defer_notices(std::function<void(const Argument&)> action);

  const std::shared_ptr<List> list_;  // The thread shares it, since a delivery may destroy this object.
};

}  // namespace taketurns
