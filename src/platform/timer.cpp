#include "platform/timer.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

constexpr Duration kMinFreeze = std::chrono::milliseconds(250);
constexpr int kLatenessSmoothing = 16;
// Each level of the heap that an entry crosses writes to another stream's memory, so a wide heap suits many streams.
constexpr size_t kChildren = 4;

}  // namespace

Clock::~Clock() {
  for (const Entry& entry : heap_) entry.timer->index_ = Timer::kUnset;
}

void Clock::advance(Time now) {
  const bool was_frozen = note_freeze(now);
  if (now >= wake_by_) {
    const Duration late = now - wake_by_;
    overload_.on_absence(late, now);
    if (!was_frozen) absences_.add(late, now);
    if (!was_frozen && asleep_) lateness_ += (late - lateness_) / kLatenessSmoothing;
  }
  asleep_ = false;
  last_served_ = now_ = std::max(now_, now);
  wake_by_ = std::max(wake_by_, now_);  // A process can be frozen in the midst of its work too.
}

void Clock::advance_unserved(Time now) {
  note_freeze(now);
  now_ = std::max(now_, now);
}

// A timer may have been set since sleep(), or before the first call of it.
bool Clock::note_freeze(Time now) {
  const Time due = std::min(wake_by_, std::max(next_due(), last_served_));
  if (now - kMinFreeze <= due || now < now_) return false;
  frozen_ += now - std::max(due, now_);
  return true;
}

void Clock::run_due() {
  const uint64_t first_new = scheduled_;
  while (!heap_.empty() && heap_.front().due <= now_ && heap_.front().order < first_new) {
    Timer& timer = *heap_.front().timer;
    remove(timer);
    timer.action_();
  }
}

Time Clock::sleep() {
  const Time due = next_due();
  asleep_ = due > now_;
  wake_by_ = std::max(due, now_);
  return wake_by_;
}

void Clock::schedule(Timer& timer, Time due) {
  const Entry entry{std::max(due, now_), scheduled_++, &timer};
  if (timer.index_ == Timer::kUnset) {
    heap_.push_back(entry);  // This comes first, since it can throw.
    timer.index_ = heap_.size() - 1;
  }
  sift(timer.index_, entry);
}

void Clock::remove(Timer& timer) {
  const size_t hole = std::exchange(timer.index_, Timer::kUnset);
  const Entry last = heap_.back();
  heap_.pop_back();
  if (hole < heap_.size()) sift(hole, last);
}

// Puts `entry` into the hole at `index`, after moving the hole up or down to where it belongs.
void Clock::sift(size_t index, const Entry& entry) {
  const auto fill_from = [&](size_t other) {
    heap_[index] = heap_[other];
    heap_[index].timer->index_ = index;
    index = other;
  };
  while (index > 0 && entry.before(heap_[(index - 1) / kChildren])) fill_from((index - 1) / kChildren);
  for (size_t first = kChildren * index + 1; first < heap_.size(); first = kChildren * index + 1) {
    size_t child = first;
    for (size_t other = first + 1; other < std::min(first + kChildren, heap_.size()); ++other) {
      if (heap_[other].before(heap_[child])) child = other;
    }
    if (!heap_[child].before(entry)) break;
    fill_from(child);
  }
  heap_[index] = entry;
  entry.timer->index_ = index;
}

}  // namespace taketurns
