#include "group/attention.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

namespace taketurns::collective {
namespace {

/// A caller that polls, or waits in slices, is back within this time.
constexpr Duration kMaxGlanceAway = std::chrono::milliseconds(250);
/// One that waits in slices, and does nothing else, is back within this.
constexpr Duration kMaxGapBetweenSlices = std::chrono::milliseconds(10);

std::atomic<size_t> waits = 0;

Time real_now() { return std::chrono::steady_clock::now(); }

}  // namespace

void AttentionMeter::wait_from_now_on() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_callback_, true) && counted_waiters_++ == 0) counted_since_ = real_now();
}

void AttentionMeter::begin(Operation::Counted counted, Patience patience) {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  ++waiters_;
  ++waits;
  if (patience == Patience::endless && endless_waiters_++ == 0 && now - blocked_until_ >= kMaxGapBetweenSlices) {
    blocked_since_ = now;
    thread_ = ::gettid();
  }
  if (counted == Operation::Counted::yes && counted_waiters_++ == 0) counted_since_ = now;
  polled_after_.reset();
  polled_ = {};
}

void AttentionMeter::end(Operation::Counted counted, Patience patience) {
  const std::lock_guard lock(mutex_);
  --waiters_;
  --waits;
  const Time now = real_now();
  if (patience == Patience::endless && --endless_waiters_ == 0) blocked_until_ = now;
  if (counted == Operation::Counted::yes && --counted_waiters_ == 0) waited_ += now - counted_since_;
}

void AttentionMeter::poll(uint64_t operations_ended) {
  const std::lock_guard lock(mutex_);
  if (waiters_ > 0 || has_callback_) return;
  const Time now = real_now();
  const bool goes_on =
      std::exchange(polled_after_, operations_ended) == operations_ended && now - last_poll_ < kMaxGlanceAway;
  polled_ = goes_on ? polled_ + (now - last_poll_) : Duration(0);
  last_poll_ = now;
}

void AttentionMeter::extend(Duration more) {
  const std::lock_guard lock(mutex_);
  waited_ = std::max(waited_ - std::clamp(more, Duration(0), kForever), -kForever);
}

size_t AttentionMeter::waits_in_process() { return waits; }

Attention AttentionMeter::read() const {
  const std::lock_guard lock(mutex_);
  const Time now = real_now();
  return {.waited = waited_ + polled_ + (counted_waiters_ > 0 ? now - counted_since_ : Duration(0)),
          .is_blocked = endless_waiters_ > 0 && now - blocked_since_ >= kMaxGlanceAway,
          .has_callback = has_callback_,
          .thread = thread_};
}

}  // namespace taketurns::collective
