#pragma once

#include <functional>
#include <memory>

#include "core/core.h"
#include "platform/timer.h"

namespace taketurns {

/// One timer for many deadlines. It fires at the earliest that was asked for, and its owner then asks again for those
/// that remain. Transport::call_at() cannot be withdrawn, so its calls would pile up.
class DeadlineTimer {
 public:
  DeadlineTimer(Core& core, std::function<void()> action) : core_(core), timer_(core.make_timer(std::move(action))) {}

  /// The time is by Transport::awake(). If the process is frozen meanwhile, the timer fires before it.
  void fire_by(Time time) {
    if (time >= (timer_->due() == kNever ? kNever : due_)) return;
    due_ = time;
    timer_->set(time + (core_.now() - core_.awake()));
  }

 private:
  Core& core_;
  std::unique_ptr<Timer> timer_;
  Time due_ = kNever;
};

}  // namespace taketurns
