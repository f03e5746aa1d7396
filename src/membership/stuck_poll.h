#pragma once

#include <algorithm>
#include <set>

#include "taketurns/units.h"

namespace taketurns::collective {

/// Collects the answers to the question of which ranks are stuck. All who ask share one series of questions. Ranks
/// answer at different moments, so all must say so twice in a row.
class StuckPoll {
 public:
  /// Every answer reaches every rank, so a large group asks less often.
  explicit StuckPoll(size_t ranks)
      : interval_(std::max<Duration>(std::chrono::milliseconds(250), std::chrono::milliseconds(10) * ranks)),
        present_(ranks) {}

  Duration interval() const { return interval_; }
  bool is_due(Time now) const { return now >= asked_at_ + interval_; }
  uint64_t next_question() const { return question_ + 1; }

  /// Returns whether it is a new one.
  bool on_question(uint64_t number, Time now) {
    if (number <= question_) return false;
    was_unanimous_ = number == question_ + 1 && is_unanimous(now);
    question_ = number;
    asked_at_ = now;
    stuck_.clear();
    is_void_ = false;
    return true;
  }
  void on_answer(int rank, uint64_t number) {
    if (number == question_) stuck_.insert(rank);
  }
  /// Before it went, it may have set a rank going that has answered already.
  void on_rank_gone() {
    --present_;
    is_void_ = true;
  }

  bool are_all_stuck(Time now) const { return was_unanimous_ && is_unanimous(now); }

 private:
  bool is_unanimous(Time now) const {
    return !is_void_ && stuck_.size() == present_ && now < asked_at_ + 3 * interval_;
  }

  Duration interval_;
  size_t present_;
  uint64_t question_ = 0;
  Time asked_at_ = Time::min();
  std::set<int> stuck_;
  bool is_void_ = false;
  bool was_unanimous_ = false;
};

}  // namespace taketurns::collective
