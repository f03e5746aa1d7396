#include "sim/event_queue.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace taketurns::sim {

EventQueue::EventQueue(Duration slot, bool prefetches)
    : slot_bits_(static_cast<int>(std::bit_width(static_cast<uint64_t>(slot.count()) | 1)) - 1),
      prefetches_(prefetches),
      near_(kNearSlots),
      far_(kFarSlots) {}

void EventQueue::at(Time time, std::function<void()> action) {
  Action& timer = actions_.emplace_front();
  timer.queue = this;
  timer.place = actions_.begin();
  timer.action = std::move(action);
  schedule(timer, time);
}

void EventQueue::Action::fire() {
  const std::function<void()> call = std::move(action);
  queue->actions_.erase(place);
  call();
}

void EventQueue::run_until(Time end) {
  for (stopped_ = false; !stopped_;) {
    if (next_open_ == open_.size()) {
      if (open_slot_ >= slot_of(end)) break;
      Timer* const first = advance();
      if (first != nullptr && first->next_ == nullptr && first->due_ <= end) {
        fire(*first);  // Most slots hold one timer, which needs no sorting.
      } else {
        open(first);
      }
      continue;
    }
    const Entry entry = open_[next_open_];
    if (entry.due > end) break;
    ++next_open_;
    if (entry.timer != nullptr) fire(*entry.timer);
  }
  if (!stopped_) now_ = std::max(now_, end);
}

void EventQueue::add_to_open_slot(Timer& timer) {
  timer.link_ = nullptr;
  const Entry entry{timer.due_, timer.sequence_, &timer};
  open_.insert(std::upper_bound(open_.begin() + static_cast<ptrdiff_t>(next_open_), open_.end(), entry), entry);
}

void EventQueue::remove(Timer& timer) {
  if (timer.link_ == nullptr) {
    const Entry entry{timer.due_, timer.sequence_, &timer};
    std::lower_bound(open_.begin() + static_cast<ptrdiff_t>(next_open_), open_.end(), entry)->timer = nullptr;
  } else {
    *timer.link_ = timer.next_;
    if (timer.next_ != nullptr) timer.next_->link_ = timer.link_;
  }
  timer.due_ = kNever;
}

/// With thousands of hosts, nearly every event would wait for memory. Each stage fetches what the next will read.
void EventQueue::prefetch_ahead_of(uint64_t slot) const {
  __builtin_prefetch(near_[(slot + 6) % kNearSlots]);
  if (const Timer* timer = near_[(slot + 4) % kNearSlots]) __builtin_prefetch(timer->next_);
  for (const Timer* timer = near_[(slot + 2) % kNearSlots]; timer != nullptr; timer = timer->next_) timer->prefetch();
}

inline Timer* EventQueue::advance() {
  open_.clear();
  next_open_ = 0;

  // To the next occupied slot, but no further than the start of the next rotation, which draws on the far wheel.
  uint64_t slot = open_slot_ + 1;
  while (slot % kNearSlots != 0) {
    const uint64_t later = occupied_[slot % kNearSlots / 64] >> (slot % 64);
    if (later != 0) {
      slot += std::countr_zero(later);
      break;
    }
    slot = (slot | 63) + 1;
  }
  open_slot_ = slot;
  if (prefetches_) prefetch_ahead_of(slot);

  const uint64_t index = slot % kNearSlots;
  if (index == 0) begin_rotation();
  occupied_[index / 64] &= ~(uint64_t{1} << (index % 64));
  return std::exchange(near_[index], nullptr);
}

void EventQueue::begin_rotation() {
  for (Timer* timer = std::exchange(far_[(open_slot_ >> kNearBits) % kFarSlots], nullptr); timer != nullptr;) {
    Timer& waiting = *std::exchange(timer, timer->next_);
    // Those of the first slot join its list, which is about to be opened.
    slot_of(waiting.due_) == open_slot_ ? push(near_[0], waiting) : insert(waiting);
  }
}

void EventQueue::open(Timer* first) {
  for (Timer* timer = first; timer != nullptr; timer = timer->next_) {
    timer->link_ = nullptr;
    open_.push_back({timer->due_, timer->sequence_, timer});
  }
  std::sort(open_.begin(), open_.end());
}

}  // namespace taketurns::sim
