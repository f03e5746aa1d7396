#pragma once

#include <optional>

#include "taketurns/units.h"

namespace taketurns {

/// Tells who fills a queue. When it has been near full for a while, every flow of this transport falls silent. They all
/// see the same queue, so they do that together, and the queue empties unless a stranger is there.
class RollCall {
 public:
  enum class Role : uint8_t { answers_seldom, answers, asks };
  enum class Answer : uint8_t { none, own_kind, stranger };

  explicit RollCall(Duration queue_budget);

  /// For each sample of the queue, which stands for the time `elapsed`. The silence ends with the answer.
  Answer on_delay(Duration queueing, Time sent, Time now, Duration elapsed, Role role);

  bool is_silent() const { return silent_until_.has_value(); }
  /// Neither near full nor draining for a call.
  bool has_room(Duration queueing) const;
  bool is_empty(Duration queueing) const;

 private:
  double in_budgets(Duration time) const { return to_seconds(time) / budget_; }
  Answer listen(Duration queueing, Time sent);

  double budget_;
  double near_full_for_ = 0;  // In budgets.
  bool answered_ = false;     // Since the queue last had room.
  Time rested_at_ = Time::min();
  std::optional<Time> silent_until_;
};

}  // namespace taketurns
