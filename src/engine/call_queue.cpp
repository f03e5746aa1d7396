#include "engine/call_queue.h"

#include <cassert>
#include <utility>

#include "base/real_now.h"
#include "os/spare_core.h"

namespace taketurns {
namespace {

// The owner is usually in the midst of one pass, which is over sooner than a thread could sleep and wake.
constexpr Duration kPollTime = std::chrono::microseconds(50);
// Nobody announces that a reservation has lapsed.
constexpr Duration kTimeBetweenChecks = std::chrono::milliseconds(100);

thread_local int cores_owned = 0;

}  // namespace

bool CallQueue::owns_any() { return cores_owned > 0; }

void CallQueue::run(const std::function<void()>& call) {
  if (!enter_or_await(&call)) return;
  call();
  leave();
}

bool CallQueue::enter_or_await(const std::function<void()>* call) {
  assert(!is_owner());
  const std::thread::id self = std::this_thread::get_id();
  std::unique_lock lock(mutex_);
  if (owner_.load() == std::thread::id() && (!is_reserved() || reserver_ == self)) {
    owner_.store(self, std::memory_order_relaxed);
    ++cores_owned;
    return true;
  }
  Entry entry{call};
  (first_ == nullptr ? first_ : last_->next) = &entry;
  last_ = &entry;
  const auto is_queued = [&] { return entry.state == Entry::State::queued; };
  if (queued_++ == 0) {
    lock.unlock();
    for (const Time end = real_now() + kPollTime; is_queued() && real_now() < end && core_is_spare();) {
    }
    if (is_queued()) lock.lock();
  }
  while (is_queued()) {
    entry.changed.wait_until(lock, is_reserved() ? reserved_until_ : real_now() + kTimeBetweenChecks);
    if (owner_.load() == std::thread::id()) hand_on();
  }
  const bool owns = entry.state == Entry::State::owner;
  cores_owned += owns ? 1 : 0;
  return owns;
}

// Calls that come meanwhile are left to the next owner, so that this thread's own call ends.
void CallQueue::leave() {
  --cores_owned;
  if (!home_.is_current()) return;  // The owner has forked, and the other threads are gone.
  assert(is_owner());
  std::unique_lock lock(mutex_);
  for (size_t left = queued_; left > 0 && first_->call != nullptr && !is_reserved(); --left) {
    Entry& entry = pop();
    lock.unlock();
    ++cores_owned;
    (*entry.call)();
    --cores_owned;
    lock.lock();
    tell(entry, Entry::State::done);
  }
  hand_on();
}

void CallQueue::yield() {
  if (queued_.load(std::memory_order_relaxed) == 0) return;
  leave();
  enter();
}

void CallQueue::reserve_until(Time time) {
  const std::lock_guard lock(mutex_);
  reserver_ = std::this_thread::get_id();
  reserved_until_ = time;
}

CallQueue::Entry& CallQueue::pop() {
  --queued_;
  return *std::exchange(first_, first_->next);
}

void CallQueue::hand_on() {
  if (first_ == nullptr || is_reserved()) return owner_.store({}, std::memory_order_relaxed);
  Entry& next = pop();
  owner_.store(next.thread, std::memory_order_relaxed);
  tell(next, Entry::State::owner);
}

// The state comes last, since a thread that polls for it destroys its entry at once.
void CallQueue::tell(Entry& entry, Entry::State state) {
  entry.changed.notify_one();
  entry.state = state;
}

}  // namespace taketurns
