#pragma once

#include <functional>
#include <memory>

#include "taketurns/transport.h"

namespace taketurns {

/// One timer for many deadlines. It fires at the earliest that was asked for, and its owner then asks again for those
/// that remain. Transport::call_at() cannot be withdrawn, so one call for each operation would pile up.
class DeadlineTimer {
 public:
  DeadlineTimer(Transport& transport, std::function<void()> action)
      : transport_(transport), state_(std::make_shared<State>(State{std::move(action)})) {}

  /// The time is by Transport::awake(). If the process is frozen meanwhile, the timer fires before it.
  void fire_by(Time time) {
    if (time >= state_->due) return;
    state_->due = time;
    transport_.call_at(time + (transport_.now() - transport_.awake()), [weak = std::weak_ptr(state_), time] {
      const auto state = weak.lock();
      if (!state || state->due != time) return;
      state->due = kNever;
      state->action();
    });
  }

 private:
  struct State {
    std::function<void()> action;
    Time due = kNever;
  };

  Transport& transport_;
  std::shared_ptr<State> state_;
};

}  // namespace taketurns
