#pragma once

#include <functional>
#include <vector>

#include "platform/absences.h"
#include "platform/overload.h"
#include "taketurns/units.h"

namespace taketurns {

class Timer;

/// An endpoint's present time, and its timers in the order that they are due.
class Clock {
 public:
  explicit Clock(Time now) : now_(now), last_served_(now) {}
  Clock(const Clock&) = delete;
  /// A timer may outlive it, and must then only be destroyed.
  ~Clock();

  Time now() const { return now_; }
  /// The current time minus all the time that this process was frozen. Timeouts use it, so that a pause of this process
  /// is never blamed on a peer.
  Time awake() const { return now_ - frozen_; }
  /// How late timers have lately been run.
  Duration lateness() const { return lateness_; }
  /// The longest recent absence, which is a time when the thread had work due but was not running.
  Duration longest_absence() const { return absences_.longest(); }
  /// The fraction of recent time that the thread was absent.
  double absent_part() const { return absences_.part(); }
  /// See Overload.
  Duration patience() const { return overload_.patience(now_); }

  Time next_due() const { return heap_.empty() ? kNever : heap_.front().due; }

  void advance(Time now);
  /// The same for a caller that will not run the timers. Work that stays due counts as a freeze, however often it
  /// calls.
  void advance_unserved(Time now);
  /// Runs the timers that are due. A timer that they set waits for the next call, so this always terminates.
  void run_due();
  /// Returns when the next timer is due. If advance() comes after that time, the difference counts as lateness.
  Time sleep();

 private:
  friend class Timer;
  struct Entry {
    Time due;
    uint64_t order;
    Timer* timer;
    bool before(const Entry& other) const { return due != other.due ? due < other.due : order < other.order; }
  };

  /// Returns whether work has been due for so long that the process counts as frozen.
  bool note_freeze(Time now);
  void schedule(Timer& timer, Time due);
  void remove(Timer& timer);
  void sift(size_t index, const Entry& entry);

  Time now_;
  Time last_served_;
  Time wake_by_ = kNever;
  bool asleep_ = false;
  Duration frozen_{};
  Duration lateness_{};
  Absences absences_;
  Overload overload_;
  uint64_t scheduled_ = 0;
  std::vector<Entry> heap_;
};

class Timer {
 public:
  /// The action may destroy the timer, if that is the last thing it does.
  Timer(Clock& clock, std::function<void()> action) : clock_(clock), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  Time due() const { return index_ == kUnset ? kNever : clock_.heap_[index_].due; }
  void set(Time due) { due == kNever ? cancel() : clock_.schedule(*this, due); }
  /// Sets the timer to `due`, unless it is already set to an earlier time.
  void set_by(Time due) {
    if (index_ == kUnset || std::max(due, clock_.now()) < clock_.heap_[index_].due) set(due);
  }
  void set_now() { set_by(clock_.now()); }
  void cancel() {
    if (index_ != kUnset) clock_.remove(*this);
  }

 private:
  friend class Clock;
  static constexpr size_t kUnset = SIZE_MAX;

  Clock& clock_;
  std::function<void()> action_;
  size_t index_ = kUnset;
};

}  // namespace taketurns
