#pragma once

#include <optional>

#include "taketurns/units.h"

namespace taketurns {

/// Tells who fills a queue. When it has been near full for a while, every flow of this transport falls silent. They all
/// see the same queue, so they do that together, and the queue drains unless a stranger is there.
class RollCall {
 public:
  enum class Role : uint8_t { answers_seldom, answers, asks };
  enum class Answer : uint8_t { none, own_kind, stranger };
  /// What counts as such a queue on the flow's path, in queue budgets.
  struct Marks {
    double near_full;
    double drained;
  };

  explicit RollCall(Duration queue_budget);

  /// For each sample of the queue, which stands for the time `elapsed`. The silence ends with the answer.
  Answer on_delay(Duration queueing, Time sent, Time now, Duration elapsed, Role role, const Marks& marks);

  bool is_silent() const { return silent_until_.has_value(); }

 private:
  double in_budgets(Duration time) const { return to_seconds(time) / budget_; }
  Answer listen(bool drained, Time sent, Time now);

  double budget_;
  double near_full_for_ = 0;  // In budgets.
  bool answered_ = false;     // Since the queue last had room.
  Time rested_at_ = Time::min();
  std::optional<Time> silent_until_;
  bool drained_ = false;  // In this silence.
};

}  // namespace taketurns
