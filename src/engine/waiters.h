// The calls that are blocked on an endpoint. The core's owner tries each again, and wakes its thread only at the end.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <stop_token>
#include <vector>

#include "base/steady_condition.h"
#include "taketurns/units.h"

namespace taketurns {

class Waiter;

/// Something that calls wait for, such as one stream.
struct WaitSubject {
  std::vector<Waiter*> waiters;
};

class Waiter {
 public:
  /// `attempt` returns whether the call is over, and must not throw. With no subject, it is made after every change.
  Waiter(std::function<bool()> attempt, WaitSubject* subject) : attempt_(std::move(attempt)), subject_(subject) {}

  /// For the waiting thread, while it does not own the core. Returns whether the call is over.
  bool sleep_until(Time deadline, const std::stop_token& stop);
  /// For the core's owner.
  bool is_over() const { return is_over_; }

 private:
  friend class Waiters;

  const std::function<bool()> attempt_;
  WaitSubject* const subject_;
  std::list<Waiter*>* list_ = nullptr;
  std::list<Waiter*>::iterator place_;
  std::mutex mutex_;
  SteadyCondition woken_;
  bool is_over_ = false;
};

/// Only the core's owner uses it.
class Waiters {
 public:
  void add(Waiter& waiter);
  /// Takes a waiter off the list, and wakes its thread, which may destroy it at once.
  void end(Waiter& waiter) noexcept;
  /// Has the next check() try the subject's calls. The core may call this.
  void on_change(const WaitSubject& subject) noexcept;
  void on_change_to_all() noexcept;
  /// Tries the calls that may be able to go on, in the order that they came.
  void check() noexcept;

 private:
  static void move(Waiter& waiter, std::list<Waiter*>& to) noexcept;

  std::list<Waiter*> without_subject_;
  std::list<Waiter*> resting_;
  std::list<Waiter*> due_;
  Time next_sweep_;
  bool is_checking_ = false;
};

}  // namespace taketurns
