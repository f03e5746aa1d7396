#include "collective/attention.h"

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

/// A caller that polls, or waits in slices, is back within this time.
constexpr Duration kMaxGlanceAway = std::chrono::milliseconds(250);
/// One that waits in slices, and does nothing else, is back within this.
constexpr Duration kMaxGapBetweenSlices = std::chrono::milliseconds(10);

Time real_now() { return std::chrono::steady_clock::now(); }

}  // namespace

void AttentionMeter::wait_from_now_on() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_callback_, true) && counted_waiters_++ == 0) counted_since_ = real_now();
}

void AttentionMeter::begin(Operation::Counted counted) {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  const bool goes_on = has_waited_ && now - *last_seen_ < kMaxGapBetweenSlices;
  if (waiters_++ == 0 && !goes_on) blocked_since_ = now;
  if (counted == Operation::Counted::yes && counted_waiters_++ == 0) counted_since_ = now;
  polled_after_.reset();
  polled_ = {};
}

void AttentionMeter::end(Operation::Counted counted) {
  const std::lock_guard lock(mutex_);
  --waiters_;
  has_waited_ = true;
  last_seen_ = real_now();
  if (counted == Operation::Counted::yes && --counted_waiters_ == 0) waited_ += *last_seen_ - counted_since_;
}

void AttentionMeter::poll(uint64_t operations_ended) {
  const std::lock_guard lock(mutex_);
  if (waiters_ > 0 || has_callback_) return;
  const Time now = real_now();
  const bool goes_on =
      std::exchange(polled_after_, operations_ended) == operations_ended && now - *last_seen_ < kMaxGlanceAway;
  has_waited_ = has_waited_ && now - *last_seen_ < kMaxGapBetweenSlices;
  polled_ = goes_on ? polled_ + (now - *last_seen_) : Duration(0);
  last_seen_ = now;
}

void AttentionMeter::extend(Duration more) {
  const std::lock_guard lock(mutex_);
  waited_ = std::max(waited_ - std::clamp(more, Duration(0), kForever), -kForever);
}

Attention AttentionMeter::read() const {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  return {.waited = waited_ + polled_ + (counted_waiters_ > 0 ? now - counted_since_ : Duration(0)),
          .is_watched = has_callback_ || waiters_ > 0 || (last_seen_ && now - *last_seen_ < kMaxGlanceAway),
          .is_blocked = waiters_ > 0 && now - blocked_since_ >= kMaxGlanceAway};
}

}  // namespace taketurns::collective
