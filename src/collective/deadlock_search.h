#pragma once

#include "membership/membership.h"

namespace taketurns::collective {

/// Finds out whether no rank can ever send again, for a receive from any source in a group that has lost a rank.
///
/// It asks one rank at a time, and stays with the first that is not blocked, so a healthy job pays almost nothing. A
/// blocked rank answers with the count of its calls and messages. The ranks answer at different moments, so it takes
/// two rounds with the same counts to show that all were blocked at once.
class DeadlockSearch {
 public:
  struct Callbacks {
    /// This rank's count, if it is blocked in such a receive.
    std::function<std::optional<uint64_t>()> own_count;
    std::function<void(int peer)> ask;
    std::function<void()> on_deadlock;
  };

  DeadlockSearch(const Membership& membership, Callbacks callbacks);

  /// Call it again and again while such a receive is posted.
  void advance();
  void on_answer(int peer, std::optional<uint64_t> count);
  /// Of several blocked ranks that search, only the lowest goes on.
  void on_question(int peer);
  void on_departure() { begin_again(); }

 private:
  void begin_again();
  void ask_next();

  const Membership& membership_;
  const Roster& roster_;
  Callbacks callbacks_;
  int next_ = 0;
  std::optional<int> asked_;
  int steps_in_round_ = 0;
  uint64_t sum_ = 0;
  std::optional<uint64_t> last_sum_;
  Time paused_until_ = Time::min();
};

}  // namespace taketurns::collective
