#include "collective/deadlock_search.h"

#include <utility>

namespace taketurns::collective {
namespace {

constexpr Duration kTimeToYield = std::chrono::seconds(2);

}  // namespace

DeadlockSearch::DeadlockSearch(const Membership& membership, Callbacks callbacks)
    : membership_(membership), roster_(membership.roster()), callbacks_(std::move(callbacks)) {}

void DeadlockSearch::advance() {
  if (asked_ && !membership_.is_present(*asked_)) asked_.reset();
  if (!asked_) ask_next();
}

void DeadlockSearch::on_question(int peer) {
  if (peer < roster_.rank) paused_until_ = roster_.transport.awake() + kTimeToYield;
}

void DeadlockSearch::on_answer(int peer, std::optional<uint64_t> count) {
  if (asked_ != peer) return;
  asked_.reset();
  if (!count) return begin_again();
  sum_ += *count;
  ++steps_in_round_;
  next_ = (peer + 1) % roster_.size();
  ask_next();
}

void DeadlockSearch::begin_again() {
  steps_in_round_ = 0;
  sum_ = 0;
  last_sum_.reset();
}

void DeadlockSearch::ask_next() {
  const std::optional<uint64_t> own = callbacks_.own_count();
  if (!own || roster_.transport.awake() < paused_until_) return begin_again();
  for (;; ++steps_in_round_, next_ = (next_ + 1) % roster_.size()) {
    if (steps_in_round_ == roster_.size()) {
      if (last_sum_ == sum_) break;
      last_sum_ = std::exchange(sum_, 0);
      steps_in_round_ = 0;
    }
    if (next_ == roster_.rank) {
      sum_ += *own;
    } else if (membership_.is_present(next_)) {
      return callbacks_.ask(*(asked_ = next_));
    }
  }
  begin_again();
  callbacks_.on_deadlock();
}

}  // namespace taketurns::collective
