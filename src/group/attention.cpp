#include "group/attention.h"

#include <algorithm>
#include <utility>

#include "base/real_now.h"

namespace taketurns::collective {
namespace {

/// A caller that polls, or waits in slices, is back within this time.
constexpr Duration kMaxGlanceAway = std::chrono::milliseconds(250);

}  // namespace

void AttentionMeter::wait_from_now_on() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(has_callback_, true)) return;
  if (waiters_++ == 0) waiting_since_ = real_now();
  if (counted_waiters_++ == 0) counted_since_ = real_now();
}

void AttentionMeter::begin(Operation::Counted counted) {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  if (waiters_++ == 0) waiting_since_ = now;
  if (counted == Operation::Counted::yes && counted_waiters_++ == 0) counted_since_ = now;
  polls_ = counted_polls_ = {};
}

void AttentionMeter::end(Operation::Counted counted) {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  if (--waiters_ == 0) waited_at_all_ += now - waiting_since_;
  if (counted == Operation::Counted::yes && --counted_waiters_ == 0) waited_ += now - counted_since_;
}

void AttentionMeter::Polls::add(uint64_t operations_ended, Time now) {
  const bool goes_on =
      std::exchange(ended_by_then, operations_ended) == operations_ended && now - last < kMaxGlanceAway;
  span = goes_on ? span + (now - last) : Duration(0);
  last = now;
}

void AttentionMeter::poll(uint64_t operations_ended, Operation::Counted counted) {
  const std::lock_guard lock(mutex_);
  if (waiters_ > 0) return;
  const Time now = real_now();
  polls_.add(operations_ended, now);
  if (counted == Operation::Counted::yes) counted_polls_.add(operations_ended, now);
}

void AttentionMeter::extend(Duration more) {
  const std::lock_guard lock(mutex_);
  waited_ = std::max(waited_ - std::clamp(more, Duration(0), kForever), -kForever);
}

Attention AttentionMeter::read() const {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  return {.waited = waited_ + counted_polls_.span + (counted_waiters_ > 0 ? now - counted_since_ : Duration(0)),
          .waited_at_all = waited_at_all_ + polls_.span + (waiters_ > 0 ? now - waiting_since_ : Duration(0)),
          .blocks_process = blocks_process_};
}

}  // namespace taketurns::collective
